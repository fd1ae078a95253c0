// Package upgrade turns the folder of an embedded store into a store of logs and blocks.
//
// Three invariants hold:
//
//  1. The embedded store's files are only read, so the release that wrote them still opens them.
//  2. The new store gets its name only once it has every sample. Until then no node can serve it.
//  3. A run that is killed leaves a part of the new store, which the next run completes.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// These follow the new store's name in the names of two folders beside it.
const (
	partialSuffix = ".partial"
	scratchSuffix = ".scratch"
)

// Upgrade describes one.
type Upgrade struct {
	// From is the embedded store's folder. To is that of the new store, which may lie within it.
	From, To string
	// SourceLabels are the cluster's. They can never change afterwards.
	SourceLabels plan.SourceLabels
	// Progress may be nil.
	Progress func(blockimport.Progress)
}

// Report is what an upgrade found and did.
type Report struct {
	// Found is lines for the operator, on what was read and what was skipped.
	Found  string
	Result blockimport.Result
}

// Needed reports whether there is an embedded store, and no new store yet.
func (u Upgrade) Needed() (bool, error) {
	entries, err := os.ReadDir(u.To)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return len(entries) == 0 && blockimport.IsEmbedded(u.From), nil
}

// Run makes the new store, unless that is not Needed. The store has one log, and gets its retention from its first node.
// Run fails if the embedded store is running. If that has lost records, it fails with blockimport.ErrDamagedLog.
func (u Upgrade) Run(ctx context.Context) (Report, error) {
	needed, err := u.Needed()
	if !needed {
		return Report{}, err
	}
	if len(u.SourceLabels) == 0 {
		return Report{}, errors.New("an upgrade needs the cluster's source labels")
	}
	u.To = filepath.Clean(u.To)
	// This lock also keeps a second run away from the scratch folder.
	partial, err := bucket.OpenFolder(u.To + partialSuffix)
	if err != nil {
		return Report{}, err
	}
	defer partial.Close()
	defer os.RemoveAll(u.To + scratchSuffix)

	found, err := u.prepare(ctx)
	if err != nil {
		return Report{}, err
	}
	defer found.Close()
	err = u.createStore(ctx, partial)
	if err != nil {
		return Report{}, err
	}
	report := Report{Found: found.String()}
	report.Result, err = found.RunStopped(ctx, partial, u.Progress)
	if err != nil {
		return report, err
	}
	// A clock that is behind would otherwise cost the newest samples.
	if len(report.Result.Invalid) > 0 {
		return report, fmt.Errorf("the new store would lack samples:\n%sCheck the clock. To go on without them, rename %s to %s",
			report.Result, u.To+partialSuffix, u.To)
	}
	return report, u.publish()
}

func (u Upgrade) prepare(ctx context.Context) (*blockimport.Plan, error) {
	scratch := u.To + scratchSuffix
	err := os.RemoveAll(scratch)
	if err != nil {
		return nil, err
	}
	err = os.Mkdir(scratch, 0o750)
	if err != nil {
		return nil, err
	}
	found, err := blockimport.Prepare(ctx, []string{u.From}, blockimport.Options{Scratch: scratch})
	if errors.Is(err, blockimport.ErrDamagedLog) {
		return nil, fmt.Errorf("%w; run the earlier release until its agents have sent them again", err)
	}
	return found, err
}

func (u Upgrade) createStore(ctx context.Context, partial bucket.Bucket) error {
	store, err := objectlog.OpenOrCreate(ctx, partial, objectlog.Settings{Logs: 1, SourceLabels: u.SourceLabels})
	if err != nil {
		return err
	}
	begun := store.Settings().SourceLabels
	if !slices.Equal(begun, u.SourceLabels) {
		return fmt.Errorf("the upgrade was begun with the source labels %q; delete %s to begin again", begun, u.To+partialSuffix)
	}
	return nil
}

func (u Upgrade) publish() error {
	err := os.Remove(u.To) // It is empty, if it is there.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = os.Rename(u.To+partialSuffix, u.To)
	if err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(u.To))
}
