package controller

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// leaders counts the controllers that lead within some time.
func (c *cluster) leaders(within time.Duration) int {
	seen := map[rules.Leader]bool{}
	for range within / time.Second {
		seen[c.state().Leader()] = true
		time.Sleep(time.Second)
	}
	return len(seen)
}

func TestALeaderIsReplacedOnlyAfterItsSilence(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"killed":                 func(c *cluster) { c.stop("c0") },
		"cut off":                func(c *cluster) { c.cut("c0", true) },
		"cut off from the store": func(c *cluster) { c.store.Net.SetCut("c0", storetest.Host, true) },
	} {
		t.Run(name, func(t *testing.T) {
			serving(t, func(c *cluster) {
				published := c.state().Published()
				fault(c)
				time.Sleep(takeoverAfter - heartbeatEvery - time.Second)
				require.Equal(c, "c0", c.state().Leader().ID)
				time.Sleep(heartbeatEvery + 2*time.Second)
				require.NotEqual(c, "c0", c.state().Leader().ID)
				require.Equal(c, 1, c.leaders(time.Minute))
				require.Equal(c, published, c.state().Published(), "no node was taken for down")
				require.EqualValues(c, 2, ask(c, admin.InstallMethod, summing("c")).Generation)
			})
		})
	}
}

func TestAnInstallAndAStatusOutlastTheLeader(t *testing.T) {
	serving(t, func(c *cluster) {
		c.cut("c0", true)
		status := c.status()
		require.Equal(c, []string{"no_leader"}, problemCodes(status))
		require.EqualValues(c, 1, status.Active)
		require.EqualValues(c, 2, ask(c, admin.InstallMethod, summing("c")).Generation)
	})
}

func TestADeposedLeaderCommitsNothing(t *testing.T) {
	serving(t, func(c *cluster) {
		c.cut("c0", true)
		time.Sleep(time.Minute)
		successor, published := c.state().Leader(), c.state().Published()
		// Its duties end, so its copy stays as it was when it led.
		deposed := c.controllers["c0"]
		c.stop("c0")
		c.cut("c0", false)
		require.Equal(c, deposed.self, deposed.catalogCopy.current().Leader())
		require.ErrorIs(c, deposed.recordNodes(c.Context(), nil, []string{"e0", "e1"}), errNotLeader)
		require.Equal(c, successor, c.state().Leader())
		require.Equal(c, published, c.state().Published())
	})
}

func TestALeaderThatComesBackFollows(t *testing.T) {
	serving(t, func(c *cluster) {
		c.cut("c0", true)
		time.Sleep(time.Minute)
		ask(c, admin.InstallMethod, summing("c"))
		time.Sleep(2 * time.Second)
		successor, published := c.state().Leader(), c.state().Published()
		c.cut("c0", false)
		time.Sleep(time.Minute)
		require.Equal(c, successor, c.state().Leader())
		require.Equal(c, published, c.controllers["c0"].catalogCopy.current().Published())
	})
}

func TestControllersThatReachOnlyTheStoreKeepOneLeader(t *testing.T) {
	serving(t, func(c *cluster) {
		published := c.state().Published()
		c.store.Net.SetCut("c0", "c1", true)
		c.store.Net.SetCut("c0", "c2", true)
		require.Equal(c, 1, c.leaders(time.Minute))
		require.Equal(c, published, c.state().Published(), "nodes find the leader themselves")
	})
}

func TestALeaderThatNoNodeCanReachIsReplaced(t *testing.T) {
	serving(t, func(c *cluster) {
		c.store.Net.Deafen("c0")
		time.Sleep(2*takeoverAfter + heartbeatEvery)
		require.NotEqual(c, "c0", c.state().Leader().ID)
		require.Equal(c, 1, c.leaders(time.Minute))
		require.EqualValues(c, 2, ask(c, admin.InstallMethod, summing("c")).Generation)

		c.store.Net.Deafen("c1")
		c.store.Net.Deafen("c2")
		require.Equal(c, 1, c.leaders(2*time.Minute), "no other would do better")
	})
}

func TestAnOutageOfTheStoreChangesNoLeaderAndDownsNoNode(t *testing.T) {
	serving(t, func(c *cluster) {
		leader, published := c.state().Leader(), c.state().Published()
		resume := c.store.Pause()
		time.Sleep(time.Minute)
		c.store.Net.SetCut("c0", storetest.Host, true) // The leader is the last to reach it again.
		resume()
		time.Sleep(takeoverAfter / 2)
		c.store.Net.SetCut("c0", storetest.Host, false)
		time.Sleep(time.Minute)
		require.Equal(c, leader, c.state().Leader())
		require.Equal(c, published, c.state().Published())
	})
}

func TestARestartOrAResignationCostsNoWait(t *testing.T) {
	serving(t, func(c *cluster) {
		c.stop("c0")
		c.start("c0")
		require.Equal(c, c.controllers["c0"].self, c.state().Leader())

		c.controllers["c0"].resign(c.Context())
		time.Sleep(time.Second)
		require.Contains(c, []string{"c1", "c2"}, c.state().Leader().ID)
	})
}

func TestAControllerAndItsCloneDoNotTakeTurns(t *testing.T) {
	serving(t, func(c *cluster) {
		c.startAs("clone", "c0")
		time.Sleep(time.Second)
		require.Equal(c, 1, c.leaders(time.Minute))
		require.EqualValues(c, 2, ask(c, admin.InstallMethod, summing("c")).Generation)
	})
}

