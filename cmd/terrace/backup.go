package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/launch"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/backup"
)

type backupCommand struct {
	engineFlags
	Folder string `arg:"" type:"path" help:"A new or empty folder for the backup."`
}

func (c backupCommand) Run(ctx context.Context) error {
	client, err := c.adminClient(ctx)
	if err != nil {
		return err
	}
	b, err := backup.Take(c.Folder, func(file string) (io.ReadCloser, error) { return client.BackupFile(ctx, file) })
	switch {
	case err != nil:
		return fmt.Errorf("no backup was made: %w", err)
	case b.HasStore():
		fmt.Printf("%s has the catalog, and every write acknowledged before %s.\n", c.Folder, b.Began.Format(time.RFC3339))
	default:
		fmt.Printf("%s has the catalog. It has no samples: back the raw store up with its own tools.\n", c.Folder)
	}
	return nil
}

type restoreCommand struct {
	Data   string    `required:"" type:"path" placeholder:"DIR" help:"A new or empty data folder."`
	Role   wire.Role `enum:",raw,controller" default:"" placeholder:"ROLE" help:"Restore the folder of one node: raw or controller. Without it, DIR is that of terrace up."`
	Folder string    `arg:"" type:"path" help:"The folder that terrace backup made."`
}

func (c restoreCommand) Run() error {
	b, err := backup.Open(c.Folder)
	if err != nil {
		return err
	}
	const replan = "Then run terrace plan rollback, which plans the same queries again. Earlier times are served from raw."
	next := "Start terrace up on it, with the flags that it had."
	err = backup.Fill(c.Data, func(into string) error {
		switch {
		case c.Role == wire.Raw:
			next = "Start the raw store on it. Agents send again what it lacks."
			return b.RestoreStore(into)
		case c.Role == wire.Controller:
			next = "Stop every node but the raw store, empty the folders of the other controllers, the engines and the aggregators, and start them all. " + replan
			return b.RestoreCatalog(into, false)
		case !b.HasStore():
			next += " " + replan
		default:
			if err := b.RestoreStore(filepath.Join(into, launch.RawID)); err != nil {
				return err
			}
		}
		for _, id := range launch.ControllerIDs() {
			if err := b.RestoreCatalog(filepath.Join(into, id), true); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	fmt.Printf("%s is restored to %s. %s\n", c.Data, b.Began.Format(time.RFC3339), next)
	return nil
}
