//go:build linux

package history

import (
	"slices"
	"syscall"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// hoursAhead sets clocks further ahead than any sample may be.
func hoursAhead(whose string, victims func(*world) rig.Nodes) fault {
	return fault{name: "set the clock of " + whose + " two hours ahead", altered: true, prepare: func(w *world) harm {
		nodes := victims(w)
		return harm{begin: func() { w.signal(nodes, rig.HoursAhead) }, mend: func() { w.signal(nodes, rig.HoursBack) }}
	}}
}

func (w *world) signal(nodes rig.Nodes, signal syscall.Signal) {
	for _, n := range nodes {
		w.Must(n.Signal(signal))
	}
}

func oneHoursAhead(role string) fault {
	return hoursAhead(role, func(w *world) rig.Nodes { return rig.Nodes{w.victim(role)} })
}

// sharedClock steps that of a machine which has all the controllers, and one node of each of some other roles.
func sharedClock(whose string, roles ...string) fault {
	return hoursAhead(whose, func(w *world) rig.Nodes {
		nodes := slices.Clone(w.all("controller"))
		for _, role := range roles {
			nodes = append(nodes, w.victim(role))
		}
		return nodes
	})
}