func TestTwoControllersThatPlanAtOnceStageInTurn(t *testing.T) {
	serving(t, func(c *cluster) {
		c.readyOnly()
		c.script(func() { c.measuringTakes = 4 * time.Second })
		first, second := summing("c"), summing("d")
		first.Token, second.Token = "first", "second"
		done := make(chan error)
		go func() {
			_, err := c.controllers["c0"].install(c.Context(), first)
			done <- err
		}()
		time.Sleep(time.Second)
		c.script(func() { c.measuringTakes = 0 })
		c.controllers["c0"].resign(c.Context())
		require.EqualValues(c, 2, ask(c, admin.InstallMethod, second).Generation)
		require.ErrorIs(c, <-done, errNotLeader, "its plan was made beside other generations")
		require.EqualValues(c, 3, ask(c, admin.InstallMethod, first).Generation)
		require.Equal(c, []plan.State{plan.Active, plan.Aborted, plan.Staged}, c.states())
	})
}

func TestAnAppendWhoseReplyIsLostCountsOnce(t *testing.T) {
	for _, lost := range []int64{1, 1000} {
		serving(t, func(c *cluster) {
			c.readyOnly()
			var toLose atomic.Int64
			c.store.Net.Wrap(storetest.Host, func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if !strings.HasSuffix(r.URL.Path, "catalog-append") || r.ContentLength < 200 || toLose.Add(-1) < 0 {
						next.ServeHTTP(w, r)
						return
					}
					next.ServeHTTP(httptest.NewRecorder(), r)
					panic(http.ErrAbortHandler)
				})
			})
			toLose.Store(lost)
			request := summing("c")
			request.Token = "t"
			_, _ = controlapi.Ask(c.Context(), c.client, admin.InstallMethod, request) // It may fail, and is then repeated.
			require.Less(c, toLose.Load(), lost)
			toLose.Store(0)
			require.EqualValues(c, 2, ask(c, admin.InstallMethod, request).Generation)
			require.Equal(c, []plan.State{plan.Active, plan.Staged}, c.states())
		})
	}
}

func TestHeartbeatsAreCutIntoSnapshotsAndReachNoFollower(t *testing.T) {
	longtest.Skip(t)
	serving(t, func(c *cluster) {
		before, held := c.state(), c.followers["e0"].Catalog()
		c.cut("c2", true)
		time.Sleep((snapshotRecords + 10) * (heartbeatEvery + retryAfter))
		c.cut("c2", false)
		changes, err := c.store.Admin().FollowCatalog(c.Context(), objectlog.Position{}, 0)
		require.NoError(c, err)
		require.NotNil(c, changes.Snapshot)
		require.Less(c, len(changes.Records), snapshotRecords/4)

		c.stop("c0", "c1")
		require.NoError(c, c.followers["e0"].KnowsGenerations(c.Context()))
		c.store.Down()
		c.store.Up()
		c.start("c1")
		time.Sleep(time.Minute)
		for _, id := range []string{"c1", "c2"} {
			state := c.controllers[id].catalogCopy.current()
			require.Equal(c, before.Published(), state.Published())
			require.Equal(c, before.Installed(1), state.Installed(1))
		}
		require.Same(c, held, c.followers["e0"].Catalog())
	})
}

func TestWithNoControllerAFollowerAsksTheLogWhetherItHasMissedAnInstall(t *testing.T) {
	serving(t, func(c *cluster) {
		c.readyOnly()
		c.cut("e0", true)
		ask(c, admin.InstallMethod, summing("c"))
		time.Sleep(2 * time.Second)
		c.controllers["c0"].resign(c.Context())
		c.stop(replicas...)
		c.cut("e0", false)
		require.NoError(c, c.followers["e1"].KnowsGenerations(c.Context()))
		require.ErrorContains(c, c.followers["e0"].KnowsGenerations(c.Context()), "the plans have changed")
	})
}

func TestAControllerStopsAtARecordThatItCannotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.stop(replicas...)
		c.appendRecord([]byte("not a record of this format"), nil)
		require.ErrorContains(t, c.controllers["c0"].catalogCopy.follow(t.Context(), c.controllers["c0"].log), "of the catalog's log")
	})
}

func TestNodesOfAnotherClusterAreRefused(t *testing.T) {
	serving(t, func(c *cluster) {
		before := c.state().Published()
		foreign := storetest.Start(c, store.Config{}).Admin()
		_, err := foreign.Layout(c.Context())
		require.NoError(c, err)
		c.client.BelongTo(foreign)
		for _, err := range []error{
			refusal(c, controlapi.Report, controlapi.NodeReport{Node: plan.Node{ID: "user", URL: "x", Tier: plan.Engine}}),
			refusal(c, controlapi.Catalog, controlapi.CatalogRequest{}),
			refusal(c, admin.InstallMethod, summing("c")),
			refusal(c, admin.DrainMethod, admin.DrainRequest{Node: "e0"}),
		} {
			require.ErrorContains(c, err, "belongs to another cluster")
		}
		time.Sleep(2 * time.Second)
		require.Equal(c, before, c.state().Published())
		require.Empty(c, c.store.Gaps())
	})
}

func TestAnotherStoreAtTheSameAddressGetsNoRecordAndChangesNoFollower(t *testing.T) {
	serving(t, func(c *cluster) {
		held := c.followers["e0"].Catalog()
		c.store.Replace()
		time.Sleep(time.Minute)
		require.True(c, c.state().Position().IsZero())
		require.Contains(c, ask(c, admin.StatusMethod, wire.Empty{}).Problems[0].Message, "store")

		c.stop(replicas...)
		c.start(replicas...) // These have forgotten their store.
		time.Sleep(time.Minute)
		require.Empty(c, c.catalog().Nodes)
		require.Same(c, held, c.followers["e0"].Catalog())
		require.Empty(c, c.store.Gaps())
	})
}
