package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// three is a ring of three that takes writes, and the losses that it has had.
type three struct {
	Ring
	now      int64
	machines []rawclient.Machine
	losses   []plan.Loss
}

func newThree() *three {
	r := &three{now: 100 * int64(hour), machines: []rawclient.Machine{{Address: "a", Started: 1}, {Address: "b", Started: 1}, {Address: "c", Started: 1}}}
	r.run(1)
	return r
}

func (r *three) run(seconds int) {
	for range seconds {
		r.now += second
		var loss *plan.Loss
		r.Ring, loss = r.Observe(Sighting{Now: r.now, Wrote: plan.Position(r.now), Kept: r.Pulse, Machines: r.machines, SyncDelay: rawclient.SyncDelay}, r.losses)
		if loss != nil {
			r.losses = append(r.losses, *loss)
		}
	}
}

func TestAReplicaThatMissedWritesIsFilled(t *testing.T) {
	r := newThree()
	froze := r.now
	r.machines[2].Silent = true
	r.run(80)
	r.machines[2].Silent = false
	r.run(10)
	require.Len(t, r.losses, 1)
	require.Equal(t, plan.Covered, r.losses[0].State)
	require.True(t, r.losses[0].Arrived.Has(froze) && r.losses[0].Arrived.Has(froze+80*second))

	r.machines[0].Started = r.now
	r.run(1)
	require.Equal(t, plan.Open, r.losses[1].State, "until then it covers for no other")
}

func TestAReplicaIsFilledOnceItIsReady(t *testing.T) {
	for _, empty := range []bool{false, true} {
		r := newThree()
		died := r.now
		r.machines[0].Started, r.machines[0].Unready = r.now, true
		r.run(600)
		r.machines[0].Unready, r.machines[0].Empty = false, empty
		r.run(10)
		require.Len(t, r.losses, 2)
		last := r.losses[1]
		require.Equal(t, plan.Covered, last.State)
		require.True(t, last.Arrived.Has(died) && last.Arrived.Has(died+600*second))
		require.Equal(t, empty, last.Arrived.Has(died-3*int64(hour)))
	}
}

func TestARestartCostsAllSinceALogFailed(t *testing.T) {
	r := newThree()
	failed := r.now
	r.machines[0].Damaged = true
	r.run(1800)
	r.machines[0] = rawclient.Machine{Address: "a", Started: r.now}
	r.run(1)
	require.True(t, r.losses[0].Arrived.Has(failed))
}

func TestAStoreThatReplacesAnotherLacksEverythingInEachRing(t *testing.T) {
	for _, rings := range []int{1, 3} {
		w := newWorld(t)
		w.do(func(c *Change) {
			c.head.Upgraded, c.head.Binding.ID = true, "new"
			c.SaveRing(0, Ring{Pulse: 1, Store: "old"})
			c.SaveRing(1, Ring{Pulse: 1, Store: "old"})
			c.RecordLoss(plan.Loss{Ring: 1, State: plan.Overdue})
		})
		for range 2 {
			w.do(func(c *Change) { c.Rebind(rings) })
			require.Len(t, w.Catalog().Losses, rings)
		}
		for ring, loss := range w.Catalog().Losses {
			require.Equal(t, plan.Loss{Ring: ring, Arrived: pane.Span{To: 2000}, Noticed: 1000, State: plan.Open}, loss)
		}
	}
}

func TestAWarningOutlastsItsDebtorsAndTheLimitOnWarnings(t *testing.T) {
	w := newWorld(t)
	for i := range int64(maxWarnings + 1) {
		loss := plan.Loss{Arrived: pane.Span{From: i, To: i + 1}, Noticed: w.now, State: plan.Open}
		w.do(func(c *Change) {
			c.RecordLoss(loss)
			c.Settle(loss, 1, false)
		})
	}
	require.Len(t, w.Catalog().Losses, maxWarnings)
	require.Equal(t, pane.Span{From: 0, To: 2}, w.Catalog().Losses[0].Arrived)

	w.now += plan.AgentsKeep
	w.do(func(c *Change) { c.Settle(w.Catalog().Losses[1], 1, false) })
	require.Equal(t, plan.Lasting, w.Catalog().Losses[1].State)
}

func TestAnAgentThatComesBackTooLateEndsNoWarning(t *testing.T) {
	w := newWorld(t)
	w.claim("a", 10, "host=s")
	w.now += 24 * int64(hour)
	loss := plan.Loss{Arrived: pane.Span{From: 2000, To: w.now}, Noticed: w.now, State: plan.Overdue, Silent: 1}
	w.do(func(c *Change) { c.RecordLoss(loss) })
	w.now += 40 * int64(hour)
	w.do(func(c *Change) { c.Settle(loss, 0, false) })
	require.Equal(t, plan.Lasting, w.Catalog().Losses[0].State)
}

func TestARestoreLastsIfItMayHaveTakenDirectWrites(t *testing.T) {
	const wrote = 1_000_000
	for backup, short := range map[int64]bool{wrote - 1000: true, wrote + 10*directPause: false} {
		look := func(r Ring, now int64, kept plan.Position, m rawclient.Machine) (Ring, *plan.Loss) {
			return r.Observe(Sighting{Now: now, Wrote: plan.Position(now), Kept: kept, Syncs: true, Machines: []rawclient.Machine{m}}, nil)
		}
		r, _ := look(Ring{}, wrote, 0, rawclient.Machine{Started: 1, Direct: 2})
		r, _ = look(r, 2*wrote, r.Pulse, rawclient.Machine{Started: 1, Direct: 2})
		_, loss := look(r, 2*wrote+1000, plan.Position(backup), rawclient.Machine{Started: 2})
		require.Equal(t, short, loss.Short)
	}
}
