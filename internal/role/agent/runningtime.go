package agent

import (
	"maps"
	"time"
)

// runningTime ages the copy by how long the agent has run, which no clock's step and no sample can change.
// A jump of the store's clock, or a time in which the agent was down, counts only once the agent has run for resendWindow more.
// Its exported fields are saved with the holdings.
type runningTime struct {
	// Ran is the milliseconds of all runs.
	Ran int64
	// Offsets has, for each recent hour of Ran, the least by which the store's clock was ahead of Ran.
	Offsets map[int64]int64

	// countedAt is the reading of the monotonic clock up to which Ran has counted.
	countedAt time.Time
}

// limit takes in when the store last answered, or 0, and returns the latest time that it can be by the running time.
func (r *runningTime) limit(heard int64) int64 {
	now := time.Now()
	if !r.countedAt.IsZero() {
		r.Ran += now.Sub(r.countedAt).Milliseconds()
	}
	r.countedAt = now
	if r.Offsets == nil {
		r.Offsets = map[int64]int64{}
	}
	if offset, found := r.Offsets[r.Ran/hour]; heard != 0 && (!found || heard-r.Ran < offset) {
		r.Offsets[r.Ran/hour] = heard - r.Ran
	}
	maps.DeleteFunc(r.Offsets, func(hours, _ int64) bool { return (hours+1)*hour < r.Ran-resendWindow })
	latest := int64(endOfTime)
	for _, offset := range r.Offsets {
		latest = min(latest, r.Ran+offset)
	}
	return latest
}
