package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestANodeThatHasSeenALostHistoryOpensALossOnce(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		w := newWorld(t)
		w.claim("a", 10, "host=s")
		w.do(func(c *Change) {
			c.Upgrade("first")
			c.SaveRing(0, Ring{Pulse: 700})
		})
		seen := w.Mark()
		w.do(func(c *Change) { c.BeginLife("second") })
		require.False(t, w.IsNews(seen), "a restart loses nothing")
		w.do(func(c *Change) { c.SaveRing(0, Ring{Pulse: 900}) })
		seen.Lives[0].Position++
		want := plan.Setback{Since: 700}
		if abandoned { // The store may be whole.
			w.do(func(c *Change) { c.Abandon(seen.Lives[0].Position) })
			want.Since = 0
		}
		w.do(func(c *Change) { c.Witness(seen, 1) })
		require.Equal(t, map[int]plan.Setback{0: want}, w.Catalog().Setbacks)
		w.do(func(c *Change) { c.ClearSetback(0, want) })
		require.False(t, w.IsNews(seen))
		require.False(t, w.Catalog().MayLackClaims())
	}
}

func TestANewCatalogChecksAStoreThatHasStartedSinceTheLastPulse(t *testing.T) {
	const pulse, now = 1_000_000, 1_060_000
	look := func(syncs bool, m rawclient.Machine) *plan.Loss {
		_, loss := Ring{Pulse: pulse}.Observe(Sighting{Now: now, Kept: pulse, Syncs: syncs, Adopted: true, Unwatched: true, Machines: []rawclient.Machine{m}}, nil)
		return loss
	}
	ranOn, started := rawclient.Machine{Started: 1, Uptime: time.Hour}, rawclient.Machine{Started: now - 1000, Uptime: time.Second}
	require.Nil(t, look(true, ranOn))
	require.Nil(t, look(false, ranOn))
	require.True(t, look(false, started).Setback)
	require.True(t, look(true, started).Lapses())
	started.Origin = durable.Origin{Folder: "copy", Born: now - 2000}
	require.False(t, look(true, started).Lapses())
}

func TestACatalogFromBeforeAnUpgradeHasLostAllThatCameSince(t *testing.T) {
	w := newWorld(t)
	w.claim("a", 10, "host=s")
	at := w.Position()
	w.do(func(c *Change) { c.Witness(lineage.Mark{Lives: []lineage.Life{{ID: "upgraded", Position: at + 1}}}, 1) })
	require.Equal(t, map[int]plan.Setback{0: {Since: int64(at)}}, w.Catalog().Setbacks)
}

func TestAFolderThatIsMovedAfterACleanStopHasLostNoDirectWrite(t *testing.T) {
	const pulse, now = 1_000_000, 1_060_000
	known := Ring{Pulse: pulse, Direct: pulse, Machines: map[string]Machine{"": {Started: 7, Seen: pulse, Origin: durable.Origin{Folder: "first"}}}}
	for follows, short := range map[int64]bool{7: false, 3: true, 0: true} {
		copied := rawclient.Machine{Started: now, Follows: follows, Origin: durable.Origin{Folder: "copy"}}
		_, loss := known.Observe(Sighting{Now: now, Kept: pulse, Syncs: true, Machines: []rawclient.Machine{copied}}, nil)
		require.Equal(t, short, loss.Short)
	}
}

func TestAReplacedStoreTakesDirectWritesThatNoPlanKnewOf(t *testing.T) {
	for _, direct := range []int64{0, 1} {
		w := newWorld(t)
		w.do(func(c *Change) {
			c.Bind(Binding{}, "first", "here", nil)
			c.SaveRing(0, Ring{Store: "first", Direct: direct})
		})
		w.do(func(c *Change) { c.Bind(c.Binding(), "second", "here", nil) })
		w.do(func(c *Change) { c.Rebind(1) })
		require.Equal(t, direct > 0, w.Catalog().Losses[0].Short)
	}
}

func TestARecalledAgentOnAnEmptiedDiskCannotMendALoss(t *testing.T) {
	for _, order := range []string{"enrol claim recall", "recall enrol", "keep recall"} {
		w, loss := newWorld(t), plan.Loss{Arrived: pane.Span{From: 1, To: 2}, State: plan.Open, Setback: true}
		w.do(func(c *Change) {
			c.Upgrade("first")
			c.Advance()
			c.SaveRing(0, Ring{})
			c.RecordLoss(loss)
		})
		lost := controlapi.RecallRequest{Members: map[string]int64{"a": 0}, Position: w.Position()}
		for step := range strings.FieldsSeq(order) {
			w.do(func(c *Change) {
				r := controlapi.EnrolRequest{Agent: "a", URL: "http://a", Empty: step == "enrol"}
				if step == "claim" {
					r.Claim = []plan.Source{"host=new"}
				}
				if step == "recall" {
					require.True(t, c.Recall(lost, 1))
				} else {
					c.Enrol(r)
				}
			})
		}
		require.Equal(t, order != "keep recall", w.RecalledUnsent(1), order)
	}
}

