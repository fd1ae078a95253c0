package samples

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A sender can finish a backlog through another agent. So a backlog names its series, and the raw store shows when all have caught up.

// mostNamed bounds the series that one report names. A backlog that does not fit names none, and ends by the clock.
const mostNamed = 1 << 16

// Backlogs returns the progress of those of the sources that have a backlog at now, with its series.
func (s *Store) Backlogs(sources []plan.Source, now int64) []pane.Progress {
	all := pane.KeepBacklogs(s.tails.Progress(sources), nil, now)
	if len(all) > 0 {
		s.tails.nameSeries(all)
	}
	return all
}

func (t *Tails) nameSeries(all []pane.Progress) {
	t.mu.Lock()
	defer t.mu.Unlock()
	lagsOf := map[uint32][]*pane.Lag{}
	for _, p := range all {
		s := t.sources[plan.Source(p.Source)]
		for i, lag := range p.Lags {
			if s == nil || !lag.Backlog {
				continue
			}
			for _, key := range t.foremost(s) {
				if family := s.families[key]; slices.Contains(lag.Metrics, key.metric) {
					lagsOf[family] = append(lagsOf[family], &p.Lags[i])
				}
			}
		}
	}
	each := func(visit func(*pane.Lag, uint64)) {
		for hash, tail := range t.byHash {
			// A series that its queue has left behind has ended.
			if f := &t.families[tail.family]; !tail.stale && (tail.newest > f.advance.newest-Silence || f.awaits(tail)) {
				for _, lag := range lagsOf[tail.family] {
					visit(lag, hash)
				}
			}
		}
	}
	sizes, room := map[*pane.Lag]int{}, mostNamed
	each(func(lag *pane.Lag, _ uint64) { sizes[lag]++ })
	for lag, size := range sizes {
		if size <= room {
			lag.Series, room = make([]uint64, 0, size), room-size
		}
	}
	each(func(lag *pane.Lag, hash uint64) {
		if lag.Series != nil {
			lag.Series = append(lag.Series, hash)
		}
	})
}

// SeenUntil returns, for each observed series that some backlogs name, the last time at which PromQL sees its newest sample.
// One that has ended has no such limit.
func (t *Tails) SeenUntil(backlogs []pane.Progress) map[uint64]int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	until := map[uint64]int64{}
	for _, p := range backlogs {
		for _, lag := range p.Lags {
			for _, series := range lag.Series {
				if tail, ok := t.byHash[series]; ok && tail.stale {
					until[series] = math.MaxInt64
				} else if ok {
					until[series] = tail.newest + Silence - 1
				}
			}
		}
	}
	return until
}
