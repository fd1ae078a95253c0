package query

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
)

// Fallback is the record of a query that needed raw although its caller did not ask for that.
type Fallback struct {
	Query string `json:"query"`
	// Reason, Step and Range are those of the latest request, the last two in milliseconds.
	Reason string    `json:"reason"`
	Step   int64     `json:"step"`
	Range  int64     `json:"range"`
	Last   time.Time `json:"last"`
	// Unplanned is set if the active plan lacks a summary for some of it, as opposed to panes being missing.
	Unplanned bool `json:"unplanned"`
	// Needs is for all the requests that were bound to the same generation. Earlier releases leave it out.
	Needs *Needs `json:"needs,omitempty"`
	// The rest are totals. Samples is an estimate, from a share of the series.
	Count   int64   `json:"count"`
	Failed  int64   `json:"failed"`
	Seconds float64 `json:"seconds"`
	Series  int64   `json:"series"`
	Samples int64   `json:"samples"`

	// asked are the latest request's steps, and generation the one that it was bound to, or 0.
	asked      eval.Steps
	generation uint64
}

// Needs is what a query must declare for a plan to serve its requests.
type Needs struct {
	// Servable is set if some request is on a grid. The rest describe only those.
	Servable bool `json:"servable"`
	// Plain is set if some request needs neither more steps nor more history than a query has by default.
	Plain bool `json:"plain"`
	// Steps are those that are off the default grid, and History is how far back a request begins. Both are in milliseconds.
	Steps   []int64 `json:"steps,omitempty"`
	History int64   `json:"history"`
}

// PlainHistory is a query's default history, and a minute for a request to arrive.
const PlainHistory = (24*60 + 1) * minute

// maxFallbackSteps bounds a record's steps.
const maxFallbackSteps = 8

// NeedsOf returns the needs of a request at a step, which starts so long before its arrival.
func NeedsOf(start, step, before int64) *Needs {
	switch {
	case step == 0 || slices.ContainsFunc(pane.DefaultGrid(), func(grid int64) bool { return step%grid == 0 && start%grid == 0 }):
		return &Needs{Servable: true, Plain: before <= PlainHistory, History: before}
	case start%step == 0:
		return &Needs{Servable: true, History: before, Steps: []int64{step}}
	}
	return &Needs{}
}

// Join returns the needs of both.
func (n *Needs) Join(o *Needs) *Needs {
	steps := slices.Compact(slices.Sorted(slices.Values(slices.Concat(n.Steps, o.Steps))))
	return &Needs{Servable: n.Servable || o.Servable, Plain: n.Plain || o.Plain, Steps: steps[:min(len(steps), maxFallbackSteps)], History: max(n.History, o.History)}
}

// fallbackBytes bounds the table: some thousands of ordinary queries. The longest unseen one goes first.
const fallbackBytes = 4 << 20

type fallbacks struct {
	mu      sync.Mutex // makes a read and its update one step
	byQuery *lru.Cache[string, Fallback]
}

func (t *fallbacks) add(f Fallback) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before, known := t.byQuery.Get(f.Query)
	if known && before.generation == f.generation {
		f.Needs = f.Needs.Join(before.Needs)
	}
	f.Count += before.Count
	f.Failed += before.Failed
	f.Seconds += before.Seconds
	f.Series += before.Series
	f.Samples += before.Samples
	t.byQuery.Put(f.Query, f, 2*len(f.Query)+len(f.Reason)+384)
}

// Fallbacks returns the queries that lately needed raw, the most time-consuming first.
func (e *Answerer) Fallbacks() []Fallback {
	all := e.fallbacks.byQuery.Values()
	for i, f := range all {
		all[i].Unplanned = !e.isPlanned(f)
	}
	slices.SortStableFunc(all, func(a, b Fallback) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return all
}

// isPlanned reports whether a plan that is active now has all the summaries for f.
func (e *Answerer) isPlanned(f Fallback) bool {
	return slices.ContainsFunc(e.rollouts().active(), func(p *plan.Plan) bool {
		if p.Generation == f.generation {
			return !f.Unplanned
		}
		b, err := e.generationOf(p).bind(f.Query, f.asked, f.Last.UnixMilli())
		return err == nil && !b.Raw
	})
}

// numberOf returns the generation of a plan, or 0 for none.
func numberOf(p *plan.Plan) uint64 {
	if p == nil {
		return 0
	}
	return p.Generation
}
