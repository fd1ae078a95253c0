package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/storage"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const (
	checkpointInterval = 5 * time.Minute
	// stateFile has the store's source labels, for a scraper that starts while the store is down.
	stateFile = "state"
	// walPrefix begins the names of the write-ahead log's files.
	walPrefix = "log-"
	// holdingsVersion is that of the note which is saved with the samples.
	holdingsVersion = 5
)

type state struct{ SourceLabels plan.SourceLabels }

// load opens the samples as they were last saved, and adds the writes since. Samples that are damaged, or that an
// earlier release saved, are deleted: nothing says which records they have.
func (a *Agent) load() error {
	a.changing.MustEnter()
	defer a.changing.Leave()
	err := a.local.replace(a.openSamples)
	if err != nil {
		return fmt.Errorf("cannot open the agent's samples: %w", err)
	}
	a.mu.Lock()
	first := a.holdings.NextWAL
	a.mu.Unlock()
	err = a.openOverflow()
	if err == nil {
		err = a.replayWAL(first)
	}
	if err == nil {
		err = a.adoptSourceLabels()
	}
	if err != nil {
		a.local.unusable.Store(true) // The next attempt starts again from the saved samples.
		return fmt.Errorf("cannot read the agent's disk: %w", err)
	}
	a.mu.Lock()
	a.holdings.initNewest()
	a.mu.Unlock()
	for log, watcher := range a.watchers {
		if a.holdsSourceIn(log) {
			watcher.Send()
		}
	}
	a.checkpointer.Send()
	a.saveState()
	return nil
}

// openSamples also sets the holdings to those that describe them.
func (a *Agent) openSamples() (disk.Samples, error) {
	saved := holdings{lifetime: lifetime{Began: endOfTime}}
	store, err := a.opts.Disk.OpenSamples(a.layout.SourceLabels)
	if err == nil && store.Note() != nil {
		saved, err = disk.DecodeFile[holdings](store.Note())
		if err != nil {
			_ = store.Close() // It is about to be deleted.
		}
	}
	if errors.Is(err, samples.ErrCorrupt) || errors.Is(err, disk.ErrDamaged) {
		saved = holdings{lifetime: lifetime{Began: endOfTime}}
		store, err = a.wipeSamples(err)
	}
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.holdings
	a.holdings = saved
	a.holdings.resume(a.layout, a.room())
	if a.isOpen() {
		a.holdings.era, a.holdings.newest = before.era+1, before.newest
		a.holdings.Retention.Keep = before.Retention.Keep
	}
	return store, nil
}

func (a *Agent) wipeSamples(cause error) (disk.Samples, error) {
	a.opts.Log.Warn("the agent's samples are damaged or of another release, and are deleted; the raw store has them", "err", cause)
	a.metrics.wipes.Inc()
	err := a.opts.Disk.RemoveSamples()
	if err != nil {
		return nil, err
	}
	return a.opts.Disk.OpenSamples(a.layout.SourceLabels)
}

// replayWAL has the next absence begin where the write-ahead log has lost records, even if later ones are whole.
func (a *Agent) replayWAL(first uint64) error {
	wholeUntil := int64(endOfTime)
	err := a.wal.Replay(first, a.replay, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		wholeUntil = min(wholeUntil, a.holdings.Heard)
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	a.holdings.Heard = min(a.holdings.Heard, wholeUntil)
	return err
}

func (a *Agent) replay(kept []series.Series, receipts []header.Receipt) error {
	if a.hasOtherSourceLabels() {
		_, err := a.addSamples(kept)
		return err
	}
	return a.addWritten(kept, receipts, func(header.Receipt) bool { return false })
}

func (a *Agent) hasOtherSourceLabels() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.holdings.SourceLabels) > 0 && !slices.Equal(a.holdings.SourceLabels, a.layout.SourceLabels)
}

