package rules

import (
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// withdraw retires a track's partial generation, and makes the outgoing one active again. That frees the room for a staged one.
func (c *Change) withdraw(track plan.Track) {
	r := c.Catalog().Rollout(track)
	c.setState(r.Partial, plan.Retired)
	c.setState(r.Outgoing, plan.Active)
	c.markPartial(track, 0, 0)
}

// isUndone reports whether a rollout's partial generation can be withdrawn for its staged one, at no loss to any wanted query.
func (s *State) isUndone(r plan.Rollout) bool {
	outgoing, partial, staged := s.Installed(r.Outgoing), s.Installed(r.Partial), s.Installed(r.Staged)
	if outgoing == nil || partial.Mends || slices.Equal(partial.Needs, outgoing.Needs) {
		return false
	}
	var lacked []Need
	for _, o := range s.Catalog().Owners {
		lacked = append(lacked, slices.DeleteFunc(slices.Clone(s.Wanted(o.Install.ID).Needs), outgoing.has)...)
	}
	if len(lacked) == 0 {
		return true
	}
	if slices.ContainsFunc(lacked, partial.has) {
		return false
	}
	// A query that was edited, as for a longer history, has another need. The partial generation may serve it all the same.
	wanted := addedMetrics(staged.Plan, outgoing.Plan)
	for metric := range addedMetrics(partial.Plan, outgoing.Plan) {
		if wanted[metric] {
			return false
		}
	}
	return true
}

// addedMetrics returns the metrics of the summaries that p has and earlier lacks. A summary that names none counts by its input.
func addedMetrics(p, earlier *plan.Plan) map[string]bool {
	identity := func(s *plan.Summary) string { return fmt.Sprintln(s.Kind, s.Input, s.Grouping, s.K, s.Grid, s.History) }
	had, added := map[string]bool{}, map[string]bool{}
	for _, s := range earlier.Summaries {
		had[identity(s)] = true
	}
	for _, s := range p.Summaries {
		if had[identity(s)] {
			continue
		}
		added[s.Input] = true
		for _, metric := range s.Metrics {
			added[metric] = true
		}
	}
	return added
}
