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

// postponed are samples that are judged when they are due. They are only in memory, since no 2xx rests on them.
//
// Some are spares that are now wanted (scrape.go), and some are markers that were brought forward (changes.go).
// The rest are staleness markers from a scrape that failed. If the leader still reaches the target such a one must not hide the series.
// If the leader never scrapes again it is all that ends the series. The time of its next scrape tells.
type postponed struct {
	sender
	series rawclient.Series
	due    time.Duration
	// target is set for a cut, which waits until its scrape is complete. short is its edge's.
	target *target
	short  bool
	// ender is the replica whose marker a displaced cut stands for.
	ender replica
}

// sender is what the postponed samples of one share have in common.
type sender struct {
	from replica
	cut  certainty
}

// postpone is called with mu held.
func (f *Filter) postpone(some ...postponed) {
	if len(some) > 0 {
		f.postponed = append(f.postponed, some...)
		f.postponing.Send()
	}
}

// setAside counts the samples of a request that were dropped, and keeps those that may yet be needed.
func (f *Filter) setAside(entries []*entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, dropped := f.now(), 0
	for _, e := range entries {
		if !e.overdue && e.target.acknowledge(e) && e.target.cutting {
			e.target.cutting = false
			f.postponing.Send()
		}
		if len(e.rest) == 0 || e.overdue {
			continue
		}
		if dropped += len(e.rest); len(e.markers) > 0 {
			due := now + time.Duration(e.interval)*time.Millisecond + patience
			f.postpone(postponed{sender: sender{from: e.from}, series: rawclient.Series{Labels: e.labels, Samples: e.markers}, due: due})
		}
		e.target.keepSpares(e, now)
	}
	for _, e := range entries {
		f.restore(e.target)
	}
	f.env.Dropped.Add(float64(dropped))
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
	complete := map[scrapesAt]bool{}
	due := map[sender]map[uint64]postponed{} // A share has one replica's series, each once.
	f.mu.Lock()
	now := f.now()
	f.postponed = slices.DeleteFunc(f.postponed, func(p postponed) bool {
		if p.due > now {
			return false
		} else if p.cut != 0 {
			if ripe, needless := f.ripen(&p, now, complete); !ripe || needless {
				return needless
			}
		}
		if due[p.sender] == nil {
			due[p.sender] = map[uint64]postponed{}
		}
		hash := p.series.Labels.Hash()
		_, taken := due[p.sender][hash]
		if !taken {
			due[p.sender][hash] = p
		}
		return !taken
	})
	f.mu.Unlock()
	var failed []postponed
	for by, all := range due {
		for some := range slices.Chunk(slices.Collect(maps.Values(all)), postponedAtOnce) {
			s := &share{replica: by.from, overdue: true, cut: by.cut}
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
