package query

import (
	"cmp"
	"slices"
	"sync"
	"time"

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
	// The rest are totals. Samples is an estimate, from a share of the series.
	Count   int64   `json:"count"`
	Failed  int64   `json:"failed"`
	Seconds float64 `json:"seconds"`
	Series  int64   `json:"series"`
	Samples int64   `json:"samples"`

	// asked are the latest request's steps, and generation the one that it was bound to, or 0.
	asked      steps
	generation uint64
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
	before, _ := t.byQuery.Get(f.Query)
	f.Count += before.Count
	f.Failed += before.Failed
	f.Seconds += before.Seconds
	f.Series += before.Series
	f.Samples += before.Samples
	t.byQuery.Put(f.Query, f, 2*len(f.Query)+len(f.Reason)+256)
}

// Fallbacks returns the queries that lately needed raw, the most time-consuming first.
func (e *Answerer) Fallbacks() []Fallback {
	all := e.fallbacks.byQuery.Values()
	for i, f := range all {
		all[i].Unplanned = f.Unplanned && !e.plannedSince(f)
	}
	slices.SortStableFunc(all, func(a, b Fallback) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return all
}

// plannedSince reports whether a newer plan than the one that f met would have served it.
func (e *Answerer) plannedSince(f Fallback) bool {
	if numberOf(e.serving()[0]) == f.generation {
		return false
	}
	b, err := e.generationOf(e.summaries.Active()).bind(f.Query, f.asked, f.Last.UnixMilli())
	return err == nil && !b.Raw
}

// numberOf returns the generation of a plan, or 0 for none.
func numberOf(p *plan.Plan) uint64 {
	if p == nil {
		return 0
	}
	return p.Generation
}
