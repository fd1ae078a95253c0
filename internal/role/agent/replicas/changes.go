package replicas

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A replica ends only the series that it has seen. Say b alone sees state="draining", and a's next scrape has "running" again.
// Both are then live until b's next scrape. So b's staleness marker is stored once more, at the time of a's scrape.
//
// That takes three things: b has ended the series, a scrape of a since b's last sample began another series of that metric,
// and a has not had the series since before that sample. They may come in any order.

// changes are the recent beginnings and ends of the series of one metric and instance. A group can have several targets.
type changes struct {
	begins []beginning
	ends   []ending
}

type beginning struct {
	scrape
	noted time.Duration
}

// ending is a staleness marker after a live sample.
type ending struct {
	series labels.Labels
	by     replica
	// last is the time of that sample. Up to reach it stands for one that the marker would keep out.
	last, reach int64
	marker      rawclient.Sample
	noted       time.Duration
}

// forget forgets what was noted before a moment, and reports whether nothing is left.
func (c *changes) forget(oldest time.Duration) bool {
	c.begins = slices.DeleteFunc(c.begins, func(b beginning) bool { return b.noted < oldest })
	c.ends = slices.DeleteFunc(c.ends, func(e ending) bool { return e.noted < oldest })
	return len(c.begins)+len(c.ends) == 0
}

// noteChange takes in a sample that is to be stored between two others.
func (h *hearing) noteChange(before point, s rawclient.Sample, after point) {
	switch live := goesOnFrom(before, s); {
	case !h.group.Paired, h.early, live != s.Stale():
	case !live:
		h.noteBeginning(scrape{h.from, s.T})
	default:
		if after.T != never && !after.Stale() && after.T-s.T < h.interval {
			h.noteBeginning(scrape{nobody, after.T}) // It is too near to be this replica's.
		}
		c, e := h.changes(), ending{h.labels, h.from, before.T, before.T + max(h.interval, h.group.Interval), s, h.now}
		c.ends = append(c.ends, e)
		for _, b := range c.begins {
			h.group.bringForward(e, b.scrape, h.now)
		}
	}
}

func (h *hearing) noteBeginning(s scrape) {
	c := h.changes()
	if slices.ContainsFunc(c.begins, func(b beginning) bool { return b.scrape == s }) {
		return
	}
	c.begins = append(c.begins[max(0, len(c.begins)-mostFates+1):], beginning{s, h.now})
	for _, e := range c.ends {
		h.group.bringForward(e, s, h.now)
	}
}

func (h *hearing) changes() *changes {
	g, name := h.group, h.labels.Get(model.MetricNameLabel)+"\xff"+h.labels.Get(model.InstanceLabel)
	if g.changes[name] == nil {
		if g.changes == nil {
			g.changes = map[string]*changes{}
		}
		g.changes[name] = new(changes)
	}
	return g.changes[name]
}

// bringForward makes a marker for the time of another replica's scrape. It is judged once the rest of that scrape has had time to come.
func (g *group) bringForward(e ending, to scrape, now time.Duration) {
	if to.by != e.by && e.last < to.at && to.at < min(e.marker.T, e.reach) {
		e.marker.T = to.at
		series := rawclient.Series{Labels: e.series, Samples: []rawclient.Sample{e.marker}}
		g.early = append(g.early, postponed{sender: sender{from: e.by, early: true}, series: series, due: now + patience})
	}
}

// judgeEarly decides on a marker that was brought forward. A replica that has had the series lately ends it by itself.
func (h *hearing) judgeEarly(before point, s rawclient.Sample, after point) verdict {
	if !goesOnFrom(before, s) || after.T == s.T || h.track.otherSince(h.from, before.T-max(h.interval, h.group.Interval)) {
		return drop
	}
	return store
}
