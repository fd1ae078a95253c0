package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/fleet"
)

const (
	// The plain engine holds a query's samples for the whole fleet at once. These two bound its memory.
	validateSamples = 200_000_000
	validateWorkers = 4
)

// validate runs up to n whole queries in the plain Prometheus engine, on a state of the fleet that an answer's view
// allows. The checker must accept each result as exact. It returns how many it ran.
func validate(ctx context.Context, engine *promql.Engine, record *fleet.Record, work []*same, n int) (int, error) {
	var firsts, others []*same
	panels := map[string]bool{}
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(len(work)) {
		s := work[i]
		tooLarge := slices.ContainsFunc(s.program.leaves, func(l *leaf) bool {
			return int64(len(record.Hosts)*record.Model.Series)*(l.fragment.reach/12_000) > validateSamples
		})
		switch panel := s.results[0].Panel; {
		case s.program.err != nil || len(s.times) == 0 || tooLarge:
		case panels[panel]:
			others = append(others, s)
		default:
			firsts, panels[panel] = append(firsts, s), true
		}
	}
	chosen := append(firsts, others...)
	chosen = chosen[:max(0, min(n, len(chosen)))]
	return len(chosen), each(ctx, validateWorkers, chosen, func(s *same) error {
		// The newest step has the most doubt.
		r, t := s.results[0], s.times[len(s.times)-1]
		v := r.claim.view
		state := wholeFleet(record, func(h *fleet.HostRecord) int64 {
			must := h.AckedBefore(v.must)
			return must + rand.New(rand.NewPCG(uint64(t), uint64(h.Host))).Int64N(h.SentBefore(v.may)-must+1)
		})
		response, err := Evaluate(ctx, engine, state, r.Expr, t)
		if err != nil {
			return err
		}
		if _, f := s.program.judge(response, claim{start: t, last: t, asked: t, view: v}, []int64{t}, 0); f != nil {
			return fmt.Errorf("the checker disagrees with the Prometheus engine on %s: %s", r.Expr, f.detail)
		}
		return nil
	})
}

// Evaluate runs an instant query whose result is a vector of floats, at a time in Unix milliseconds.
func Evaluate(ctx context.Context, engine *promql.Engine, data storage.Queryable, expr string, t int64) (*Response, error) {
	query, err := engine.NewInstantQuery(ctx, data, nil, expr, time.UnixMilli(t))
	if err != nil {
		return nil, err
	}
	defer query.Close()
	vector, err := query.Exec(ctx).Vector()
	r := &Response{Envelope: Envelope{Status: "success"}}
	r.Data.ResultType = "vector"
	for _, sample := range vector {
		r.Data.Result = append(r.Data.Result, Series{Metric: sample.Metric.Map(), Value: &Point{t, sample.F}})
	}
	return r, err
}
