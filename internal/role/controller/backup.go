package controller

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
	"github.com/pellucid-freight/terrace/internal/storage/backup"
)

var errCopied = errors.New("the records are copied")

// backUp returns the records of one revision, which has every commit from before the call.
func (c *controller) backUp(ctx context.Context, _ wire.Empty) (json.RawMessage, error) {
	if err := c.sync(ctx); err != nil {
		return nil, err
	}
	records := backup.Records{}
	err := c.store.Follow(ctx, func(u store.Update) error {
		for _, w := range u.Writes {
			records[w.Key] = w.Value
		}
		return errCopied
	})
	if !errors.Is(err, errCopied) {
		return nil, wire.Errorf(wire.Unavailable, "cannot read the catalog: %v", err)
	}
	return json.Marshal(records)
}

// restore commits the catalog that terrace restore left in this replica's folder, unless the replicas have one.
func (c *controller) restore(ctx context.Context) error {
	if c.node.Dir == "" { // a simulated replica
		return nil
	}
	path := filepath.Join(c.node.Dir, backup.SeedFile)
	seed, err := backup.ReadSeed(path)
	if err != nil {
		return wire.Errorf(wire.Invalid, "%v", err)
	} else if seed == nil {
		return nil
	}
	writes, err := c.restored(*seed)
	if err != nil {
		return wire.Errorf(wire.Invalid, "cannot restore the catalog in %s: %v", path, err)
	}
	switch _, err := c.store.Commit(ctx, 0, writes); {
	case errors.Is(err, store.ErrConflict):
		c.log.Warn("The replicas have a catalog already, so this one's backup is not used. That is as it should be if another replica has just restored the same")
	case err != nil:
		return err
	default:
		c.log.Info("Restored the catalog from a backup")
	}
	return os.Remove(path)
}

// restored returns the first commit of a catalog that starts from a seed.
func (c *controller) restored(seed backup.Seed) ([]store.Write, error) {
	all := func() (writes []store.Write) {
		for _, key := range slices.Sorted(maps.Keys(seed.Records)) {
			if value := seed.Records[key]; value != nil {
				writes = append(writes, store.Write{Key: key, Value: value})
			}
		}
		return writes
	}
	state := rules.NewState()
	if err := state.Apply(store.Update{Writes: all()}); err != nil {
		return nil, err
	}
	edits, err := state.Propose(c.now(), func(ch *rules.Change) { ch.Restore(seed, c.node.ID, c.node.URL) })
	for _, w := range edits {
		seed.Records[w.Key] = w.Value
	}
	return all(), err
}
