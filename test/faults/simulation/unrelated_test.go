package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestLateSamplesRepairOnlyTheSummariesOfTheirMetric(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		s.burst(0, 0)
		time.Sleep(10 * time.Minute)
		var repairs atomic.Int64
		s.meddle(func(m message) fate {
			var request struct{ Wants pull.Wants }
			if (m.method == pull.AgentPanes.Name || m.method == pull.ShardPanes.Name) && wire.Decoder.Unmarshal(m.body, &request) == nil {
				for _, want := range request.Wants {
					if want.Span.To < time.Now().Add(-time.Minute).UnixMilli() {
						repairs.Add(1)
					}
				}
			}
			return fate{}
		})
		// Each write also has a punctual sample of the planned metric, as a sender's batch would.
		for i := range int64(10) {
			now := time.Now().Truncate(interval * time.Millisecond).UnixMilli()
			late := series.Series{Labels: labels.FromStrings("__name__", "unrelated", "host", "h0"), Samples: []series.Sample{{T: now - 120_000 - i*3_600_000}}}
			require.NoError(s.t, s.write(s.all("agent")[0], []sample{{0, now}}, []series.Series{late}))
			time.Sleep(15 * time.Second)
		}
		require.Zero(s.t, repairs.Load())

		s.writeOne(s.all("agent")[0], sample{0, s.bursts[0] - 70_000})
		s.reviewBursts(s.sent, s.bursts)
		require.NotZero(s.t, repairs.Load())
	})
}