// It has yet to look at the store, and an emptied agent has been quicker than the lost cluster's nodes.
func TestANewCatalogThatTakesOverALostClusterLacksItsClaims(t *testing.T) {
	w := newWorld(t)
	w.do(func(c *Change) { c.Bind(Binding{}, "new", "here", nil) })
	w.claim("a", 10, "host=s")
	w.do(func(c *Change) { c.Bind(c.Binding(), "heir", "here", []string{"new"}, "lost") })
	w.do(func(c *Change) { c.ClearSetback(0, plan.Setback{}) }) // a look that was under way
	require.True(t, w.Catalog().MayLackClaims(), "an engine may make a round before the leader's next look")
	w.do(func(c *Change) { c.Rebind(1) })
	require.True(t, w.Catalog().MayLackClaims())
	require.False(t, w.Replaced(1))
}

func TestAnAgentThatAnAbandonedCatalogKnewOwesALaterLoss(t *testing.T) {
	w := newWorld(t)
	var recalled int64
	w.do(func(c *Change) {
		c.SaveRing(0, Ring{})
		recalled = c.now
		require.True(t, c.Recall(controlapi.RecallRequest{Members: map[string]int64{"away": 0, "back": 0}}, 1))
	})
	w.claim("back", 10, "host=s")
	w.do(func(c *Change) { c.SaveRing(0, Ring{}) })
	require.Equal(t, map[string]int64{"away": recalled}, w.head.Recalled)
	require.Contains(t, w.Debtors(plan.Loss{Arrived: pane.Span{To: recalled + 3600*second}}), "away")
	require.False(t, w.LapsedBy("away", recalled))
	require.True(t, w.LapsedBy("away", recalled+3600*second), "it has written nothing since")
}

func TestDirectWritesOfAnEarlierReleaseCountFromTheUpgrade(t *testing.T) {
	const pulse, now = 1_000_000, 1_001_000
	store := []rawclient.Machine{{Started: 7, Uptime: time.Hour}}
	ring, loss := Ring{Pulse: pulse}.Observe(Sighting{Now: now, Kept: pulse, Wrote: now, Syncs: true, Strays: true, Machines: store}, nil)
	require.Nil(t, loss)
	_, loss = ring.Observe(Sighting{Now: now + 1000, Kept: pulse / 2, Syncs: true, Machines: store}, nil)
	require.True(t, loss.Short)
}

func TestWhatIsFoundInANewStoreIsNoSignOfLostDirectWrites(t *testing.T) {
	w := newWorld(t)
	w.do(func(c *Change) {
		c.Enrol(controlapi.EnrolRequest{Agent: plan.DirectWriter, Claim: []plan.Source{"host=s"}})
	})
	found := int64(w.Position())
	require.False(t, w.HadDirectWrites(plan.Loss{Arrived: pane.Span{To: found - 1}, Noticed: found - 1}))
	require.True(t, w.HadDirectWrites(plan.Loss{Arrived: pane.Span{To: found + 1}, Noticed: found + 1}))
}

func TestALossIsDatedByTheClockThoughPulsesAreAhead(t *testing.T) {
	const setBack, hours = 1_000_000_000, 2 * 3600 * second
	ring := Ring{Pulse: plan.Position(setBack + hours)}
	for now := int64(setBack); now < setBack+60*second; now += second {
		ring, _ = ring.Observe(Sighting{Now: now, Kept: ring.Pulse, Wrote: ring.Pulse + 1, Syncs: true}, nil)
	}
	for kept, wrote := range map[int64]int64{setBack + hours + 30: setBack, setBack + hours - 20*second: setBack - 20*second, setBack - hours: setBack - hours} {
		_, loss := ring.Observe(Sighting{Now: setBack + 60*second, Kept: plan.Position(kept), Syncs: true}, nil)
		require.InDelta(t, wrote-500, loss.Arrived.From, 500)
	}
}

