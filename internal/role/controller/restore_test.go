package controller

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/whole"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// restoreFresh brings the store back on a copy of its folder that has the last pulse.
func (r *lossyRaw) restoreFresh() {
	r.locked(func() { r.origin.Folder += "'" })
	r.restart(0)
}

func TestACopyOfTheStoreIsWarnedOfUntilEachAgentHasLooked(t *testing.T) {
	for _, b := range []rawclient.Receipt{rawclient.Whole, rawclient.Short} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
			raw.restoreFresh()
			raw.sign(rawclient.Whole, "a")
			for raw.read(c.Context()) != nil {
				time.Sleep(50 * time.Millisecond)
			}
			require.Len(c, raw.reader.Losses(), 1)
			time.Sleep(time.Hour)
			require.Equal(c, plan.Overdue, c.state().Catalog().Losses[0].State)

			raw.sign(b, "b")
			time.Sleep(2 * overdueEvery)
			if b == rawclient.Short {
				require.Len(c, c.state().Catalog().Losses, 1)
				require.False(c, c.state().Catalog().Losses[0].Unwatched, "a real loss has taken its place")
			} else {
				require.Empty(c, c.state().Catalog().Losses)
			}
		})
	}
}

func TestAfterBothAreRestoredAReceiptCountsOnlyIfItsAgentHadAMarkerToMiss(t *testing.T) {
	enrol := func(c *cluster, r controlapi.EnrolRequest) {
		r.Agent, r.URL = "c", "c"
		ask(c, controlapi.Enrol, r)
	}
	for name, story := range map[string]struct {
		old          bool
		again        controlapi.EnrolRequest
		resend, warn bool
	}{
		"it had":                   {again: controlapi.EnrolRequest{ClaimsFirst: true}},
		"it is emptied":            {again: controlapi.EnrolRequest{ClaimsFirst: true, Empty: true}, resend: true, warn: true},
		"it is of an old release":  {old: true, resend: true, warn: true},
		"it is upgraded afterward": {old: true, again: controlapi.EnrolRequest{ClaimsFirst: true}, resend: true},
	} {
		t.Run(name, func(t *testing.T) {
			withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
				enrol(c, controlapi.EnrolRequest{ClaimsFirst: !story.old, Claim: []plan.Source{"host=c"}})
				time.Sleep(10 * time.Second)
				c.stop(replicas...)
				raw.restoreFresh()
				start()
				enrol(c, story.again)
				resend := false
				for range 120 {
					raw.sign(rawclient.Whole, "a", "b", "c")
					time.Sleep(time.Second)
					resend = resend || slices.ContainsFunc(c.state().Catalog().Losses, func(l plan.Loss) bool { return !l.Unwatched })
				}
				require.NoError(t, raw.read(t.Context()))
				require.Equal(t, story.resend, resend)
				require.Equal(t, story.warn, len(raw.reader.Losses()) > 0)
			})
		})
	}
}

func TestARestoredCatalogVouchesForNoOwnerUntilAgentsHaveLooked(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		owns := controlapi.OwnsRequest{Member: "a", Epochs: []controlapi.Epoch{{Source: "host=a", Number: 1}}}
		c.stop(replicas...)
		raw.restoreFresh()
		start()
		require.False(t, ask(c, controlapi.Owns, owns))
		raw.sign(rawclient.Whole, "a", "b")
		time.Sleep(time.Minute)
		require.True(t, ask(c, controlapi.Owns, owns))
	})
}

func TestAgentsLookAfterTheStoresMachineHasRestarted(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.locked(func() { raw.origin.Boot = "second" })
		raw.restart(0)
		raw.sign(rawclient.Short, "a")
		require.ErrorContains(c, raw.read(c.Context()), "agents are sending them again")
	})
}

func TestADirectWriteThatTheStoreWasAllowedIsWarnedOfAfterARestore(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		raw.locked(func() { raw.direct++ })
		for allowed := false; !allowed; time.Sleep(10 * time.Millisecond) {
			raw.locked(func() { allowed = raw.told.DirectKnown > 0 })
		}
		c.stop(replicas...)
		time.Sleep(rawclient.DirectLease)
		raw.restoreFresh()
		raw.sign(rawclient.Whole, "a", "b")
		start()
		time.Sleep(time.Minute)
		require.Equal(c, plan.Lasting, c.state().Catalog().Losses[0].State)
		raw.locked(func() { require.Zero(c, raw.told.DirectKnown, "that was for the run before") })
	})
}

