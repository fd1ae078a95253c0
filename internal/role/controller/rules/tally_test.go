package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func newTallied() *three {
	r := newThree()
	for i, m := range r.machines {
		r.machines[i].Tally = &rawclient.Tally{Name: "replica-" + m.Address, Failed: map[string]int64{"replica-b": 7}}
	}
	r.run(60)
	return r
}

func (r *three) fail(from int, to string) {
	next := *r.machines[from].Tally
	next.Failed = map[string]int64{"replica-b": 7, to: next.Failed[to] + 1}
	r.machines[from].Tally = &next
}

func TestAReplicaThatMissedAWriteWithoutASilenceIsFilled(t *testing.T) {
	for name, miss := range map[string]func(*three){
		"failed": func(r *three) { r.fail(0, "replica-c"); r.run(1) },
		"shunned": func(r *three) {
			r.machines[0].Tally.Shunned = []string{"replica-c"}
			r.run(1)
			r.machines[0].Tally.Shunned = nil
		},
	} {
		r := newTallied()
		require.Empty(t, r.losses, "failures from before the first tally tell nothing")
		began := r.now
		for range 10 {
			miss(r)
			r.run(9)
		}
		require.Empty(t, r.losses, "%s: what is sent now could miss it too", name)
		r.run(600)
		require.Len(t, r.losses, 1, name)
		require.Equal(t, plan.Covered, r.losses[0].State)
		require.True(t, r.losses[0].Arrived.Has(began-pushLife) && r.losses[0].Arrived.Has(began+100*second))
	}
}

func TestAReplicaThatMissedAWriteCoversForNoOther(t *testing.T) {
	restart := func(r *three) { r.machines[1].Started, r.machines[1].Tally = r.now, nil; r.run(1) }
	miss := func(r *three) { r.fail(0, "replica-c"); r.run(1) }
	for _, order := range [][]func(*three){{miss, restart}, {restart, miss}} {
		r := newTallied()
		missed := r.now
		order[0](r)
		order[1](r)
		last := r.losses[len(r.losses)-1]
		require.Equal(t, plan.Open, last.State)
		require.True(t, last.Arrived.Has(missed))
	}
}

func TestFailedWritesToARestartingReplicaRefuseNoRead(t *testing.T) {
	r := newTallied()
	r.machines[1].Silent = true
	for i := range 30 {
		if r.fail(0, "replica-b"); i == 15 {
			r.machines[1] = rawclient.Machine{Address: "b", Started: r.now}
		}
		r.run(1)
	}
	r.run(60)
	require.Len(t, r.losses, 2)
	for _, loss := range r.losses {
		require.Equal(t, plan.Covered, loss.State)
	}
}
