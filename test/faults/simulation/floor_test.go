package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// No recent sample is written, so only the raw answer gives the wait a reason to stay for the next pane.
func TestAWaitOutlastsARawAnswer(t *testing.T) {
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "q", Expr: shapes[0].expr, History: time.Hour.Milliseconds()}})
		s.writeOne(s.all("agent")[0], sample{0, time.Now().Add(-2 * time.Hour).Truncate(time.Minute).UnixMilli()})
		time.Sleep(time.Minute)
		engine := s.all("engine")[0]
		s.pause(true, s.all("aggregator")...)
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2*time.Minute + time.Second)))
		raw := s.refresh(engine)
		require.Equal(s.t, query.FromRaw, raw.Origin)
		s.pause(false, s.all("aggregator")...)
		_, err := engine.engine.Wait(s.ctx)
		require.NoError(s.t, err)
		after := s.refresh(engine)
		require.Equal(s.t, query.FromSummary, after.Origin)
		require.GreaterOrEqual(s.t, after.EvaluatedAt, raw.EvaluatedAt)
	})
}