// An agent that joined after the backup is no debtor, and its hosts are in no roster, until it has looked.
func TestACatalogThatMayHaveGoneBackIsNotVouchedForUntilAgentsHaveLooked(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		vouch := func() error {
			_, _, err := raw.reader.Vouch(c.Context())
			return err
		}
		c.stop(replicas...)
		raw.restart(0)
		raw.sign(rawclient.Whole, "a", "b")
		start()
		require.NoError(c, vouch(), "a plain restart costs nothing")

		c.stop(replicas...)
		raw.restoreFresh()
		raw.sign(rawclient.Whole, "a", "b")
		start()
		_, err := controlapi.Ask(c.Context(), c.client, controlapi.Recall, controlapi.RecallRequest{Members: map[string]int64{"a": 0, "new": 0, "long gone": 1}})
		require.NoError(c, err)
		time.Sleep(unwatchedPatience - 4*time.Second)
		require.ErrorContains(c, vouch(), "claiming their sources again")
		time.Sleep(unwatchedPatience)
		require.NoError(c, vouch())
		require.Equal(c, 1, c.state().Catalog().Losses[0].Silent)

		raw.sign(rawclient.Whole, "new")
		time.Sleep(2 * overdueEvery)
		require.Empty(c, c.state().Catalog().Losses)
	})
}

func TestARecalledClaimIsMadeAgainOnlyForAnAgentOfAnEarlierRelease(t *testing.T) {
	withLossyRaw(t, func(c *cluster, _ *lossyRaw, _ func()) {
		ask(c, controlapi.Enrol, controlapi.EnrolRequest{Agent: "old", URL: "old"})
		ask(c, controlapi.Recall, controlapi.RecallRequest{Members: map[string]int64{"a": 0, "old": 0}, Held: []controlapi.EnrolRequest{
			{Agent: "a", Member: "a", URL: "a", Position: 5, Claim: []plan.Source{"host=of-a"}},
			{Agent: "old", Member: "old", URL: "old", Position: 5, Claim: []plan.Source{"host=of-old"}},
		}})
		require.Empty(c, c.enrolment("host=of-a").Claims)
		claims := c.enrolment("host=of-old").Claims
		require.Len(c, claims, 1)
		require.Equal(c, "old", claims[0].Member)
	})
}

func TestAReaderThatIsCutOffWarnsOfWhatTheStoreLists(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		cutOff := whole.NewGuard(raw, func() []plan.Loss { return nil }, func(context.Context, controlapi.CheckedRequest) (controlapi.CheckedReply, error) {
			return controlapi.CheckedReply{}, errRawDown
		})
		raw.restart(20 * time.Second)
		raw.sign(rawclient.Short, "a", "b")
		for raw.read(c.Context()) != nil {
			time.Sleep(50 * time.Millisecond)
		}
		require.Len(c, cutOff.Losses(), 1)
	})
}

// A snapshot of the store's disk has the last pulse, and passes for the same folder.
func TestAMarkerThatAnAgentFindsGoneOpensALoss(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		marker := time.Now().UnixMilli()
		raw.restart(0)
		for range 2 {
			_, err := controlapi.Ask(c.Context(), c.client, controlapi.Lost, plan.Position(marker))
			require.NoError(c, err)
			time.Sleep(3 * time.Second)
		}
		require.ErrorContains(c, raw.read(c.Context()), "agents are sending them again")
		require.Len(c, c.state().Catalog().Losses, 1)
		require.InDelta(c, marker, c.state().Catalog().Losses[0].Arrived.From, 2000)
	})
}

// A snapshot of a whole disk passes for the folder.
func TestASnapshotThatHasTheLastPulseIsWarnedOfWhileAnAgentIsAway(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.locked(func() { raw.origin.Boot = "second" })
		raw.restart(0)
		raw.sign(rawclient.Whole, "a")
		time.Sleep(time.Minute)
		require.NotEmpty(c, raw.reader.Losses())
	})
}

func TestARestoredCatalogWarnsUntilEachAggregatorHasSaidWhomItKnew(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		report := func(times int) {
			for range times {
				_, err := controlapi.Ask(c.Context(), c.client, controlapi.Report, controlapi.NodeReport{Node: plan.Node{ID: "g", URL: "http://g", Tier: plan.Aggregator, Budget: 1 << 30}})
				require.NoError(c, err)
				time.Sleep(time.Second)
			}
		}
		report(1)
		c.stop(replicas...)
		raw.restoreFresh()
		raw.sign(rawclient.Whole, "a", "b")
		start()
		time.Sleep(2 * unwatchedPatience)
		require.NoError(c, raw.read(c.Context()))
		require.Len(c, raw.reader.Losses(), 1)
		report(60)
		require.Empty(c, c.state().Catalog().Losses)
	})
}

func TestAnAgentThatHasMovedToAnotherMachineLeavesNoWarning(t *testing.T) {
	xfail.Always(t, "after a loss, answers warn of a moved agent's former member until it is removed, though its disk has sent everything again")
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		raw.restart(20 * time.Second)
		raw.sign(rawclient.Whole, "a")
		raw.sign(rawclient.Inherited, "b")
		time.Sleep(time.Hour)
		require.Empty(c, c.state().Catalog().Losses)
	})
}

