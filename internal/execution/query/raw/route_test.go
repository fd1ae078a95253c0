package raw

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// downAgents fail every call.
type downAgents struct{ Asker }

func (downAgents) Ask(_ context.Context, _ *plan.Plan, wants []pull.Want, _ []plan.Source) ([]pull.Result, pull.Stats) {
	return pull.Failed(wants, wire.Errorf(wire.Unavailable, "shard 3 is away")), pull.Stats{}
}

func TestAResultHasTheTimesAndTheAbsentSourcesOfTheRouteThatGaveIt(t *testing.T) {
	oneSlot := schedule.Resource{Backlog: 8, Lanes: []schedule.Lane{{Slots: 1}}}
	r := newRouter(storage.NoopQuerier(), schedule.Config{Store: oneSlot, Calls: oneSlot})
	r.limits.Points = 1_000_000
	r.Agents = func(context.Context) (Fleet, error) { return Fleet{Asker: downAgents{}, Agents: 1}, nil }
	const arrival, known = 600_000, 585_000
	q := Query{
		Expr: parse(t, "sum(up)"), Steps: eval.Instant(arrival), Arrival: arrival,
		Session:     eval.NewEngine(1000, time.Minute, 0).NewSession(eval.Options{}),
		Few:         &Few{Sources: []plan.Source{"host=a"}, Steps: eval.Instant(known), AsOf: known},
		CountAbsent: func(_ context.Context, at int64, _ bool) census.Count { return census.Count{Behind: int(at)} },
	}
	require.NoError(t, r.Run(t.Context(), anyKind, func(ctx context.Context, attempt *Attempt) error {
		result, err := attempt.Evaluate(ctx, q)
		require.Equal(t, InEngine, result.Route)
		require.Equal(t, ViaStore, result.Via)
		require.Equal(t, []int64{arrival, arrival, arrival}, []int64{result.EvaluatedAt, result.AsOf, int64(result.Absent.Behind)})
		require.Contains(t, attempt.AgentFailure(), "shard 3 is away")
		return err
	}))
}

// bulkyFleet has agents for which every call is too large, and raw nodes that end each request with a refusal.
type bulkyFleet struct {
	Asker
	asked, evaluated int
}

func (b *bulkyFleet) Ask(_ context.Context, _ *plan.Plan, wants []pull.Want, _ []plan.Source) ([]pull.Result, pull.Stats) {
	b.asked++
	return pull.Failed(wants, wire.Errorf(wire.TooLarge, "ask for fewer")), pull.Stats{}
}

func (b *bulkyFleet) Evaluate(context.Context, pull.LogPanesRequest) ([]pull.Result, pull.Stats, error) {
	b.evaluated++
	return nil, pull.Stats{}, wire.Errorf(wire.Busy, "the raw store is overloaded")
}

func TestASourceThatIsTooLargeForItsAgentGoesToTheRawNodes(t *testing.T) {
	oneSlot := schedule.Resource{Backlog: 8, Lanes: []schedule.Lane{{Slots: 1}}}
	r, fleet := newRouter(storage.NoopQuerier(), schedule.Config{Store: oneSlot, Calls: oneSlot}), &bulkyFleet{}
	r.limits.Points = 1_000_000
	r.Agents = func(context.Context) (Fleet, error) { return Fleet{Asker: fleet, Agents: 1}, nil }
	r.RawNodes = func(context.Context, [][]*labels.Matcher) (Fleet, error) {
		return Fleet{RawNodes: fleet, Notice: func(int64) error { return nil }}, nil
	}
	steps := eval.Steps{Start: 600_000, End: 900_000, Step: 30_000}
	for refresh := range 2 {
		q := Query{
			Expr: parse(t, "sum(up)"), Steps: steps, Arrival: steps.End, Session: eval.NewEngine(1000, time.Minute, 0).NewSession(eval.Options{}),
			Few: &Few{Sources: []plan.Source{"host=a"}, Steps: steps, AsOf: steps.End},
		}
		err := r.Run(t.Context(), anyKind, func(ctx context.Context, attempt *Attempt) error {
			_, err := attempt.Evaluate(ctx, q)
			return err
		})
		require.ErrorContains(t, err, "overloaded")
		require.Equal(t, []int{1, refresh + 1}, []int{fleet.asked, fleet.evaluated}, "the agent is asked once in all")
	}
}
