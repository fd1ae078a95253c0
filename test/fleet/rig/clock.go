package rig

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"
	"time"
)

// Linux has no namespace for the wall clock. So the clock faults use a build of terrace in which time.Now adds an
// offset, and signals step that. The monotonic clock is left alone, as by a real step.
const (
	clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"

	offsetSource = `package time

import "sync/atomic"

var OffsetSeconds atomic.Int64
`
	signalSource = `package signal

import (
	"os"
	"syscall"
	"time"
)

func init() {
	steps := map[os.Signal]int64{syscall.SIGUSR1: 300, syscall.SIGUSR2: -300, syscall.Signal(40): 7200, syscall.Signal(41): -7200}
	signals := make(chan os.Signal, 8)
	for s := range steps {
		Notify(signals, s)
	}
	go func() {
		for s := range signals {
			time.OffsetSeconds.Add(steps[s])
		}
	}()
}
`
)

// HoursAhead and HoursBack are the real-time signals that step such a clock by two hours.
const HoursAhead, HoursBack = syscall.Signal(40), syscall.Signal(41)

// CutEvery changes the default of a half hour after which logs cut blocks. A raw node has a hidden flag for that,
// but `terrace up` and earlier releases lack it.
func CutEvery(interval time.Duration) Edit {
	return Edit{Module + "/internal/storage/samplelog", "log.go", "c.CutEvery, 30*time.Minute)", fmt.Sprintf("c.CutEvery, %d)", interval)}
}

// BuildWithSteppedClock builds a terrace whose clock goes five minutes ahead at each SIGUSR1, and back at each SIGUSR2.
// It returns the binary's path in a folder. The working directory must be inside the repository.
func BuildWithSteppedClock(ctx context.Context, dir string, more ...Edit) (string, error) {
	edits := []Edit{
		{"time", "time.go", clockRead, clockRead + "\tsec += OffsetSeconds.Load()\n"},
		{"time", "offset.go", "", offsetSource},
		{"os/signal", "stepped.go", "", signalSource},
	}
	binary := filepath.Join(dir, "terrace-stepped")
	return binary, Build(ctx, "terrace", binary, append(edits, more...)...)
}