func TestANewCatalogWarnsOfTheHistoryThatAgentsNoLongerKeep(t *testing.T) {
	for witness, warns := range map[string]bool{"agent": true, "aggregator": true, "": false} {
		w := newWorld(t)
		w.do(func(c *Change) {
			c.Upgrade("first")
			c.SaveRing(0, Ring{})
			c.now += 2 * plan.AgentsKeep
			began := map[string]int64{witness: c.now - plan.AgentsKeep - 1}
			loss := plan.Loss{Arrived: pane.Span{To: c.now}, Noticed: c.now, State: plan.Open, Setback: true}
			c.RecordLoss(loss)
			c.Enrol(controlapi.EnrolRequest{Agent: "a", URL: "http://a", Began: began["agent"]})
			require.True(t, c.Recall(controlapi.RecallRequest{Began: began["aggregator"]}, 1))
			c.Settle(loss, 0, false)
		})
		require.Equal(t, warns, len(w.Catalog().Losses) > 0, witness)
	}
}

func TestAReplicaThatAnAgentCouldNotFillIsRemembered(t *testing.T) {
	w, loss := newWorld(t), plan.Loss{Machine: "a", State: plan.Covered}
	w.do(func(c *Change) {
		c.SaveRing(0, Ring{})
		c.RecordLoss(loss)
		c.Settle(loss, 0, true)
	})
	require.Equal(t, "a", w.Ring(0).Unfilled.Address)
}

func TestTheLostClaimsOfAgentsOfAnEarlierReleaseAreMadeAgain(t *testing.T) {
	w := newWorld(t)
	var held []controlapi.EnrolRequest
	for _, agent := range []string{"new", "old", "unknown"} {
		held = append(held, controlapi.EnrolRequest{Agent: agent, Member: agent, URL: "http://" + agent, Position: 5, ClaimsFirst: true, Claim: []plan.Source{plan.Source("host=" + agent)}})
	}
	w.enrol(controlapi.EnrolRequest{Agent: "new", URL: "http://new", ClaimsFirst: true})
	require.Empty(t, w.LostOfOutdated(held), "an upgraded fleet claims by itself")

	w.enrol(controlapi.EnrolRequest{Agent: "old", URL: "http://old"})
	lost := w.LostOfOutdated(held)
	require.Equal(t, held[1:], lost)
	for _, r := range lost {
		w.do(func(c *Change) { c.Reclaim(r, r.Claim) })
		require.Equal(t, r.Member+"/1", w.owner(r.Claim[0]))
		require.Equal(t, r.Position, w.enrolment(r.Claim[0]).Claims[0].Since)
	}
	require.Empty(t, w.LostOfOutdated(held))
}

func TestTheLostClaimsOfTheOnlyOldAgentAreMadeAgainThoughItJoinedSinceTheBackup(t *testing.T) {
	lost, restored := newWorld(t), newWorld(t)
	for _, w := range []*world{lost, restored} {
		w.enrol(controlapi.EnrolRequest{Agent: "new", URL: "http://new", ClaimsFirst: true, Claim: []plan.Source{"host=new"}})
	}
	lost.enrol(controlapi.EnrolRequest{Agent: "old", URL: "http://old", Claim: []plan.Source{"host=old"}})
	outdated := map[string]bool{}
	for shard := range lost.Catalog().Shards {
		for _, m := range lost.Roster(shard).Members {
			outdated[m.Name] = m.Outdated
		}
	}
	require.Equal(t, map[string]bool{"new": false, "old": true}, outdated)

	held := []controlapi.EnrolRequest{{Agent: "old", Member: "old", URL: "http://old", Position: 5, Claim: []plan.Source{"host=old"}}}
	require.Equal(t, held, restored.LostOfOutdated(held))
}

func TestAnOwnerGoesOnAfterAMereCopyOrReplacementOfTheStore(t *testing.T) {
	xfail.Always(t, "a moved or replaced store looks like a restore of store and catalog, so writes wait until the loss is settled")
	lost := pane.Span{From: 1000, To: 2000}
	for name, c := range map[string]struct {
		edit func(*Change)
		owns bool
	}{
		"a copy of the store": {func(c *Change) { c.SetBack(0, 1) }, true},
		"a replaced store": {func(c *Change) {
			c.RecordLoss(plan.Loss{Arrived: pane.Span{To: 2000}, State: plan.Open, Setback: true})
		}, true},
		"a witness of lost history": {func(c *Change) { c.SetBack(1000, 1) }, false},
		"a real loss":               {func(c *Change) { c.RecordLoss(plan.Loss{Arrived: lost, State: plan.Open, Setback: true}) }, false},
	} {
		w := newWorld(t)
		w.enrol(controlapi.EnrolRequest{Agent: "a", URL: "http://a", Claim: []plan.Source{"host=a"}})
		w.do(c.edit)
		require.Equal(t, c.owns, w.Owns(controlapi.OwnsRequest{Member: "a", Epochs: []controlapi.Epoch{{Source: "host=a", Number: 1}}}), name)
	}
}
