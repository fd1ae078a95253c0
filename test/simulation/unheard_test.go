package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

func TestSummariesOutlastControllersThatDieJustAfterAClaim(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		s.writeOne(s.all("agent")[1], sample{1, time.Now().Truncate(time.Minute).UnixMilli()})
		s.outlastControllers()
	})
}

func TestAnEngineDoubtsItsRostersWhileTheControllerIsOutOfReach(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		for _, c := range s.all("controller") {
			for _, m := range slices.Concat(s.all("engine"), s.all("aggregator")) {
				s.sever(true, c, m)
			}
		}
		s.writeOne(s.all("agent")[1], sample{1, time.Now().Truncate(time.Minute).UnixMilli()})
		for range 24 {
			time.Sleep(5 * time.Second)
			for _, m := range s.all("engine") {
				require.NoError(s.t, s.askRecent(m, ""))
			}
		}
	})
}

// A round has its roster, and then hears of a marker whose samples are of a source which that roster lacks.
func TestAClaimInTheMiddleOfARoundRewindsItsCursor(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		asked, written := make(chan struct{}), make(chan struct{})
		notice := sync.OnceFunc(func() { close(asked) })
		s.meddle(func(m message) fate {
			if m.method != pull.AgentChanges.Name {
				return fate{}
			}
			notice()
			return fate{holdRequest: written}
		})
		<-asked
		s.writeOne(s.all("agent")[0], sample{1, s.bursts[0] - 70_000})
		close(written)
		s.meddle(nil)
		time.Sleep(time.Minute)
		s.reviewBursts(s.sent, s.bursts)
	})
}

func (s *story) outlastControllers() {
	for _, m := range s.all("controller") {
		s.crash(m, s.rng)
	}
	s.meddle(nil)
	time.Sleep(2 * time.Minute)
	for _, m := range s.all("engine") {
		require.NoError(s.t, s.askRecent(m, query.FromSummary))
	}
}

// claim has an agent begin the first write of a host. It may or may not be acknowledged.
func (s *story) claim(agent, host int) {
	times := []int64{time.Now().Truncate(time.Minute).UnixMilli()}
	life, a, _ := s.process(s.all("agent")[agent])
	s.sent.sent(host, times)
	s.clients.Go(func() {
		if _, err := a.Write(life.ctx, seriesOf(host, times)); err == nil {
			s.sent.acknowledged(host, times)
		}
	})
}

// majority is a store whose reads can fail, as they do once most replicas have ended.
type majority struct {
	store.Store
	lost *atomic.Bool
}

func (m majority) Revision(ctx context.Context) (int64, error) {
	if m.lost.Load() {
		return 0, errors.New("no majority")
	}
	return m.Store.Revision(ctx)
}

// Controllers whose disks are full end just after a commit.
func TestSummariesOutlastControllersThatDieInAClaim(t *testing.T) {
	isHerald := func(m message) bool { return strings.HasSuffix(m.method, "/herald") }
	t.Run("engines have heard", func(t *testing.T) {
		tell(t, func(s *story) {
			s.burst(0, 0)
			s.meddle(func(m message) fate {
				return fate{loseRequest: m.method == controlapi.Rosters.Name || m.method == markerWrite && strings.HasPrefix(m.from, "controller")}
			})
			s.claim(1, 1)
			time.Sleep(2 * time.Second)
			s.outlastControllers()
		})
	})
	t.Run("the majority goes first", func(t *testing.T) {
		tell(t, func(s *story) {
			s.burst(0, 0)
			s.meddle(func(m message) fate {
				s.minority.CompareAndSwap(false, isHerald(m))
				return fate{}
			})
			s.claim(1, 1)
			time.Sleep(2 * time.Second)
			require.True(s.t, s.minority.Load())
			s.outlastControllers()
		})
	})
	t.Run("another claim follows", func(t *testing.T) {
		tell(t, func(s *story) {
			s.burst(0, 0)
			var heard atomic.Bool
			fetched := make(chan struct{})
			s.meddle(func(m message) fate {
				if isHerald(m) && !heard.Load() {
					return fate{holdReply: fetched}
				} else if isHerald(m) {
					return fate{delay: time.Second}
				}
				return fate{loseRequest: heard.Load() && (m.method == controlapi.Catalog.Name || m.method == controlapi.Rosters.Name)}
			})
			s.claim(1, 1)
			time.Sleep(80 * time.Millisecond)
			heard.Store(true)
			s.claim(0, 2)
			time.Sleep(80 * time.Millisecond)
			close(fetched)
			time.Sleep(50 * time.Millisecond)
			s.outlastControllers()
		})
	})
}
