package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/upgrade"
)

type upgradeCommand struct {
	Paths []string `arg:"" name:"folder" help:"Folders with the stopped controllers' data, and the embedded store's or Cortex's, anywhere below them. They are only read."`

	Store        string   `placeholder:"URL" help:"Where the new store is to be: an s3:// URL, or a folder. The default is the folder store within the embedded store's, where terrace raw looks."`
	Logs         int      `help:"Number of logs, one for each 2,500 hosts. It cannot change later (default 16 in a bucket, and 1 in a folder)."`
	SourceLabels []string `placeholder:"LABEL" help:"Labels that name a series' source. They cannot change later (default: the cluster's)."`
	Salvage      bool     `help:"Go on with folders that may not be whole. Answers then warn of any samples that may be missing."`
	Scratch      string   `type:"existingdir" placeholder:"DIR" help:"Folder for temporary files (default: beside a store that is a folder, and otherwise the system's)."`
}

func (c upgradeCommand) Run(ctx context.Context) error {
	from, err := upgrade.Find(c.Paths)
	if err != nil {
		return err
	}
	if c.Store == "" && len(from.Embedded) != 1 {
		return fmt.Errorf("found %d folders of an embedded store; give --store to say where the new store is to be", len(from.Embedded))
	}
	if c.Store == "" {
		c.Store = filepath.Join(from.Embedded[0], store.Folder)
	}
	return c.run(ctx, from)
}

func (c upgradeCommand) run(ctx context.Context, from upgrade.Folders) error {
	// The lock of a folder also keeps a second run away from the scratch files.
	objects, err := location.Open(ctx, c.Store)
	if err != nil {
		return fmt.Errorf("opening the new store: %w", err)
	}
	defer objects.Close()
	scratch, err := c.makeScratch()
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	err = upgrade.Upgrade{
		From: from, To: objects, SourceLabels: c.SourceLabels, Salvage: c.Salvage, Scratch: scratch,
		Logs:         cmp.Or(c.Logs, store.DefaultLogs(location.IsFolder(c.Store))),
		CarryQueries: carryQueries,
		Say:          func(lines string) { fmt.Fprint(os.Stderr, lines) },
		Progress:     importProgress(),
	}.Run(ctx)
	if err != nil {
		return err
	}
	progress("The upgrade is done. The earlier release's files are unchanged; docs/tasks/upgrade.md says which to delete.")
	return nil
}

// makeScratch returns an empty folder. Beside a store that is a folder, it replaces what a killed run has left.
func (c upgradeCommand) makeScratch() (string, error) {
	if c.Scratch != "" || !location.IsFolder(c.Store) {
		return os.MkdirTemp(c.Scratch, "terrace-upgrade-")
	}
	scratch := filepath.Clean(c.Store) + ".scratch"
	err := os.RemoveAll(scratch)
	if err != nil {
		return "", err
	}
	return scratch, os.Mkdir(scratch, 0o750)
}

func carryQueries(ctx context.Context, to *objectlog.Store, queries []plan.Query, lastGeneration uint64) error {
	record, err := rules.CarriedRecord(queries, lastGeneration)
	if err != nil {
		return err
	}
	return store.AppendToStoppedCatalog(ctx, to, blockimport.StoppedOwner, record)
}

// upgradeOldCluster upgrades what an earlier release has left in the folder of terrace up or terrace start, if anything.
// rawDir is the data folder of a raw node on this machine, and raw its settings. No node of the folder may be running.
func upgradeOldCluster(ctx context.Context, dir, rawDir string, raw store.Config) error {
	from, err := upgrade.OnMachine(dir)
	if err != nil || len(from.Catalogs)+len(from.Embedded) == 0 {
		return err
	}
	c := upgradeCommand{Store: cmp.Or(raw.Bucket, filepath.Join(rawDir, store.Folder)), Logs: raw.Logs, SourceLabels: raw.SourceLabels}
	err = checkUpgraded(ctx, c.Store, from)
	if !errors.Is(err, upgrade.ErrNeeded) {
		return err
	}
	if len(from.Embedded) == 0 {
		return fmt.Errorf("%s has a controller of an earlier release, and %w. If its store was the embedded one, run terrace upgrade on that machine first. If not, %w",
			dir, upgrade.ErrNeeded, upgrade.ErrCortex)
	}
	progress("Upgrading %s from an earlier release. It is safe to interrupt this.", dir)
	return c.run(ctx, from)
}

// replacementAfterUpgrade returns the id of a store that an upgrade has just made, if a node in dir belongs to another.
// A backup from before an earlier upgrade has then been put back, in the place of the store that the node knows.
func replacementAfterUpgrade(ctx context.Context, dir, where string) (string, error) {
	objects, err := location.Visit(ctx, where)
	if err != nil {
		return "", err
	}
	defer objects.Close()
	made, err := objectlog.Open(ctx, objects)
	if err != nil {
		return "", err
	}
	nodes, err := os.ReadDir(dir)
	for _, node := range nodes {
		binding, unreadable := storeapi.LoadBinding(filepath.Join(dir, node.Name()), "")
		if unreadable == nil && binding.ID() != "" && binding.ID() != made.ID() {
			progress("The store %s takes the place of the store %s. Agents resend their last 50 hours.", made.ID(), binding.ID())
			return string(made.ID()), nil
		}
	}
	return "", err
}

// checkUpgraded fails with upgrade.ErrNeeded unless there is a store, and it has all that some folders have.
func checkUpgraded(ctx context.Context, where string, from upgrade.Folders) error {
	objects, err := location.Visit(ctx, where)
	if errors.Is(err, fs.ErrNotExist) {
		return upgrade.ErrNeeded
	}
	if err != nil {
		return err
	}
	defer objects.Close()
	_, err = objectlog.Open(ctx, objects)
	if errors.Is(err, objectlog.ErrNoStore) {
		return upgrade.ErrNeeded
	}
	if err != nil {
		return err
	}
	return upgrade.Check(ctx, objects, from.Embedded...)
}
