package query

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

func TestADrawnRequestEndsWithin25SecondsUnlessItGivesATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := New(nil, newSlowStore(t), Limits{}, nil)
		slow := Request{Query: "heavy + heavy offset 1s + heavy offset 2s", Start: now, End: now, Draw: true}
		began := time.Now()
		_, err := e.Query(t.Context(), slow)
		require.Equal(t, Unavailable, FailureOf(err))
		require.Less(t, time.Since(began), 25*time.Second)

		patient, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		answer, err := e.Query(patient, slow)
		require.NoError(t, err)
		answer.Close()
	})
}

func TestAQueryWithNoTimeoutIsRefusedOnceItHasWaitedTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := New(nil, newSlowStore(t), Limits{}, nil)
		e.Raw.Scheduler = schedule.New(schedule.Config{Store: schedule.Resource{Backlog: 8, Lanes: []schedule.Lane{{Slots: 1}}}})
		other, err := e.Raw.Scheduler.Store.Enter(t.Context(), schedule.Work{})
		require.NoError(t, err)
		defer other.Leave()
		began := time.Now()
		_, err = e.Query(t.Context(), Request{Query: "up", Start: now, End: now})
		require.Equal(t, Unavailable, FailureOf(err))
		require.Equal(t, 10*time.Second, time.Since(began))
	})
}

// stuck has summaries that can be opened, and never read.
type stuck struct{ *world }

func (s stuck) Open(context.Context, *plan.Summary) (View, error) { return s, nil }

func (stuck) Read(ctx context.Context, _ plan.Read, _ []int64) (*table.Table, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAPlannedRequestEndsWithin25Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, store: newSlowStore(t), plan: newPlan(1),
			coverage: pane.Coverage{Runs: []pane.Run{{Spans: pane.Set(seconds(600, 3600)), AsOf: now}}}}
		began := time.Now()
		_, err := New(stuck{w}, w, Limits{}, nil).Query(t.Context(), Request{Query: rates, Start: now, End: now, MaxLag: time.Minute})
		require.Equal(t, Unavailable, FailureOf(err))
		require.Less(t, time.Since(began), 25*time.Second)
	})
}
