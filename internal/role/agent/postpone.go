package agent

import (
	"context"
	"slices"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// postponedCause marks, in the log, the samples of a batch that was postponed. No sender sees it.
const postponedCause = "postponed until another agent has sent its lost writes again"

// postpone decides a batch in doubt without the store, since that cannot be trusted to show a conflict.
//
// The writer must not wait. The other agent may have such a batch too, and each needs its writer to send what the other waits for.
func (b *batch) postpone() {
	b.refusals = nil
	for i, s := range b.series {
		b.refusals = append(b.refusals, rawclient.Refusal{Series: i, Times: rawclient.Times(s.Samples), Cause: postponedCause, ForNow: true})
	}
}

// noteRefusals follows the decision on a batch. The store may hold part of one that was postponed, so its times are refilled,
// and it is written again later, as its sender would. That makes the outcome the same on each replica of the store.
func (w *writer) noteRefusals(series []rawclient.Series, refusals []rawclient.Refusal) {
	w.raw.noteRefusals(refusals)
	if len(refusals) == 0 || refusals[0].Cause != postponedCause {
		return
	}
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	w.own.holdings.lose(clusters(series))
	w.own.postponed = append(w.own.postponed, series)
	w.own.chores.Send()
	w.own.resume.Send()
}

// runPostponed writes the batches that were postponed. They are few: while a source is owed, no new batch of it is opened.
func (a *Agent) runPostponed(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.resume:
		}
		a.mu.Lock()
		batches := a.postponed
		a.postponed = nil
		a.mu.Unlock()
		for _, series := range batches {
			err := a.insist(ctx, func(ctx context.Context) error {
				_, err := a.admit(ctx, slices.Clone(series))
				return err
			})
			if err != nil {
				return
			}
		}
	}
}
