package script

import (
	"fmt"
	"time"

	"github.com/pellucid-freight/terrace/test/fleet/check"
)

// Figure is one measurement, and its target if it has one.
type Figure struct{ Name, Value, Target, Verdict string }

// A run with a missed target has still passed. One with a broken promise, or a step that was not played right, has failed.
const (
	met    = "met"
	missed = "MISSED"
	failed = "FAILED"
)

func (f Figure) row() string {
	return fmt.Sprintf("  %s\t%s\t%s\t%s", f.Name, f.Value, f.Target, f.Verdict)
}

func reported(name, format string, args ...any) Figure {
	return Figure{Name: name, Value: fmt.Sprintf(format, args...)}
}

func judged(name string, holds bool, target, format string, args ...any) Figure {
	f := Figure{Name: name, Value: fmt.Sprintf(format, args...), Target: target, Verdict: missed}
	if holds {
		f.Verdict = met
	}
	return f
}

// required makes a miss fail the run.
func required(f Figure) Figure {
	if f.Verdict == missed {
		f.Verdict = failed
	}
	return f
}

func within(name string, took, target time.Duration) Figure {
	return judged(name, took <= target, target.String(), "%v", took.Round(time.Millisecond))
}

func millis(d time.Duration) check.Millis { return check.Millis(d.Seconds() * 1000) }

// p99 misses if there was no such query.
func p99(name string, latency check.Spread, target check.Millis) Figure {
	return judged(name, latency.Count > 0 && latency.P99 <= target, "p99 "+target.String(), "%d: %v", latency.Count, latency)
}