func TestAnAgentThatWasRemovedBeforeTheBackupLeavesNoWarning(t *testing.T) {
	for name, c := range map[string]struct {
		backup                time.Duration
		writes, setBack, warn bool
	}{
		"it was":                        {backup: 20 * time.Second},
		"the backup is older":           {backup: 80 * time.Second, warn: true},
		"it has written since then":     {backup: 20 * time.Second, writes: true, warn: true},
		"the catalog has gone back too": {setBack: true, warn: true},
	} {
		t.Run(name, func(t *testing.T) {
			withLossyRaw(t, func(cluster *cluster, raw *lossyRaw, start func()) {
				for range 3 {
					ask(cluster, controlapi.Report, controlapi.NodeReport{
						Node: plan.Node{ID: "g", URL: "http://g", Tier: plan.Aggregator, Budget: 1 << 30}, Shards: []controlapi.ShardReport{{Late: []string{"b"}}},
					})
					time.Sleep(time.Second)
				}
				ask(cluster, admin.DrainMethod, admin.DrainRequest{Node: "b", Action: admin.Remove})
				if time.Sleep(50 * time.Second); c.writes {
					raw.locked(func() { raw.writers = map[string]plan.Position{"b": plan.Position(time.Now().UnixMilli())} })
				}
				time.Sleep(10 * time.Second)
				if c.setBack {
					cluster.stop(replicas...)
					raw.restoreFresh()
					start()
				} else {
					raw.restart(c.backup)
				}
				raw.sign(rawclient.Whole, "a")
				for range 60 {
					ask(cluster, controlapi.Report, controlapi.NodeReport{Node: plan.Node{ID: "g", URL: "http://g", Tier: plan.Aggregator, Budget: 1 << 30}})
					time.Sleep(time.Second)
				}
				require.NoError(t, raw.read(t.Context()))
				require.Equal(t, c.warn, len(raw.reader.Losses()) > 0)
			})
		})
	}
}

func TestAStoreThatMovesAsItsControllersRestartLeavesNoWarningOfARemovedAgent(t *testing.T) {
	xfail.Always(t, "a store that moves while no leader runs passes for a restore with its catalog, which voids earlier removals")
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		report := func(seconds int, late ...string) {
			for range seconds {
				ask(c, controlapi.Report, controlapi.NodeReport{
					Node: plan.Node{ID: "g", URL: "http://g", Tier: plan.Aggregator, Budget: 1 << 30}, Shards: []controlapi.ShardReport{{Late: late}},
				})
				time.Sleep(time.Second)
			}
		}
		report(3, "b")
		ask(c, admin.DrainMethod, admin.DrainRequest{Node: "b", Action: admin.Remove})
		report(60)
		c.stop(replicas...)
		raw.locked(func() { raw.follows = raw.started.UnixMilli() })
		raw.restoreFresh()
		start()
		raw.sign(rawclient.Whole, "a")
		report(60)
		require.NoError(c, raw.read(c.Context()))
		require.Empty(c, raw.reader.Losses())
	})
}

func TestAStoreThatWasStoppedCleanlyLeavesNoWarningOfADeadAgent(t *testing.T) {
	for _, origin := range []durable.Origin{{Folder: "first", Boot: "second"}, {Folder: "moved", Boot: "first"}} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
			raw.locked(func() { raw.origin, raw.follows = origin, raw.started.UnixMilli() })
			raw.restart(0)
			raw.sign(rawclient.Whole, "a")
			time.Sleep(time.Minute)
			require.Empty(c, c.state().Catalog().Losses)
		})
	}
}

// warnsAfterOff reports whether answers warn of a silent agent, after the machine of a store and its controllers seems to have been shut down.
func warnsAfterOff(t *testing.T, off time.Duration) (warns bool) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		c.stop(replicas...)
		time.Sleep(off)
		raw.locked(func() { raw.origin.Boot, raw.follows = "second", raw.started.UnixMilli() })
		raw.restart(0)
		raw.sign(rawclient.Whole, "a")
		start()
		time.Sleep(time.Minute)
		require.NoError(c, raw.read(c.Context()))
		warns = len(raw.reader.Losses()) > 0
	})
	return warns
}

func TestASnapshotOfAStoppedStoreIsWarnedOfWhileAnAgentIsAway(t *testing.T) {
	require.True(t, warnsAfterOff(t, 20*time.Minute))
	require.False(t, warnsAfterOff(t, 10*time.Minute), "a planned restart")
}

