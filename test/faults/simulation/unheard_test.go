package simulation

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

func TestSummariesOutlastControllersThatDieJustAfterANewHost(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		s.writeOne(s.all("agent")[1], sample{1, time.Now().Truncate(time.Minute).UnixMilli()})
		s.outlastControllers()
	})
}

func TestANewHostIsServedWhileTheControllersAreOutOfReach(t *testing.T) {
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
				require.NoError(s.t, s.askRecent(m, query.FromSummary))
			}
		}
	})
}

// A round has its cut, and then a new source joins the shard while the aggregator is reading the log.
func TestANewSourceInTheMiddleOfARoundIsNotMissed(t *testing.T) {
	for _, method := range []string{storeapi.Headers.Name, storeapi.Sources.Name} {
		t.Run(strings.TrimPrefix(method, "raw/"), func(t *testing.T) {
			tell(t, func(s *story) {
				s.burst(0, 0)
				asked, written := make(chan struct{}), make(chan struct{})
				notice := sync.OnceFunc(func() { close(asked) })
				s.meddle(func(m message) fate {
					if m.method != method || !strings.HasPrefix(m.from, "aggregator") {
						return fate{}
					}
					notice()
					return fate{holdRequest: written}
				})
				s.writeNow(0, 2)
				if method == storeapi.Sources.Name { // Only a new view of a shard reads its table.
					s.restart(s.all("aggregator")[0], 0)
					s.restart(s.all("aggregator")[1], 0)
				}
				select {
				case <-asked:
				case <-time.After(2 * time.Minute):
					s.t.Fatal("the story no longer has that call")
				}
				s.writeOne(s.all("agent")[0], sample{1, s.bursts[0] - 70_000})
				close(written)
				s.meddle(nil)
				time.Sleep(time.Minute)
				s.reviewBursts(s.sent, s.bursts)
			})
		})
	}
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

// The controllers end while they are placing a new shard, so that only some nodes know its place.
func TestSummariesOutlastControllersThatDieWhilePlacingAShard(t *testing.T) {
	for name, lose := range map[string]func(message) fate{
		"only engines have heard": func(m message) fate {
			return fate{loseRequest: m.method == controlapi.Catalog.Name && strings.HasPrefix(m.from, "aggregator")}
		},
		"only aggregators have heard": func(m message) fate {
			return fate{loseRequest: m.method == controlapi.Catalog.Name && strings.HasPrefix(m.from, "engine")}
		},
		"only the store has heard": func(m message) fate {
			return fate{loseRequest: m.method == controlapi.Catalog.Name, loseReply: m.method == storeapi.AppendCatalog.Name}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				s.burst(0, 0)
				s.meddle(lose)
				s.writeOne(s.all("agent")[1], sample{1, time.Now().Truncate(time.Minute).UnixMilli()})
				time.Sleep(30 * time.Second)
				s.outlastControllers()
			})
		})
	}
}

func TestHostsOfEveryLogAndANewRegionNeedNoController(t *testing.T) {
	tellOn(t, inBucket, func(s *story) {
		s.burst(0, 0)
		for _, m := range s.all("controller") {
			s.crash(m, s.rng)
		}
		abroad := s.all("agent")[1]
		abroad.region = "abroad"
		s.restart(abroad, 0)
		for host := range 2 * hostsPerUnit {
			s.writeOne(s.all("agent")[host%2], sample{host, time.Now().Truncate(time.Minute).UnixMilli()})
		}
		s.outlastControllers()
	})
}
