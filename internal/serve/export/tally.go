package export

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// tally gathers what the receiver takes of one read. Each request goes to the ledger's journal at once, so that a crash repeats
// only those under way. The ledger itself gets the whole at the end, since it sorts all of a moment's series at each addition.
type tally struct {
	sent   *ledger
	source plan.Source
	// journaled and unjournaled have series by time.
	journaled, unjournaled map[int64][]seriesHash
}

func newTally(sent *ledger, source plan.Source) *tally {
	return &tally{sent: sent, source: source, journaled: map[int64][]seriesHash{}, unjournaled: map[int64][]seriesHash{}}
}

// had reports whether the receiver took a sample before this read.
func (t *tally) had(at int64, hash seriesHash) bool { return t.sent.has(momentOf(t.source, at), hash) }

func (t *tally) note(at int64, hash seriesHash) { t.unjournaled[at] = append(t.unjournaled[at], hash) }

// noteTaken notes the samples of one request.
func (t *tally) noteTaken(all []series.Series) {
	slots := map[int64]bool{}
	for _, one := range all {
		hash := labels.StableHash(one.Labels)
		for _, sample := range one.Samples {
			t.note(sample.T, hash)
			slots[slotOf(sample.T)] = true
		}
	}
	if from := originOf(all[0].Labels); from != (origin{}) {
		pair, own := from.marks()
		for slot := range slots {
			t.note(slot, pair)
			t.note(slot, own)
		}
	}
	t.journal()
}

func (t *tally) journal() {
	t.sent.journal.append(t.source, t.unjournaled)
	for at, hashes := range t.unjournaled {
		t.journaled[at] = append(t.journaled[at], hashes...)
	}
	clear(t.unjournaled)
}

// close enters all in the ledger. It must follow a failure too.
func (t *tally) close() {
	t.journal()
	for at, hashes := range t.journaled {
		t.sent.add(momentOf(t.source, at), hashes)
	}
}
