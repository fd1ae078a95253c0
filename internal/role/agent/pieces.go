package agent

import (
	"context"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// WritePieces is Write for series that do not fit in memory when decoded. It visits them once.
func (a *Agent) WritePieces(ctx context.Context, sent series.Pieces) ([]series.Refusal, error) {
	err := a.awaitOpen(ctx)
	if err != nil {
		return nil, err
	}
	var overlong []series.Refusal
	first := 0
	refusals, err := sent.WriteChanged(ctx, func(piece []series.Series) ([]series.Series, error) {
		stored := a.asStored(piece)
		refused := a.overlongSources(stored)
		for _, refusal := range refused {
			refusal.Series += first
			overlong = append(overlong, refusal)
			a.metrics.refused.Add(float64(len(refusal.Times)))
		}
		first += len(piece)
		return withoutRefused(stored, refused), nil
	}, a.writeStoredPieces)
	if err != nil {
		return nil, err
	}
	return append(refusals, overlong...), nil
}

// largeWrite is the series of a write as they are stored.
type largeWrite struct {
	*storeapi.LargeWrite
	samples int
	times   pane.Spans
}

func (a *Agent) writeStoredPieces(ctx context.Context, stored series.Pieces) (_ []series.Refusal, err error) {
	w := new(largeWrite)
	w.LargeWrite, err = storeapi.NewLargeWrite(a.layout, func(add func([]series.Series) error) error {
		return stored(func(piece []series.Series) error {
			w.samples += countSamples(piece)
			w.times = w.times.Union(pane.Set(series.Hull(piece)))
			return add(piece)
		})
	})
	if err != nil {
		return nil, err
	}
	return a.commit(w.samples, func() ([]series.Refusal, error) { return a.writeLarge(ctx, w) })
}

func (a *Agent) writeLarge(ctx context.Context, w *largeWrite) ([]series.Refusal, error) {
	if a.mayOweAny() {
		err := w.Each(nil, func(some []series.Series, _ []series.Refusal) error { return a.awaitResends(ctx, some) })
		if err != nil {
			return nil, err
		}
	}
	defer a.pendingWrites.begin()()
	reply, appendErr := a.appendBy(ctx, w.samples, false, func(ctx context.Context, write storeapi.Write) (storeapi.Appended, error) {
		return a.opts.Store.AppendLarge(ctx, write, w.LargeWrite)
	})
	return reply.Refusals, writeFailure(appendErr, a.savePiecesToCopy(w, reply))
}

func (a *Agent) mayOweAny() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for held := range a.holdings.all {
		if !held.isConsistent() {
			return true
		}
	}
	return false
}

// savePiecesToCopy is saveToCopy for a large write. It passes the write-ahead log by, since a start decodes each record of that whole.
func (a *Agent) savePiecesToCopy(w *largeWrite, reply appended) error {
	if len(reply.Receipts) == 0 {
		return nil
	}
	a.changing.MustEnter()
	err := a.local.use(func(store disk.Samples) error {
		return store.Together(func() error { return a.addPieces(w, reply) })
	})
	if err == nil {
		_, err = a.syncSamples()
	}
	a.changing.Leave()
	return a.noteSaving(err, true)
}

// addPieces is addWritten for a large write.
func (a *Agent) addPieces(w *largeWrite, reply appended) error {
	receipts := make(map[plan.Source]header.Receipt, len(reply.Receipts))
	for _, receipt := range reply.Receipts {
		receipt.Grades = append(receipts[receipt.Source].Grades, receipt.Grades...)
		receipts[receipt.Source] = receipt
	}
	confirms := func(receipt header.Receipt) bool { return a.confirmReceipt(reply, receipt) }
	partial := map[plan.Source]bool{}
	err := w.Each(reply.Refusals, func(piece []series.Series, refusals []series.Refusal) error {
		var own []header.Receipt
		for source := range collectStats(a.layout.SourceLabels, piece, func(int, plan.Source) {}) {
			if receipt, found := receipts[source]; found {
				own = append(own, receipt)
			}
		}
		return a.addPiece(withoutRefused(piece, refusals), own, confirms, partial)
	})
	if err != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.holdings.markIncomplete(w.times.Hull()) // The copy may have a part of the write.
		return err
	}
	a.applyReceipts(reply.Receipts, partial)
	return nil
}
