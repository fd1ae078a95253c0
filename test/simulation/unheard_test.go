package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
)

func TestSummariesOutlastControllersThatDieJustAfterAClaim(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		s.writeOne(s.all("agent")[1], s.sent, sample{1, time.Now().Truncate(time.Minute).UnixMilli()})
		for _, m := range s.all("controller") {
			s.crash(m, s.rng)
		}
		time.Sleep(2 * time.Minute)
		for _, m := range s.all("engine") {
			require.NoError(s.t, s.askRecent(m, query.FromSummary))
		}
	})
}
