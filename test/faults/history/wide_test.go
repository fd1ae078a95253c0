//go:build linux

package history

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// wideGraph has over 100,000 points in the history of 16 hosts, so a holder sends it while it renders it.
const wideGraph = `sum by (host, service, route, le) (rate(http_request_duration_seconds_bucket[2m]))`

// roundedGraph is wideGraph with another name for le, since buckets are never rounded.
const roundedGraph = `label_replace(label_replace(` + wideGraph + `, "bound", "$1", "le", "(.*)"), "le", "", "", "")`

// holderLostInMidAnswer has an engine fall silent in the middle of the wide graphs that it sends to others, and then die.
// It answers pings until then. The other engines have no excuse to fail or refuse.
func holderLostInMidAnswer(w *world) harm {
	if !slices.Contains(w.Planned, wideGraph) {
		w.Planned = append(w.Planned, wideGraph)
		for _, agent := range w.all("agent")[:6] {
			w.Join(agent)
		}
	}
	w.Install(w.Nodes)
	w.Settle()
	engines := w.all("engine")
	ask := func(askers rig.Nodes) {
		var asking sync.WaitGroup
		for _, asker := range askers {
			for _, graph := range []string{wideGraph, roundedGraph} {
				// With a new factor, the asker has no part of the answer yet.
				r := load.Range(fmt.Sprintf("%s * %g", graph, 1+w.Random.Float64()), time.Now(), trial.History-5*time.Minute, 15*time.Second)
				r.Panel = "wide graph"
				asking.Go(func() { w.Send(asker, r) })
			}
		}
		asking.Wait()
	}
	// stall reports whether some engine asked that one, and so got only the start of a reply.
	stall := func(n *rig.Node) bool {
		w.Must(w.Network.Stall(rig.Nodes{n}, engines.Without(n), 70<<10))
		ask(engines.Without(n))
		return w.Network.Bites() == nil
	}
	holder := slices.IndexFunc(engines, func(n *rig.Node) bool {
		defer func() { w.Must(w.Network.Heal()) }()
		return stall(n)
	})
	require.GreaterOrEqual(w.T, holder, 0, "no engine sent a wide graph to another")
	victim := engines[holder]
	w.Rounds = true
	return harm{
		down: rig.Nodes{victim},
		begin: func() {
			stall(victim)
			w.Must(w.Stop(syscall.SIGKILL, victim))
			w.Must(w.Network.Heal())
		},
		during: func() { ask(engines.Without(victim)) },
		mend:   func() { w.Boot(victim) },
	}
}
