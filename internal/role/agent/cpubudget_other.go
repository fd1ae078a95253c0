//go:build !linux

package agent

import "time"

// threadStopwatch tells the elapsed time here, which is never less.
func threadStopwatch() func() time.Duration {
	began := time.Now()
	return func() time.Duration { return time.Since(began) }
}
