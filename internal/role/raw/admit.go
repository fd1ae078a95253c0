package raw

import (
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// seriesBytes is what a series takes in the head besides its labels: its record, its postings and a full chunk.
const seriesBytes = 1500

// full is worded so that Refusal.AtSeriesLimit knows it.
const full = "the raw store is at its series limit, which is half of its memory ceiling; send fewer series, or raise its --max-memory"

// admit returns the head's reference to a series, or 0 for a new one. It reports false if there is no memory for that.
// Known series are always admitted, so a flood of new ones does not stop the writes of the rest.
func (w *write) admit(app storage.AppenderV2, s rawclient.Series) (storage.SeriesRef, bool) {
	head, ok := app.(storage.GetRef)
	if !ok || w.account == nil || len(s.Samples) == 0 {
		return 0, true
	}
	ref, _ := head.GetRef(s.Labels, s.Labels.Hash())
	return ref, ref != 0 || w.account.Keep(seriesBytes+2*int64(s.Labels.ByteSize()))
}
