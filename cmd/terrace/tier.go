package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
	"github.com/pellucid-freight/terrace/internal/protocol/whole"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// tierRole runs an agent, an aggregator or an engine until ctx ends.
type tierRole func(context.Context, *node.Node, *lineage.Tracker, *rawclient.Remote) error

// errStartAgain ends a run of a node whose catalog has gone back, once it has forsaken what it derived from the lost part.
var errStartAgain = errors.New("starting again under the catalog as it is now")

// run runs a node of one of the tiers. forsake takes from its folder all that depends on the catalog.
func (f tierFlags) run(ctx context.Context, role wire.Role, forsake func(dir string) error, run tierRole) error {
	for _, address := range f.Controllers {
		if err := checkURL("each of --controllers", address); err != nil {
			return err
		}
	}
	for {
		if err := f.runOnce(ctx, role, forsake, run); !errors.Is(err, errStartAgain) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

func (f tierFlags) runOnce(ctx context.Context, role wire.Role, forsake func(dir string) error, run tierRole) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var again bool
	err := node.Run(ctx, role, f.Node, func(ctx context.Context, n *node.Node) error {
		store, err := dialRaw(n, f.Raw)
		if err != nil {
			return err
		}
		file := statefile.File[lineage.Record](filepath.Join(n.Dir, "lineage"))
		record, err := lineage.Load(file, statefile.File[string](filepath.Join(n.Dir, "raw-store")), func() error { return forsake(n.Dir) })
		if err != nil {
			return err
		}
		tracker := lineage.NewTracker(record, file, n.Transport, f.Controllers, n.Log)
		n.Transport, n.Peers = tracker.Transport(n.Transport), tracker.Server(n.Peers)
		store.Bind(tracker.Identity)
		store.Follow(whole.LeaderOf(tracker.Controller))
		tracking, stopTracking := context.WithCancel(ctx)
		if role == wire.Agent { // it learns the identity as it starts, by reading the store
			store.Consult(tracker.Vouch)
		} else {
			go tracker.Learn(tracking)
		}
		lost := make(chan *lineage.Record)
		go func() {
			next := tracker.Run(tracking)
			if next != nil {
				stop()
			}
			lost <- next
		}()
		err = run(ctx, n, tracker, store)
		stopTracking()
		next := <-lost
		if next == nil {
			return err
		}
		// Until the new record is saved, the old one has the next run find out the same again.
		if err = forsake(n.Dir); err == nil {
			err = file.Save(*next)
		}
		if again = err == nil; !again {
			return fmt.Errorf("dropping what was derived from a lost history of the catalog: %w", err)
		}
		return nil
	})
	if err == nil && again {
		return errStartAgain
	}
	return err
}
