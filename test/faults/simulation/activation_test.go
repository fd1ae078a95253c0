package simulation

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// On 40,000 hosts some are always two minutes late, and a staged generation's pulls wait long for their turns.
func TestAPlanBecomesActiveThoughAHostIsAlwaysLateAndStagedPullsAreSlow(t *testing.T) {
	tell(t, func(s *story) {
		s.writeHours(1)
		s.meddle(func(m message) fate {
			if !strings.HasPrefix(m.from, "engine") || len(pulled(m).Wants) == 0 {
				return fate{}
			}
			return fate{delay: map[schedule.Priority]time.Duration{schedule.Staged: 100 * time.Second, schedule.History: 30 * time.Second}[m.priority]}
		})
		writing, stop := context.WithCancel(s.ctx)
		defer s.clients.Wait()
		defer stop()
		s.clients.Go(func() {
			for ; writing.Err() == nil; time.Sleep(interval * time.Millisecond) {
				s.writeOne(s.all("agent")[0], sample{0, time.Now().Add(-2 * time.Minute).Truncate(interval * time.Millisecond).UnixMilli()})
			}
		})
		_, _, engine := s.process(s.all("engine")[0])
		old := engine.Active().Generation
		s.installQueries(s.rng, []plan.Query{{Name: "late", Expr: `max by (host) (x)`, History: 12 * 3600_000}})
		time.Sleep(8 * time.Minute)
		require.Greater(s.t, engine.Active().Generation, old)
	})
}

func TestTheSecondPassWaitsWhileRepairsAreOverdue(t *testing.T) {
	tell(t, func(s *story) {
		s.writeHours(1)
		s.installHours(shapes[0])
		mayRepair := make(chan struct{})
		var finePulls atomic.Int64
		s.meddle(func(m message) fate {
			switch {
			case !strings.HasPrefix(m.from, "engine") || len(pulled(m).Wants) == 0:
			case m.priority == schedule.Repair:
				return fate{holdRequest: mayRepair}
			case m.priority == schedule.Background:
				finePulls.Add(1)
			}
			return fate{}
		})
		s.writeOne(s.all("agent")[0], sample{0, time.Now().Add(-90 * time.Minute).Truncate(time.Minute).UnixMilli()})
		time.Sleep(80 * time.Second)

		_, _, engine := s.process(s.all("engine")[0])
		old := engine.Active().Generation
		s.installQueries(s.rng, []plan.Query{{Name: "next", Expr: `max by (host) (x)`, History: 12 * 3600_000}})
		time.Sleep(time.Minute)
		require.Greater(s.t, engine.Active().Generation, old, "the first pass does not wait")
		require.Zero(s.t, finePulls.Load())
		close(mayRepair)
		time.Sleep(time.Minute)
		require.Positive(s.t, finePulls.Load())
	})
}