// adoptSourceLabels makes all samples owed, under their new sources, if a store with other source labels has replaced the last.
func (a *Agent) adoptSourceLabels() error {
	if a.hasOtherSourceLabels() {
		sources := map[plan.Source]*holding{}
		err := a.local.use(func(store disk.Samples) error {
			owed := pane.Set(pane.Span{From: store.Oldest(), To: endOfTime})
			return eachSeries(context.Background(), store, allTime, func(s storage.Series) error {
				source := a.layout.SourceLabels.Of(s.Labels())
				sources[source] = &holding{Owed: owed, log: a.layout.LogOf(source)}
				return nil
			})
		})
		if err != nil {
			return err
		}
		a.mu.Lock()
		a.holdings.Sources = sources
		a.mu.Unlock()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.holdings.SourceLabels = a.layout.SourceLabels
	return nil
}

func (a *Agent) saveState() {
	file, _ := disk.EncodeFile(state{a.layout.SourceLabels}) // Strings always encode.
	saved, _ := a.opts.Disk.Read(stateFile)
	if !bytes.Equal(saved, file) {
		_ = a.opts.Disk.Replace(stateFile, file) // A failing disk shows with the first write.
	}
}

// isCheckpointDue reports whether the write-ahead log is large for a start to read, or to keep in memory if the disk is full then.
// The caller holds changing.
func (a *Agent) isCheckpointDue() bool {
	isDue := a.wal.IsLarge()
	_ = a.local.use(func(store disk.Samples) error { // One that is unusable has asked for a checkpoint itself.
		isDue = isDue || store.IsSyncDue()
		return nil
	})
	return isDue
}

// runCheckpoints saves the copy now and then, and replaces it if it turns out to be damaged.
func (a *Agent) runCheckpoints(ctx context.Context) {
	complaints := rate.Sometimes{Interval: time.Minute}
	period := time.NewTicker(checkpointInterval)
	defer period.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-period.C:
			a.mu.Lock()
			a.holdings.startPeriod()
			a.mu.Unlock()
		case <-a.checkpointer:
		}
		err := a.reloadIfUnusable()
		if err == nil {
			err = a.checkpoint()
		}
		if err != nil {
			complaints.Do(func() { a.opts.Log.Warn("could not save the agent's samples", "err", err) })
			await.Sleep(ctx, retryPause)
			a.checkpointer.Send()
		}
	}
}

// reloadIfUnusable goes back to the last checkpoint, as a restart does. It deletes the saved samples only if they are damaged.
func (a *Agent) reloadIfUnusable() error {
	if !a.local.unusable.Load() {
		return nil
	}
	if !a.local.damaged.Load() {
		return a.load()
	}
	err := a.local.replace(nil)
	if err != nil {
		return err
	}
	// Opening does not read every chunk, so it might not meet the damage again.
	store, err := a.wipeSamples(errWiping)
	if err != nil {
		return err
	}
	_ = store.Close() // It is empty.
	a.local.damaged.Store(false)
	return a.load()
}

// checkpoint saves the samples together with the holdings, deletes the write-ahead log that they cover, and trims them.
func (a *Agent) checkpoint() error {
	a.changing.MustEnter()
	a.mu.Lock()
	expired := a.holdings.expire(a.now())
	a.mu.Unlock()
	a.trimOverflow()
	next, err := a.syncSamples()
	a.changing.Leave()
	if err != nil {
		return err
	}
	err = a.wal.RemoveBefore(next)
	if err != nil {
		return err
	}
	a.mu.Lock()
	a.diskFailure = nil // A load balancer sends no writes to an agent that is not ready, so no write could show this.
	a.mu.Unlock()
	return a.local.use(func(store disk.Samples) error { return a.trim(store, expired) })
}

// syncSamples saves the samples together with the holdings. It returns the first file of the write-ahead log that they
// do not cover. The caller holds changing.
func (a *Agent) syncSamples() (nextWAL uint64, _ error) {
	next := a.wal.Rotate()
	err := a.syncOverflow()
	if err != nil {
		return next, err
	}
	a.mu.Lock()
	a.holdings.Version = holdingsVersion
	a.holdings.NextWAL = next
	note, err := disk.EncodeFile(&a.holdings)
	a.mu.Unlock()
	if err != nil {
		return next, err
	}
	return next, a.local.use(func(store disk.Samples) error { return store.Sync(note) })
}
