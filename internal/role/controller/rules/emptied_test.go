package rules

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAnEmptiedReplicaGetsAllThatGatewaysMayNotShow(t *testing.T) {
	text, err := os.ReadFile("../../../../deploy/cortex/cortex.yaml")
	require.NoError(t, err)
	var shipped struct {
		Distributor struct {
			Timeout time.Duration `yaml:"remote_timeout"`
		}
		Storage struct {
			Gateway struct {
				Delay time.Duration `yaml:"consistency_delay"`
				Sync  time.Duration `yaml:"sync_interval"`
			} `yaml:"bucket_store"`
		} `yaml:"blocks_storage"`
	}
	require.NoError(t, yaml.Unmarshal([]byte(os.Expand(string(text), func(string) string { return "x" })), &shipped))
	require.Equal(t, rawclient.PushLife, shipped.Distributor.Timeout)
	const head = 3 * time.Hour
	r := newThree()
	r.machines[0].Started, r.machines[0].Empty = r.now, true
	r.run(1)
	require.True(t, r.losses[0].Arrived.Has(r.now-(head+shipped.Storage.Gateway.Delay+3*shipped.Storage.Gateway.Sync).Milliseconds()))
}

func TestASecondEmptiedDiskIsNotCoveredByTheFirst(t *testing.T) {
	for name, c := range map[string]struct {
		apart         int64
		mended, young bool
		want          plan.LossState
	}{
		"which is still being filled":           {apart: 4 * 60, young: true, want: plan.Open},
		"which lacks what agents did not write": {apart: 3600, mended: true, want: plan.Open},
		"unless the bucket has that by now":     {apart: 7 * 3600, mended: true, want: plan.Covered},
		"or the ring has never had a block":     {apart: 3600, mended: true, young: true, want: plan.Covered},
	} {
		r := &three{now: 100 * int64(hour)}
		for _, address := range []string{"a", "b", "c"} {
			r.machines = append(r.machines, rawclient.Machine{Address: address, Started: 1, Empty: c.young})
		}
		r.run(1)
		for i := range 2 {
			r.machines[i].Started, r.machines[i].Unready, r.machines[i].Empty = r.now, true, false
			r.run(5)
			r.machines[i].Unready, r.machines[i].Empty = false, true
			if r.run(1); i == 1 {
				break
			}
			require.Equal(t, plan.Covered, r.losses[len(r.losses)-1].State, name)
			if r.run(int(c.apart)); c.mended {
				r.losses = nil
			}
		}
		last := r.losses[len(r.losses)-1]
		require.Equal(t, c.want, last.State, name)
		require.True(t, last.Arrived.Has(r.now-5*int64(hour)), name)
	}
}

func TestAMachineAtANewAddressIsFilled(t *testing.T) {
	r := newThree()
	r.run(3600)
	for i, want := range []plan.LossState{plan.Covered, plan.Open} {
		r.losses, r.machines[i] = nil, rawclient.Machine{Address: fmt.Sprint("new", i), Started: r.now, Uptime: 10 * time.Minute}
		r.run(150)
		require.Len(t, r.losses, 1)
		require.Equal(t, want, r.losses[0].State)
		require.True(t, r.losses[0].Arrived.Has(r.now-5*int64(hour)))
	}

	r.losses, r.machines = nil, append(r.machines, rawclient.Machine{Address: "old", Started: 1, Uptime: 2 * time.Hour})
	r.run(10)
	require.Empty(t, r.losses, "it was there before the ring was watched")
	r.machines = r.machines[1:]
	r.run(10)
	require.Len(t, r.losses, 1, "the series of one that has left move to the others")
	require.True(t, r.losses[0].Arrived.Has(r.now-5*int64(hour)))
}

func TestAReplicaThatSomeAgentsDidNotFillCoversForNoEmptiedOne(t *testing.T) {
	for silent, want := range []plan.LossState{plan.Covered, plan.Open} {
		r, w := newThree(), newWorld(t)
		w.now = r.now
		fill := plan.Loss{Machine: "b", State: plan.Covered, Noticed: r.now}
		w.do(func(c *Change) {
			c.SaveRing(0, r.Ring)
			c.RecordLoss(fill)
			c.Settle(fill, silent, false)
			c.SaveRing(0, r.Ring)
		})
		r.run(3600)
		// The launcher says that the disk is empty before the replica can answer any read.
		r.machines[0] = rawclient.Machine{Address: "a", Started: r.now, Unready: true, Empty: true}
		_, loss := r.Observe(Sighting{Now: r.now + second, Kept: r.Pulse, Machines: r.machines, Unfilled: w.Ring(0).Unfilled}, nil)
		require.Equal(t, want, loss.State)
	}
}

func TestAReplicaOnAnOldDiskGetsAllThatCameSince(t *testing.T) {
	for _, age := range []int64{30 * second, 2 * int64(hour)} {
		r := newThree()
		r.machines[0] = rawclient.Machine{Address: "a", Started: r.now, Unready: true, Logged: r.now - age}
		r.run(5)
		r.machines[0].Unready, r.machines[0].Logged = false, 0
		r.run(5)
		filled := r.losses[len(r.losses)-1]
		require.Equal(t, plan.Covered, filled.State)
		require.InDelta(t, age, r.now-filled.Arrived.From, float64(150*second))
	}
}

