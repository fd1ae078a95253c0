//go:build linux

package history

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// controllersFull fills the disks of controllers while new hosts write, and restarts them on those. They may end for lack of room,
// and are then started again, as by a supervisor. Once there is room, the catalog must be the one that they had.
func controllersFull(w *world, controllers ...*rig.Node) harm {
	before, agent := w.Status(w.Nodes).Active, w.one("agent")
	var disks []harm
	for _, n := range controllers {
		disks = append(disks, diskFull(w, n))
	}
	restart := func(nodes ...*rig.Node) {
		for _, n := range nodes {
			if err := w.Stop(syscall.SIGKILL, n); !errors.Is(err, rig.ErrEnded) {
				w.Must(err)
			}
			w.Must(w.Start(n))
		}
	}
	ended := func() rig.Nodes { return rig.Nodes(controllers).Where(func(n *rig.Node) bool { return !w.Running(n) }) }
	return harm{
		down: controllers, noController: len(controllers) > 1,
		begin: func() {
			for _, disk := range disks {
				disk.begin()
			}
		},
		during: func() {
			for second := range 12 {
				if second < 2 {
					w.Enlist(time.Now().Add(-time.Minute), agent).GoLive()
				} else if second == 4 {
					restart(controllers...)
				}
				time.Sleep(time.Second)
				restart(ended()...)
			}
		},
		mend: func() {
			for _, disk := range disks {
				disk.mend()
			}
			w.Await("the controllers are ready", func() (err error) {
				restart(ended()...)
				for _, n := range controllers {
					err = errors.Join(err, cluster.Ready(n.URL))
				}
				return err
			})
			status := w.Status(w.Nodes)
			require.GreaterOrEqual(w.T, status.Active, before, "the catalog was lost")
			require.True(w.T, slices.ContainsFunc(status.Generations, func(g admin.Generation) bool { return g.Number == status.Active && g.Queries > 0 }))
		},
	}
}