func TestASnapshotThatIsMinutesOldIsWarnedOfToo(t *testing.T) {
	xfail.Always(t, "a snapshot of a cleanly stopped store that is under 15 minutes old passes for a restart, until the agent whose writes it lacks is back")
	require.True(t, warnsAfterOff(t, 0))
}

// The agent cannot sign for its former member if it has moved as a copy, or was emptied since.
func TestReadsWaitForAFormerMemberOnlyIfItWrites(t *testing.T) {
	for _, isClone := range []bool{false, true} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
			raw.restart(20 * time.Second)
			raw.sign(rawclient.Whole, "a", "b~2")
			if time.Sleep(5 * time.Second); isClone {
				raw.locked(func() { raw.writers = map[string]plan.Position{"b": plan.Position(time.Now().UnixMilli())} })
			}
			time.Sleep(2 * unwatchedPatience)
			if isClone {
				require.ErrorContains(c, raw.read(c.Context()), "agents are sending them again")
			} else {
				require.NoError(c, raw.read(c.Context()))
				require.Len(c, raw.reader.Losses(), 1)
			}
		})
	}
}

func TestALossThatIsOpenOutlastsItsCatalog(t *testing.T) {
	for _, known := range []time.Duration{time.Second, 20 * time.Minute} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
			if raw.restart(20 * time.Second); known > overdueAfter { // Only the notice dates this one.
				raw.sign(rawclient.Whole, "a", "b")
				time.Sleep(known)
				_, err := controlapi.Ask(c.Context(), c.client, controlapi.Lost, plan.Position(time.Now().Add(-time.Minute).UnixMilli()))
				require.NoError(c, err)
				raw.locked(func() { clear(raw.receipts) })
			}
			time.Sleep(3 * time.Second)
			open, markers := c.state().Catalog().Losses[0], c.markers()
			c.stop(append([]string{"reader"}, replicas...)...)
			c.store, raw.options.AbandonCatalog = store.NewMemory("c0"), int64(markers[len(markers)-1].Position)
			start()
			losses := c.state().Catalog().Losses
			require.Len(c, losses, 1)
			require.Equal(c, plan.Open, losses[0].State)
			require.Equal(c, open.Arrived.From, losses[0].Arrived.From)
		})
	}
}

func TestACatalogThatBeginsOnABackupOfTheStoreWarnsIfItsAgentsWereEmptied(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
			markers := c.markers()
			c.stop(append([]string{"reader"}, replicas...)...)
			time.Sleep(time.Minute)
			raw.restoreFresh()
			raw.locked(func() {
				raw.origin.Born, raw.marked = time.Now().UnixMilli(), map[string]plan.Position{"a": plan.Position(time.Now().Add(-9 * time.Hour).UnixMilli())}
			})
			c.store, raw.options.AbandonCatalog = store.NewMemory("c0"), int64(markers[len(markers)-1].Position)
			start()
			ask(c, controlapi.Enrol, controlapi.EnrolRequest{Agent: "a", URL: "a", ClaimsFirst: true, Empty: emptied})
			raw.sign(rawclient.Whole, "a")
			time.Sleep(time.Minute)
			require.Equal(c, emptied, slices.ContainsFunc(c.state().Catalog().Losses, plan.Loss.Warns))
		})
	}
}

func TestOnlyANewAddressMovesTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		s := c.state()
		site := func(life string) string { return life[strings.Index(life, "-"):] }
		begins := func(url string) string {
			return site((&controller{node: &node.Node{ID: replicas[0], URL: url}}).newLife(s))
		}
		require.Equal(t, site(s.Mark().Lives[0].ID), begins(s.Replicas()[replicas[0]]))
		require.NotEqual(t, site(s.Mark().Lives[0].ID), begins("elsewhere"))
	})
}

func TestAReceiptOfAnEarlierReleaseProvesNothing(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		_, err := controlapi.Ask(c.Context(), c.client, controlapi.Enrol, controlapi.EnrolRequest{Agent: "old", URL: "old", Claim: []plan.Source{"host=old"}})
		require.NoError(c, err)
		raw.restart(20 * time.Second)
		raw.sign(rawclient.Whole, "a", "b", "old")
		time.Sleep(time.Minute)
		require.NoError(c, raw.read(c.Context()))
		require.Len(c, raw.reader.Losses(), 1)
	})
}

// A third agent has joined since the backup, and has written.
func TestACatalogThatGoesBackWithItsAggregatorsWarnsOfAnAgentThatItLacks(t *testing.T) {
	xfail.Always(t, "if the store, the catalog and the aggregators are all restored, nothing warns of an agent that joined since, until it is back")
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, start func()) {
		c.stop(replicas...)
		raw.restoreFresh()
		raw.sign(rawclient.Whole, "a", "b")
		start()
		time.Sleep(time.Minute)
		require.NotEmpty(c, raw.reader.Losses())
	})
}
