package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

type backupCommand struct {
	Store  string `arg:"" help:"The store's folder, or its s3:// URL."`
	Backup string `arg:"" help:"An empty folder, or an s3:// URL, for the backup."`
}

func (c backupCommand) Run(ctx context.Context) error {
	from, err := location.Visit(ctx, c.Store)
	if err != nil {
		return fmt.Errorf("opening the store: %w", err)
	}
	defer from.Close()
	store, err := objectlog.Open(ctx, from)
	if err != nil {
		return fmt.Errorf("opening the store: %w", err)
	}
	to, err := location.Open(ctx, c.Backup)
	if err != nil {
		return fmt.Errorf("opening the place for the backup: %w", err)
	}
	defer to.Close()

	info, err := store.Backup(ctx, to, copyProgress())
	if err != nil {
		return fmt.Errorf("no backup was made: %w", err)
	}
	fmt.Printf("Backed up store %s: %s.\n", info.Store, describeBackup(info))
	return reportDamage("backup", info)
}

type restoreCommand struct {
	Backup  string `arg:"" help:"The backup's folder, or its s3:// URL."`
	Store   string `arg:"" help:"The folder or s3:// URL at which to make the store."`
	Drill   bool   `help:"Give the copy a new id, so that no node of the running cluster can take it for its store."`
	Replace bool   `help:"Take the place of the store that is there. Its objects are kept."`
}

func (c restoreCommand) Run(ctx context.Context) error {
	from, err := location.Visit(ctx, c.Backup)
	if err != nil {
		return fmt.Errorf("opening the backup: %w", err)
	}
	defer from.Close()
	to, err := location.Open(ctx, c.Store)
	if err != nil {
		return fmt.Errorf("opening the place for the store: %w", err)
	}
	defer to.Close()

	info, err := objectlog.Restore(ctx, from, to, objectlog.RestoreOptions{
		Drill: c.Drill, Replace: c.Replace, Inherit: samplelog.KeepSettings, FindWriters: samplelog.FindAgents, Progress: copyProgress(),
	})
	if errors.Is(err, objectlog.ErrStoreExists) {
		return fmt.Errorf("%w: give --replace to put the backup in its place", err)
	}
	if err != nil {
		return fmt.Errorf("the restore failed: %w", err)
	}
	fmt.Printf("Restored as store %s: %s.\n", info.Store, describeBackup(info.Backup))
	fmt.Println("Each log now has a gap for what came later. Once you have cleared them, repeat any import that was made since the backup.")
	if info.Inherited {
		fmt.Println("The limits are those that were set last. The retention is the longer of the replaced store's and the backup's.")
	} else {
		fmt.Println("The retention and the limits may be the backup's. If you have changed them since, repeat terrace store retention and")
		fmt.Println("terrace store limits now. Nothing is deleted for its age until the gaps are cleared. If anything would be then, clear-gap asks for the retention.")
	}
	for _, prefix := range info.Unused {
		fmt.Printf("%s holds a former store, or an unfinished restore. Delete it once you no longer need it.\n", prefix)
	}
	return reportDamage("restore", info.Backup)
}

// reportDamage fails a command that has done all it can, so that a nightly job does not hide the damage.
func reportDamage(job string, info objectlog.BackupInfo) error {
	if len(info.Damaged) == 0 {
		return nil
	}
	for _, key := range info.Damaged {
		fmt.Printf("Missing or damaged: %q\n", key)
	}
	return fmt.Errorf("the %s is finished and can be used, but the store had already lost or damaged %s",
		job, english.Plural(len(info.Damaged), "object", ""))
}

func describeBackup(info objectlog.BackupInfo) string {
	return fmt.Sprintf("%s in %s, with every write acknowledged before %s",
		humanize.IBytes(uint64(info.Bytes)), english.Plural(info.Objects, "object", ""), info.Began.UTC().Format(time.RFC3339))
}

// copyProgress prints the total that has been copied, every few seconds.
func copyProgress() objectlog.Progress {
	var mu sync.Mutex
	var total uint64
	printed := time.Now()
	return func(bytes int64) {
		mu.Lock()
		defer mu.Unlock()
		total += uint64(bytes)
		if time.Since(printed) >= 5*time.Second {
			printed = time.Now()
			progress("Copied %s.", humanize.IBytes(total))
		}
	}
}
