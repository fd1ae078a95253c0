package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

type importCommand struct {
	Paths []string `arg:"" name:"path" help:"A block, a stopped server's data folder, or a folder with those anywhere below it. It is only read."`

	URL    []string `xor:"into" placeholder:"URL" help:"Address of any raw node of a running store: with --certs, that of its peer port."`
	Certs  string   `type:"path" env:"TERRACE_CERTS" placeholder:"DIR" help:"The admin folder from terrace certs, if the store has certificates."`
	Store  string   `xor:"into" placeholder:"FOLDER" help:"The folder or s3:// URL of a store whose nodes are stopped, in place of --url."`
	DryRun bool     `help:"Only say what would be read."`

	Label         map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"An external label for every block. An empty value removes one."`
	LabelClash    string            `enum:",own,external" default:"" placeholder:"own|external" help:"Which value a series gets if it has an external label's name. With external, its own stays as exported_NAME."`
	ReplicaLabels []string          `placeholder:"LABEL" help:"As the agents have it (default __replica__,prometheus_replica)."`
	TargetLabels  []string          `name:"replica-group-labels" placeholder:"LABEL" help:"As the agents have it."`
	From          time.Time         `placeholder:"TIME" help:"Leave out samples before this time, such as 2026-01-31T00:00:00Z."`
	Until         time.Time         `placeholder:"TIME" help:"Leave out samples from this time on."`
	Merge         bool              `help:"Folders or tenants with the same external labels are copies or parts of the same data."`
	AllowDoubles  bool              `help:"Import samples even if the store has them under other labels."`
	Salvage       bool              `help:"Take the whole records of a write-ahead log that has lost others."`
	Scratch       string            `type:"existingdir" placeholder:"DIR" help:"Folder for temporary files (default the system's)."`
}

func (c importCommand) Run(ctx context.Context) error {
	if len(c.URL) == 0 && c.Store == "" && !c.DryRun {
		return errors.New("give --url for a running store, --store for a stopped one, or --dry-run")
	}
	// A wrong address must not wait until the logs have been read.
	run, err := c.reachStore(ctx)
	if err != nil {
		return err
	}
	found, err := c.prepare(ctx)
	if err != nil {
		return err
	}
	defer found.Close()
	fmt.Print(found)
	if len(found.Blocks) == 0 {
		return errors.New("found no samples to import")
	}
	if c.DryRun {
		return nil
	}
	result, err := run(found)
	fmt.Print(result)
	return err
}

func (c importCommand) prepare(ctx context.Context) (*blockimport.Plan, error) {
	found, err := blockimport.Prepare(ctx, c.Paths, blockimport.Options{
		Labels: c.Label, Clash: blockimport.Clash(c.LabelClash), ReplicaLabels: c.ReplicaLabels, TargetLabels: c.TargetLabels,
		From: c.From, Until: c.Until, Merge: c.Merge, AllowDoubles: c.AllowDoubles, Salvage: c.Salvage, Scratch: c.Scratch,
		Reading: func(dir string) { progress("Reading the logs of %s.", dir) },
	})
	if errors.Is(err, blockimport.ErrDamagedLog) {
		return nil, fmt.Errorf("%w; copy the folder again, or give --salvage to import the rest", err)
	}
	return found, err
}

// importRunner runs a plan against one store.
type importRunner func(*blockimport.Plan) (blockimport.Result, error)

func (c importCommand) reachStore(ctx context.Context) (importRunner, error) {
	switch {
	case c.DryRun:
		return nil, nil
	case c.Store != "":
		return c.reachStopped(ctx)
	}
	var store blockimport.Store
	err := storeFlags{URL: c.URL, Certs: c.Certs}.use(ctx, func(ctx context.Context, client *storeapi.Client) error {
		layout, _ := client.Layout(ctx) // It is known by now.
		logs, err := client.Status(ctx)
		if err != nil {
			return err
		}
		retention := time.Duration(logs[0].RetentionSeconds) * time.Second
		store = blockimport.Store{
			Logs: layout.Logs, SourceLabels: layout.SourceLabels, Retention: retention,
			Room: importRoom(client, logs), Samples: []storage.Queryable{client}, Import: client.Import,
		}
		return nil
	})
	return func(p *blockimport.Plan) (blockimport.Result, error) { return p.Run(ctx, store, importProgress()) }, err
}

func importRoom(client *storeapi.Client, logs []storeapi.LogStatus) *blockimport.Room {
	room := &blockimport.Room{Owners: map[int]string{}, Bytes: map[string]int64{}}
	for _, log := range logs {
		if log.Log != objectlog.Catalog {
			room.Owners[log.Log] = log.Owner.ID
			room.Bytes[log.Owner.ID] = log.ImportRoomBytes
		}
	}
	room.Known = func(ctx context.Context, log int, sources []plan.Source) (known []plan.Source, _ error) {
		reply, err := client.Sources(ctx, log, storeapi.SourcesRequest{Sources: sources})
		for _, row := range reply.Sources {
			known = append(known, row.Source)
		}
		return known, err
	}
	return room
}

func (c importCommand) reachStopped(ctx context.Context) (importRunner, error) {
	// Opening a folder would make it, so a visit comes first.
	visited, err := location.Visit(ctx, c.Store)
	if err == nil {
		defer visited.Close()
		_, err = objectlog.Open(ctx, visited)
	}
	if err != nil {
		return nil, fmt.Errorf("opening the store: %w; a raw node makes one at its first start, as the folder store in its --data", err)
	}
	return func(p *blockimport.Plan) (blockimport.Result, error) {
		objects, err := location.Open(ctx, c.Store)
		if err != nil {
			return blockimport.Result{}, fmt.Errorf("opening the store: %w; if its node is running, give --url", err)
		}
		defer objects.Close()
		return p.RunStopped(ctx, objects, importProgress())
	}, nil
}

// importProgress prints how far an import has come, every few seconds.
func importProgress() func(blockimport.Progress) {
	var printed time.Time
	return func(p blockimport.Progress) {
		if time.Since(printed) >= 5*time.Second {
			printed = time.Now()
			progress("%s", p)
		}
	}
}
