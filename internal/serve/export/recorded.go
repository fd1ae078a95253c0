package export

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// A recorded point can change after it was written. Another Terrace is sent every draft as it is stored, and so follows.
// Any other receiver keeps the first value that it gets, so it is sent what reads show once the holdback has released the point.

// addRecorded adds what is due of a series with drafts. The samples that senders wrote of it have been added, and go first.
func (f *feed) addRecorded(ctx context.Context, shown storage.Series, sendersTimes []int64, drafts []storage.Series, into *batcher) error {
	takesDrafts, err := into.to.takesDrafts(ctx)
	if err != nil {
		return err
	}
	if takesDrafts {
		return f.addDrafts(ctx, drafts, into)
	}
	isLeftOut := func(s series.Sample) bool {
		_, isSenders := slices.BinarySearch(sendersTimes, s.T)
		return isSenders || f.holdback.withholds(f.source, f.log, s.T)
	}
	err = f.countChanges(shown.Labels(), drafts, isLeftOut, into)
	if err != nil {
		return err
	}
	points, err := f.dueSamples(shown)
	if err != nil {
		return err
	}
	return into.add(ctx, shown.Labels(), slices.DeleteFunc(points, isLeftOut))
}

func (f *feed) addDrafts(ctx context.Context, drafts []storage.Series, into *batcher) error {
	for _, draft := range drafts {
		samples, err := f.dueSamples(draft)
		if err == nil {
			err = into.add(ctx, draft.Labels(), samples)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countChanges counts the points that were sent, and have had another draft since.
// The ledger has the drafts that each point was sent from, as if those had been sent too.
func (f *feed) countChanges(name labels.Labels, drafts []storage.Series, isLeftOut func(series.Sample) bool, into *batcher) error {
	changed, ofShown := map[int64]bool{}, labels.StableHash(name)
	for _, draft := range drafts {
		samples, err := f.dueSamples(draft)
		if err != nil {
			return err
		}
		ofDraft := labels.StableHash(draft.Labels())
		for _, sample := range slices.DeleteFunc(samples, isLeftOut) {
			at := momentOf(f.source, sample.T)
			if into.sent.has(at, ofDraft) {
				continue
			}
			into.answered[sample.T] = append(into.answered[sample.T], ofDraft)
			if into.sent.has(at, ofShown) {
				changed[sample.T] = true
			}
		}
	}
	f.holdback.changed.Add(int64(len(changed)))
	return nil
}

// takesDrafts reports whether the receiver is a Terrace that does. It asks with an empty request if no answer has told yet.
func (o *outbox) takesDrafts(ctx context.Context) (bool, error) {
	if o.to.offersDrafts.Load() == nil {
		_, err := o.to.offer(ctx, nil)
		if err != nil {
			return false, err
		}
		o.to.offersDrafts.CompareAndSwap(nil, new(false))
	}
	return *o.to.offersDrafts.Load(), nil
}
