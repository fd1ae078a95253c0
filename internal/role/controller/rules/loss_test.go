package rules_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestWhatCountsAsALoss(t *testing.T) {
	const seen, now, longAgo = 100_000_000, 100_060_000, 1000
	same := func(address string) rawclient.Machine {
		return rawclient.Machine{Address: address, Started: longAgo, Uptime: 24 * time.Hour}
	}
	restarted := func(address string) rawclient.Machine {
		return rawclient.Machine{Address: address, Started: now - 5000, Uptime: 5 * time.Second}
	}
	silent := func(address string) rawclient.Machine { return rawclient.Machine{Address: address, Silent: true} }
	type machines = []rawclient.Machine
	for name, c := range map[string]struct {
		machines  machines
		pulseLost bool
		earlier   []plan.Loss
		want      plan.LossState
	}{
		"nothing has changed":                      {machines: machines{same("a"), same("b"), same("c")}},
		"the ring is out of reach":                 {machines: machines{silent("a"), silent("b"), silent("c")}},
		"a balancer shows another, older process":  {machines: machines{{Address: "a", Started: 2000, Uptime: 24 * time.Hour}}},
		"the store does not say when it started":   {machines: machines{{Address: "a"}}},
		"one replica has restarted":                {machines: machines{restarted("a"), same("b"), same("c")}, want: plan.Covered},
		"the same replica again":                   {machines: machines{restarted("a"), same("b"), same("c")}, earlier: []plan.Loss{{Machine: "a", Noticed: seen}}, want: plan.Covered},
		"a second, long after the first":           {machines: machines{restarted("a"), same("b"), same("c")}, earlier: []plan.Loss{{Machine: "b", Noticed: seen - 180_000}}, want: plan.Covered},
		"a second, soon after one of another ring": {machines: machines{restarted("a"), same("b"), same("c")}, earlier: []plan.Loss{{Ring: 1, Noticed: seen}}, want: plan.Covered},
		"a second, soon after the first":           {machines: machines{restarted("a"), same("b"), same("c")}, earlier: []plan.Loss{{Machine: "b", Noticed: seen}}, want: plan.Open},
		"one, while another is down":               {machines: machines{restarted("a"), silent("b"), same("c")}, want: plan.Open},
		"two, though the pulse survived":           {machines: machines{restarted("a"), restarted("b"), same("c")}, want: plan.Open},
		"one behind a balancer":                    {machines: machines{restarted("a")}, want: plan.Open},
		"a pulse is gone":                          {pulseLost: true, want: plan.Open},
	} {
		t.Run(name, func(t *testing.T) {
			known := rules.Machine{Started: longAgo, Seen: seen}
			ring := rules.Ring{Pulse: seen + 1, Machines: map[string]rules.Machine{"a": known, "b": known, "c": known}}
			s := rules.Sighting{Now: now, Wrote: now, Kept: ring.Pulse, Machines: c.machines, SyncDelay: 2 * time.Minute}
			if c.pulseLost {
				s.Kept = seen
			}
			ring, loss := ring.Observe(s, c.earlier)
			if c.want == "" {
				require.Nil(t, loss)
				return
			}
			require.Equal(t, c.want, loss.State)
			require.Equal(t, pane.Span{From: seen - 120_000, To: now + 1000}, loss.Arrived)
			s.Kept = ring.Pulse
			_, loss = ring.Observe(s, nil)
			require.Nil(t, loss, "it is found once")
		})
	}
}

func TestAReplicaThatWasDownForADayCostsMinutesOfResending(t *testing.T) {
	const hour = 3_600_000
	machines := []rawclient.Machine{{Address: "a", Started: 1}, {Address: "b", Started: 1}, {Address: "c", Started: 1}}
	ring, _ := rules.Ring{}.Observe(rules.Sighting{Now: hour, Machines: machines}, nil)
	machines[0] = rawclient.Machine{Address: "a", Silent: true}
	ring, _ = ring.Observe(rules.Sighting{Now: hour + 1000, Machines: machines}, nil)
	machines[0] = rawclient.Machine{Address: "a", Started: 25 * hour}
	_, loss := ring.Observe(rules.Sighting{Now: 25 * hour, Machines: machines}, nil)
	require.Equal(t, pane.Span{From: hour, To: hour + 602_000}, loss.Arrived)
}
