package script

import (
	"fmt"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

var (
	roles   = []string{"agent", "aggregator", "engine", "controller", "raw"}
	servers = roles[1:]
)

// used returns the mean cores of some roles during a step, and in GiB the sum of each machine's peak of their memory.
func (r *results) used(step string, roles ...string) (cores, memory float64) {
	from, to := r.span(step)
	cores, bytes := rig.Used(r.usage, from, to, roles...)
	return cores, float64(bytes) / (1 << 30)
}

// coreSeconds returns the processor time of all nodes over the whole of a step.
func (r *results) coreSeconds(step string) float64 {
	from, to := r.whole(step)
	cores, _ := rig.Used(r.usage, from, to, roles...)
	return cores * to.Sub(from).Seconds()
}

func (r *results) cost(step string) Figure {
	var parts []string
	for _, role := range roles {
		cores, memory := r.used(step, role)
		parts = append(parts, fmt.Sprintf("%s %.2f, %.1f", role, cores, memory))
	}
	return reported("Cores, GiB", "%s", strings.Join(parts, "; "))
}

// underCeilings goes by readings that are seconds apart, so it can miss a short peak.
func (r *results) underCeilings(from, to time.Time) Figure {
	fullest, share := "node", 0.0
	for machine, readings := range r.usage {
		for _, reading := range readings {
			if reading.To.Before(from) || reading.From.After(to) {
				continue
			}
			for role, ceiling := range r.ceilings[machine] {
				if full := float64(reading.Roles[role].MostPrivate) / ceiling; full > share {
					fullest, share = role, full
				}
			}
		}
	}
	return judged("The fullest node, of its ceiling", share > 0 && share <= 1, "100%", "%s, %.0f%%", fullest, 100*share)
}
