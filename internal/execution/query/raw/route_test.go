package raw

import (
	"context"
	"testing"
	"time"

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
		CountAbsent: func(_ context.Context, at int64) census.Count { return census.Count{Behind: int(at)} },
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