func TestTwoEmptiedReplicasGetEverythingIfTheCompactorStalls(t *testing.T) {
	for name, c := range map[string]struct {
		emptied    []int
		stallAfter int64
		resent     bool
	}{
		"two":              {[]int{0, 1}, 3600, true},
		"one":              {[]int{0}, 3600, false},
		"one twice":        {[]int{0, 0}, 3600, false},
		"two, and days go": {[]int{0, 1}, 54 * 3600, false},
	} {
		r := newTallied()
		compacted := r.now
		// live has ten minutes pass between two looks.
		live := func(seconds int64, compacting bool) {
			for end := r.now + seconds*second; r.now < end; r.now += 600 * second {
				if compacting {
					compacted = r.now
				}
				for i, m := range r.machines {
					r.machines[i].Uptime = time.Duration(r.now-m.Started) * time.Millisecond
					r.machines[i].Tally = &rawclient.Tally{Name: "replica-" + m.Address, Compacted: compacted}
				}
				r.run(1)
			}
		}
		for _, i := range c.emptied {
			live(7*3600, true)
			r.machines[i] = rawclient.Machine{Address: r.machines[i].Address, Started: r.now, Empty: true}
			r.run(1)
			r.machines[i].Empty, r.losses = false, nil
		}
		live(c.stallAfter, true)
		r.losses = nil
		if live(80*60, false); !c.resent {
			require.Empty(t, r.losses, name)
			continue
		}
		live(5*3600, false)
		require.Len(t, r.losses, 1)
		require.Equal(t, plan.Open, r.losses[0].State)
		require.Less(t, r.losses[0].Noticed, compacted+90*60*second)
		require.True(t, r.losses[0].Arrived.Has(r.losses[0].Noticed-45*int64(hour)))
		w := newWorld(t)
		w.do(func(c *Change) { c.SaveRing(0, r.Ring) })
		requireWarned(t, w, r.losses[0].Arrived.From-second, compacted-58*int64(hour))
	}
}

func requireWarned(t *testing.T, w *world, times ...int64) {
	t.Helper()
	losses := w.Catalog().Losses
	require.Len(t, losses, 1)
	for _, at := range times {
		require.True(t, losses[0].Warns() && losses[0].Samples().Has(at))
	}
}

// An ingester drops a sample 60 hours after its time, and one that came 55 hours late may by then lie in a block that was never merged.
func TestAnswersWarnOfOldSamplesIfTheCompactorStallsForHours(t *testing.T) {
	r, w := newTallied(), newWorld(t)
	compacted := r.now
	live := func(hours int64, compacting bool) {
		for end := r.now + hours*int64(hour); r.now < end; r.now += 600 * second {
			if compacting {
				compacted = r.now
			}
			for i, m := range r.machines {
				r.machines[i].Uptime = time.Duration(r.now-m.Started) * time.Millisecond
				r.machines[i].Tally = &rawclient.Tally{Name: "replica-" + m.Address, Compacted: r.now}
			}
			r.machines[0].Tally.Compacted = max(compacted, r.machines[0].Started)
			r.run(1)
			w.now = r.now
			w.do(func(c *Change) { c.SaveRing(0, r.Ring) })
		}
	}
	for range 3 {
		live(3, false)
		live(1, true)
	}
	require.Empty(t, w.Catalog().Losses)

	live(2, false)
	r.machines[0].Started = r.now
	for range 3 {
		live(3, false)
		requireWarned(t, w, compacted-56*int64(hour), r.now-58*int64(hour))
		live(10, false)
	}
	require.False(t, w.Catalog().Losses[0].Samples().Has(r.now-45*int64(hour)), "ingesters have those")
}

func TestACompactorThatKeepsRestartingIsSeenToStall(t *testing.T) {
	for name, c := range map[string]struct {
		// up and down are the minutes of each run and between two. A run gets through its work after so many, or never.
		up, down, works int64
		warned          bool
	}{
		"it never gets through":       {30, 0, 99, true},
		"it dies at once":             {3, 2, 99, true},
		"it gets through in each run": {30, 0, 2, false},
		"it is away for hours":        {30, 180, 2, false},
	} {
		r, w := newTallied(), newWorld(t)
		began := r.now
		for minute := range int64(12 * 60) {
			r.now = began + minute*60*second
			for i, m := range r.machines {
				r.machines[i].Uptime = time.Duration(r.now-m.Started) * time.Millisecond
				r.machines[i].Tally = &rawclient.Tally{Name: "replica-" + m.Address, Compacted: r.now}
			}
			m, age := &r.machines[0], minute%(c.up+c.down)
			if m.Started, m.Uptime = r.now-age*60*second, time.Duration(age)*time.Minute; age >= c.up {
				*m = rawclient.Machine{Address: m.Address, Silent: true}
			} else if m.Silent = false; age < c.works {
				m.Tally.Compacted = m.Started
			}
			r.run(1)
			w.now = r.now
			w.do(func(c *Change) { c.SaveRing(0, r.Ring) })
			if !c.warned {
				require.Zero(t, r.Stalled, name)
			} else if minute == 5*60 {
				requireWarned(t, w, began-55*int64(hour))
			}
		}
	}
}

func TestAnAgentThatIsAwayAsAReplicaLosesItsDiskIsWarnedOf(t *testing.T) {
	xfail.Always(t, "if only the replica that lost its disk knew that another had missed a write, reads can lack it until its agent is back")
	r, w := newTallied(), newWorld(t)
	r.machines[0] = rawclient.Machine{Address: "a", Started: r.now, Empty: true}
	r.run(1)
	w.now = r.now
	w.do(func(c *Change) {
		c.RecordLoss(r.losses[0])
		c.Settle(r.losses[0], 1, false)
	})
	requireWarned(t, w, r.now-5*second)
}
