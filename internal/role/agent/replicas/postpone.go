package replicas

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// postponedCheck is how often postponed samples are looked at, while there are any.
	postponedCheck  = 2 * time.Second
	postponedAtOnce = 2000
)

// postponed are samples that were dropped and acknowledged, and are judged once more when they are due. They are only
// in memory, since another replica's stand for them. There are two kinds.
//
// One is a staleness marker from a scrape that failed. If the leader still reaches the target it must not hide the series.
// If the leader never scrapes again it is all that ends the series. The time of its next scrape tells.
//
// The other is a part of the first scrape of a term, which came in an earlier request than the part that began the term.
type postponed struct {
	from   replica
	series rawclient.Series
	due    time.Duration
}

// setAside counts the samples of a request that were dropped, and keeps those that may yet be needed.
func (f *Filter) setAside(entries []*entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, dropped, passed := f.now(), 0, map[*group]bool{}
	for _, e := range entries {
		if dropped += len(e.rest); len(e.rest) == 0 || e.overdue {
			continue
		}
		if len(e.markers) > 0 {
			due := now + time.Duration(e.interval)*time.Millisecond + patience
			f.postponed = append(f.postponed, postponed{e.from, rawclient.Series{Labels: e.labels, Samples: e.markers}, due})
			f.postponing.Send()
		}
		// A native histogram is large, and whole by itself.
		if last, g := e.rest[len(e.rest)-1], e.group; last.H == nil && (last.T > g.frontier || g.leads(e.from, last.T)) {
			g.spares = append(g.spares, postponed{from: e.from, series: rawclient.Series{Labels: e.labels, Samples: []rawclient.Sample{last}}})
			if g.last().Leader == e.from { // Another request has begun its term meanwhile.
				passed[g] = true
			}
		}
	}
	for g := range passed {
		f.restore(g)
	}
	f.env.Dropped.Add(float64(dropped))
}

// restore makes the spares due that their sender's term needs, and forgets the others. The caller holds mu.
func (f *Filter) restore(g *group) {
	for _, p := range g.spares {
		if g.leads(p.from, p.series.Samples[0].T) {
			p.due = f.now()
			f.postponed = append(f.postponed, p)
			f.postponing.Send()
		}
	}
	g.spares = nil
}

// runPostponed judges what is postponed once it is due, until ctx ends.
func (f *Filter) runPostponed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.postponing:
		}
		for f.settlePostponed(ctx) && ctx.Err() == nil {
			await.SleepUnless(ctx, postponedCheck, f.postponing)
		}
	}
}

// settlePostponed judges the samples that are due, and reports whether any are left.
func (f *Filter) settlePostponed(ctx context.Context) bool {
	due := map[replica]map[uint64]postponed{} // A share has one replica's series, each once.
	f.mu.Lock()
	now := f.now()
	f.postponed = slices.DeleteFunc(f.postponed, func(p postponed) bool {
		if p.due > now {
			return false
		}
		if due[p.from] == nil {
			due[p.from] = map[uint64]postponed{}
		}
		hash := p.series.Labels.Hash()
		_, taken := due[p.from][hash]
		if !taken {
			due[p.from][hash] = p
		}
		return !taken
	})
	f.mu.Unlock()
	var failed []postponed
	for from, all := range due {
		for some := range slices.Chunk(slices.Collect(maps.Values(all)), postponedAtOnce) {
			s := &share{replica: from, overdue: true}
			for _, p := range some {
				s.series, s.places = append(s.series, p.series), append(s.places, len(s.places))
			}
			if _, err := f.writeShares(ctx, s); err != nil && now-some[0].due < idleAfter {
				failed = append(failed, some...)
			}
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.postponed = append(f.postponed, failed...)
	return len(f.postponed) > 0
}
