package ruler

import (
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// An install that seems to lie ahead counts as made now, and a version that seems too old is dropped. But it may be the engine's
// clock that is wrong, as before its first vote. So versions that the clock had a say in are dated again whenever it is set.

// datings has the installs that the clock had a say in, by owner.
type datings struct {
	// mu is held for the whole of an install.
	mu      sync.Mutex
	byOwner map[string]dating
}

type dating struct {
	versions []plan.RuleVersion
	// clock is what the cluster's clock showed at a moment of the monotonic one.
	clock, moment time.Time
}

// note takes in an owner's install, which is being dated by some time.
func (d *datings) note(owner string, versions []plan.RuleVersion, clock time.Time) {
	delete(d.byOwner, owner)
	if slices.ContainsFunc(versions, func(v plan.RuleVersion) bool { return isAhead(max(v.Since, v.Until), clock) || isTooOld(v, clock) }) {
		d.byOwner[owner] = dating{versions, clock, time.Now()}
	}
}

func isAhead(install int64, now time.Time) bool { return time.UnixMilli(install).Sub(now) > goneAfter }

// isTooOld is true for a version that the catalog drops at the next install.
func isTooOld(v plan.RuleVersion, now time.Time) bool {
	return v.Until != 0 && now.Sub(time.UnixMilli(v.Until)) > rulegroup.MendedFor
}

// redate repeats the installs that were dated by a clock which has since been set.
func (r *Ruler) redate() {
	r.datings.mu.Lock()
	defer r.datings.mu.Unlock()
	for owner, d := range r.datings.byOwner {
		if set := r.env.Now().Round(0).Sub(d.clock) - time.Since(d.moment); set.Abs() > tick {
			r.stopMenders()
			r.define(owner, d.versions)
		}
	}
}
