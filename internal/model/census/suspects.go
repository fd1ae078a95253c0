package census

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// A census keeps only a few values of each label, and it ages. So some of the sources that it counts are only suspects.
// This file names them, so that the raw store can be asked, and takes in what it says.

// Findings is what the raw store has shown of the suspects. Each set has names of sources.
type Findings struct {
	// Lacking has, for the index of a selector, those of its doubtful sources that have none of its series.
	Lacking map[int]map[string]bool
	// CaughtUp are no longer behind.
	CaughtUp map[string]bool
	// Returned are no longer silent, and Behind has those of them that have yet to catch up.
	Returned, Behind map[string]bool
}

// Doubtful returns the sources that count as behind for a selector, although the census cannot tell whether they have its series.
func (c *Census) Doubtful(t int64, selector pane.Selector) []pane.Progress {
	behind := c.behind(t, []pane.Selector{selector})
	if behind.size() == 0 {
		return nil
	}
	isOnName := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel }
	if len(selector.Metrics()) == 0 && slices.ContainsFunc(selector, isOnName) {
		return c.progressOf(behind) // Hashes of names cannot be held to a pattern.
	}
	unknown := c.newSet()
	for _, m := range selector {
		// Grafana's "All" matches whatever values a label has.
		if !isOnName(m) && (m.Type != labels.MatchRegexp || m.Value != ".*") {
			unknown.addAll(c.cached(setKey{unknown: m.Name}, func(list Overdue, add func(int32)) { list.withUnknownValues(m.Name, add) }))
		}
	}
	behind.keepOnly(unknown)
	return c.progressOf(behind)
}

// Silent names the sources that count as silent at t for some selectors, each with those of their metrics that it has stopped.
// It leaves out any whose name the census had no room for.
func (c *Census) Silent(t int64, selectors ...pane.Selector) map[string]pane.Metrics {
	if len(selectors) == 0 {
		return nil
	}
	read, silent := metricsOf(selectors), map[string]pane.Metrics{}
	for _, r := range c.regions {
		for _, g := range r.Groups {
			if !g.Metrics.Meets(read) {
				continue
			}
			stopped := slices.DeleteFunc(slices.Clone(g.Metrics), func(m pane.Metric) bool { return !read.Meets(pane.Metrics{m}) })
			for name, since := range g.named {
				if since <= t {
					silent[name] = append(silent[name], stopped...)
				}
			}
		}
	}
	return silent
}

// withoutSilent returns a census with the same rows, in which some silent sources are live again.
func (c *Census) withoutSilent(returned map[string]bool) *Census {
	if len(returned) == 0 {
		return c
	}
	shards := make([]Shard, len(c.overdue))
	for i, list := range c.overdue {
		shards[i] = Shard{Region: list.region, Report: Report{Overdue: list.Overdue, Silent: list.silent.without(returned, list.Sources)}}
	}
	return New(shards...)
}

// without returns s with some of its sources live again. Overdue are the Sources of the same report's Overdue.
func (s Silent) without(returned map[string]bool, overdue []string) Silent {
	s.Groups = slices.Clone(s.Groups)
	for i, g := range s.Groups {
		if len(g.Names) == 0 {
			continue
		}
		left := g
		left.Stops, left.Names = nil, nil
		left.Listed = slices.DeleteFunc(slices.Clone(g.Listed), func(stop ListedStop) bool { return returned[overdue[stop.Row]] })
		for name, since := range g.named {
			if !returned[name] {
				left.Stops = append(left.Stops, Stop{Since: since, Sources: 1})
				left.Names = append(left.Names, name)
			} else if !g.Kind.Live && !g.Kind.Later {
				s.Live++
			}
		}
		s.Groups[i] = left
	}
	return s
}
