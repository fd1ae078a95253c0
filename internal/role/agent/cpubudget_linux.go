package agent

import (
	"time"

	"golang.org/x/sys/unix"
)

func threadStopwatch() func() time.Duration {
	// This is the clock that pthread_getcpuclockid gives. Unlike CLOCK_THREAD_CPUTIME_ID, other threads can read it.
	clock := ^int32(unix.Gettid())<<3 | 6
	read := func() time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(clock, &t) // The thread lives for as long as it is locked.
		return time.Duration(t.Nano())
	}
	began := read()
	return func() time.Duration { return read() - began }
}
