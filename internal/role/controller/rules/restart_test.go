package rules

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// kill has a replica come back with its logs as it left them, but for what change does to its announcement.
func (r *three) kill(i int, change func(*rawclient.Machine)) {
	m, died := &r.machines[i], r.now
	m.Silent = true
	r.run(25)
	*m = rawclient.Machine{Address: m.Address, Started: r.now, Unready: true, IntactSince: 1, Logged: died}
	change(m)
	r.run(6)
	m.Unready, m.IntactSince, m.Logged = false, 0, 0
	r.run(1)
}

func (r *three) refused() bool {
	return slices.ContainsFunc(r.losses, func(l plan.Loss) bool { return l.State == plan.Open })
}

func (r *three) flush() {
	for from, to := range []string{"replica-b", "replica-c", "replica-a"} {
		r.fail(from, to)
	}
	r.run(1)
}

func TestAKilledReplicaNeedsNoCover(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*rawclient.Machine)
		refused bool
	}{
		"it has its logs":                {change: func(*rawclient.Machine) {}},
		"and has never had a block":      {change: func(m *rawclient.Machine) { m.Empty = true }},
		"its machine has restarted":      {change: func(m *rawclient.Machine) { m.IntactSince = 0 }, refused: true},
		"it did so at an unseen start":   {change: func(m *rawclient.Machine) { m.IntactSince = m.Started - 10*second }, refused: true},
		"its log ends before it was met": {change: func(m *rawclient.Machine) { m.Logged -= 30 * second }, refused: true},
	} {
		r := newThree()
		for i, m := range r.machines {
			r.machines[i].Tally = &rawclient.Tally{Name: "replica-" + m.Address}
			r.machines[i].Empty = name == "and has never had a block"
		}
		r.run(60)
		r.flush()
		r.kill(0, c.change)
		r.run(60)
		require.Equal(t, c.refused, r.refused(), name)
		require.NotEmpty(t, r.losses, "%s: it is filled", name)
	}
}

func TestAMissThatIsLearntAfterAKillRefusesNoRead(t *testing.T) {
	r := newTallied()
	r.kill(1, func(*rawclient.Machine) {})
	r.fail(0, "replica-c")
	r.run(60)
	require.False(t, r.refused())
}

func TestKilledReplicasAreTakenAtTheirWordOnlyOneAtATime(t *testing.T) {
	r := newTallied()
	for i := range 3 {
		r.kill(i, func(*rawclient.Machine) {})
	}
	require.False(t, r.refused())

	r = newTallied()
	r.machines[1].Silent = true
	r.kill(0, func(*rawclient.Machine) {})
	require.True(t, r.refused())
}

func TestAReplicaBehindABalancerTellsOfItsLoss(t *testing.T) {
	r := &three{now: 100 * int64(hour)}
	first := map[string]pane.Span{"a": {To: r.now - 60*second}, "b": {To: r.now - 60*second}}
	r.machines = []rawclient.Machine{{Address: "balancer", Started: 1, Lost: first}}
	r.run(600)
	require.Empty(t, r.losses, "the ring was new")

	logged := r.now - 90*second
	for i, lost := range []pane.Span{{From: logged, To: r.now}, {To: r.now + second}} {
		for range 3 { // Gossip reaches the replicas one by one.
			r.machines[0].Lost = map[string]pane.Span{"a": first["a"], "b": lost}
			r.run(1)
			r.machines[0].Lost = first
			r.run(1)
		}
		require.Len(t, r.losses, i+1)
		require.Equal(t, plan.Open, r.losses[i].State)
		require.True(t, r.losses[i].Arrived.Has(logged))
		require.Equal(t, lost.From == 0, r.losses[i].Arrived.Has(r.now-5*int64(hour)))
	}
}
