package simulation

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestEnginesThatRestartInTheSecondPassKeepTheFirst(t *testing.T) {
	xfail.OnRequest(t, "the checkpoint omits coarse panes, so they are pulled again (30.7)")
	tell(t, func(s *story) {
		s.writeHours(1)
		secondPass := make(chan struct{})
		defer close(secondPass)
		var coarsePulls atomic.Int64
		s.meddle(func(m message) fate {
			wants := pulled(m).Wants
			switch {
			case !strings.HasPrefix(m.from, "engine") || len(wants) == 0:
			case m.priority == schedule.Background:
				return fate{holdRequest: secondPass}
			case slices.ContainsFunc(wants, func(w pull.Want) bool { return w.Coarse }):
				coarsePulls.Add(1)
			}
			return fate{}
		})
		_, _, engine := s.process(s.all("engine")[0])
		old := engine.Active().Generation
		s.installQueries(s.rng, []plan.Query{{Name: "next", Expr: `max by (host) (x)`, History: 12 * 3600_000}})
		time.Sleep(3 * time.Minute)
		require.Greater(s.t, engine.Active().Generation, old)
		require.Positive(s.t, coarsePulls.Swap(0))

		for _, m := range s.all("engine") {
			s.restart(m, 0)
		}
		time.Sleep(time.Minute)
		require.Zero(s.t, coarsePulls.Load())
	})
}
