package aggregator

import (
	"slices"
	"time"
)

// sealed is the newest time that an engine has last asked about, and when it asked.
type sealed struct{ through, asked time.Time }

// now is the time around which stand-ins look for a source's newest samples. By a wrong one they would find none, and
// a dead host would not count as behind. So it is the median of this node's clock, the controllers' and an engine's.
// Without a controller it is the engine's, which has been held against the raw store's.
func (a *Aggregator) now() time.Time {
	own, last := a.clock(), a.sealed.Load()
	if last == nil {
		return own
	}
	engine := last.through.Add(time.Since(last.asked))
	controller, known := a.follower.Clock()
	if !known {
		controller = engine
	}
	clocks := []time.Time{own.Round(0), engine, controller}
	slices.SortFunc(clocks, time.Time.Compare)
	if own.Sub(clocks[1]).Abs() < time.Minute { // an engine asks some seconds behind its clock
		return own
	}
	return clocks[1]
}
