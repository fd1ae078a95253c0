package check

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/prometheus/promql"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

// evaluateHosts fills in every moment of every leaf, building each host's samples once.
// It returns the bytes that it keeps for hosts that answers may see differently.
func (c *compiler) evaluateHosts(ctx context.Context, engine *promql.Engine, record *fleet.Record, workers int) (int64, error) {
	from, to := int64(math.MaxInt64), int64(0)
	for _, f := range c.fragments {
		f.plan()
		for t := range f.widest {
			from, to = min(from, t-f.reach), max(to, t)
		}
	}
	var next, bytes atomic.Int64
	g, running := errgroup.WithContext(ctx)
	for range workers {
		g.Go(func() error {
			h := newHostEvaluator(engine)
			defer func() { bytes.Add(h.openBytes) }()
			for i := next.Add(1) - 1; i < int64(len(record.Hosts)) && from <= to; i = next.Add(1) - 1 {
				h.record = &record.Hosts[i]
				h.data = newScrapes(record.Model, h.record, from, to)
				if err := c.evaluateHost(running, h); err != nil {
					return err
				}
			}
			return running.Err()
		})
	}
	if err := g.Wait(); err != nil {
		return 0, err
	}

	var pools [][]float64
	for _, l := range c.leaves {
		for _, m := range l.moments {
			pools = append(pools, m.pools...)
		}
	}
	err := each(ctx, workers, pools, func(pool []float64) error { slices.Sort(pool); return nil })
	for _, p := range c.programs {
		p.bind()
	}
	return bytes.Load(), err
}

// evaluateHost evaluates every fragment on the host whose samples h has.
func (c *compiler) evaluateHost(ctx context.Context, h *hostEvaluator) error {
	for _, f := range c.fragments {
		if f.metric != "" && h.data.byName[f.metric] == nil {
			continue
		}
		for _, r := range f.runs {
			if err := h.fill(ctx, f, r, c.copies[h.record.Host]); err != nil {
				return fmt.Errorf("evaluating %s on %s: %w", f.text, fleet.HostName(h.record.Host), err)
			}
		}
	}
	return nil
}

// cuts are the numbers of scrapes that answers may have seen of a host at one time: those up to first, and so on to last.
type cuts struct{ first, last int64 }

// fill adds the host to the moments of a run: folded in where every answer had to see the same of it,
// and otherwise with a variant for each number of scrapes that some answer may have seen.
func (h *hostEvaluator) fill(ctx context.Context, f *fragment, r run, copies int) error {
	// A host has no results before its first scrape.
	for len(r.own) > 0 && r.start < h.data.Time(h.data.first) {
		r.start, r.own = r.start+r.step, r.own[1:]
	}
	// whole marks the steps that need all of the host's scrapes. For each lesser cut, partial has the steps that need it.
	seen, whole, partial := make([]cuts, len(r.own)), slices.Clone(r.own), map[int64][]int{}
	for i, own := range r.own {
		if !own {
			continue
		}
		t := r.time(i)
		all, widest := min(h.data.Scrape(t), h.data.last), f.widest[t]
		seen[i] = cuts{min(all, h.record.AckedBefore(widest.must)), min(all, h.record.SentBefore(widest.may))}
		whole[i] = seen[i].last == all
		// A cut before the fragment's reach leaves nothing.
		for cut := max(seen[i].first, h.data.Scrape(t-f.reach)); cut <= seen[i].last && cut < all; cut++ {
			partial[cut] = append(partial[cut], i)
		}
	}

	type place struct {
		leaf   *leaf
		moment *moment
	}
	open := map[place]*openHost{}
	// pass evaluates the steps of part, which starts at step skip, on the scrapes up to cut.
	pass := func(part run, skip int, cut int64) error {
		return h.evaluate(ctx, f, part, cut, func(l *leaf, i int, m *moment, entries []entry) {
			s, at := seen[skip+i], place{l, m}
			entries = l.fold.repeat(entries, copies)
			if s.first == s.last {
				m.fold(l.fold, entries)
				return
			}
			if open[at] == nil {
				open[at] = &openHost{h.record, s.first, make([][]entry, s.last-s.first+1)}
			}
			open[at].variants[min(cut, s.last)-s.first] = slices.Clone(entries)
		})
	}
	if err := pass(run{r.start, r.step, whole}, 0, h.data.last); err != nil {
		return err
	}
	for cut, steps := range partial {
		part := run{r.time(steps[0]), r.step, make([]bool, steps[len(steps)-1]-steps[0]+1)}
		for _, i := range steps {
			part.own[i-steps[0]] = true
		}
		if err := pass(part, steps[0], cut); err != nil {
			return err
		}
	}
	for at, host := range open {
		if !slices.ContainsFunc(host.variants, func(v []entry) bool { return !slices.Equal(v, host.variants[0]) }) {
			at.moment.fold(at.leaf.fold, host.variants[0])
			continue
		}
		at.moment.addOpen(host)
		for _, variant := range host.variants {
			h.openBytes += int64(1+cap(variant)) * int64(unsafe.Sizeof(entry{}))
		}
	}
	return nil
}
