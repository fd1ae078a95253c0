package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// The files of an export. docs/formats/state-files.md has their formats.
const (
	cursorFilePrefix = "log-"
	progressFile     = "progress-v1"
	withheldFile     = "withheld-v1"
	owedFile         = "owed-v1"
	ledgerFile       = "sent-v1"
	journalFile      = "sent-since-v1"
	// heldFile is where release 0.5 keeps refused samples. It does not start unless it can read that file.
	heldFile = "held-v1"
)

// debtNotice is in heldFile while there are debts, so that release 0.5 does not pass over them in silence.
const debtNotice = "This export owes its receiver samples, which owed-v1 lists. Releases before 0.6.0 cannot send them.\n" +
	"To run one all the same, delete this file. Keep owed-v1, and a later release will send them.\n"

func (e Export) cursor(log int) statefile.In[objectlog.Position] {
	return statefile.In[objectlog.Position]{Dir: e.State, Name: fmt.Sprint(cursorFilePrefix, log)}
}

func (e Export) progress() statefile.In[progress] {
	return statefile.In[progress]{Dir: e.State, Name: progressFile}
}

// open loads what an earlier run has left.
func (r *run) open(ctx context.Context) error {
	err := r.sent.load(r.State)
	if err != nil {
		r.Log.Warn("Cannot read which samples were sent, so some may be sent again", "err", err)
	}
	r.recorded, err = loadHoldback(r.HoldRecorded, statefile.In[withheld]{Dir: r.State, Name: withheldFile})
	if err != nil {
		return fmt.Errorf("%w: %w", err, errState)
	}
	err = r.owed.load(r.State)
	if err != nil {
		return fmt.Errorf("%w: %w", err, errState)
	}
	err = r.persist(ctx, func() error { return r.oweHeldSamples(ctx) })
	if err != nil {
		return err
	}
	// The journal takes no additions until what it had is saved.
	err = r.persist(ctx, r.sent.sync)
	if err != nil {
		return err
	}
	r.to.recall(receiverFacts{Newest: r.sent.newest()})
	r.dropUnselectedDebts()
	return nil
}

// oweHeldSamples turns the samples that release 0.5 has held into debts. Its ledger counts them as sent.
func (r *run) oweHeldSamples(ctx context.Context) error {
	data, err := durable.ReadFile(r.State, heldFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if string(data) == debtNotice {
		r.owed.hasNotice = true
		return nil
	}
	body, err := statefile.Decode[[]byte](heldFile, data)
	if err != nil {
		return fmt.Errorf("%w: %w", err, errState)
	}
	held, err := remotewrite.Decode(body)
	if err != nil {
		return fmt.Errorf("%s: %w: %w", heldFile, err, errState)
	}
	layout, err := r.Store.Layout(ctx)
	if err != nil {
		return err
	}
	for _, one := range held {
		source := layout.SourceLabels.Of(one.Labels)
		r.owed.of(source, layout.LogOf(source)).oweSeries(one)
		for _, sample := range one.Samples {
			r.sent.remove(momentOf(source, sample.T), labels.StableHash(one.Labels))
		}
	}
	// Saving the book replaces the held samples, or removes them.
	r.owed.hasHeld = true
	err = r.sent.save()
	if err != nil {
		return err
	}
	return r.owed.save(r.State)
}

// save must come before the progress or a cursor moves. It must not run beside a read.
func (r *run) save() error {
	r.settle()
	// A debt may have ended because its points are withheld, so those go first.
	err := r.recorded.save()
	if err != nil {
		return err
	}
	err = r.sent.sync()
	if err != nil {
		return err
	}
	return r.owed.save(r.State)
}

func (r *run) saveProgress(p progress) error {
	err := r.save()
	if err != nil {
		return err
	}
	return r.progress().Save(p)
}

func (r *run) close() error {
	err := errors.Join(r.save(), r.sent.save())
	r.reportNow()
	return err
}
