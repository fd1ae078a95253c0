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
func (f *feed) addRecorded(ctx context.Context, shown storage.Series, sendersTimes []int64, drafts []storage.Series, into sink) error {
	takesDrafts, err := f.to.takesDrafts(ctx)
	if err != nil {
		return err
	}
	if takesDrafts {
		if len(sendersTimes) == 0 {
			into.omit(shown.Labels())
		}
		return f.addDrafts(ctx, drafts, into)
	}
	for _, draft := range drafts {
		into.omit(draft.Labels())
	}
	isLeftOut := func(s series.Sample) bool {
		_, isSenders := slices.BinarySearch(sendersTimes, s.T)
		return isSenders || f.recorded.withholds(f.source, f.log, s.T)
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

func (f *feed) addDrafts(ctx context.Context, drafts []storage.Series, into sink) error {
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
// The ledger has the drafts that each point was read from. Their hashes are inverted, since the drafts themselves were not sent.
func (f *feed) countChanges(name labels.Labels, drafts []storage.Series, isLeftOut func(series.Sample) bool, into sink) error {
	changed, ofShown := map[int64]bool{}, labels.StableHash(name)
	for _, draft := range drafts {
		samples, err := f.dueSamples(draft)
		if err != nil {
			return err
		}
		ofDraft := ^labels.StableHash(draft.Labels())
		for _, sample := range slices.DeleteFunc(samples, isLeftOut) {
			if into.had(sample.T, ofDraft) {
				continue
			}
			into.note(sample.T, ofDraft)
			if into.had(sample.T, ofShown) {
				changed[sample.T] = true
			}
		}
	}
	f.recorded.changed.Add(int64(len(changed)))
	return nil
}
