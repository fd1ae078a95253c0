package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// oldAge parts live samples from those that are late or sent again, and so worth a closer look.
const oldAge = int64(time.Minute / time.Millisecond)

const (
	// ownsTimeout is how long a write waits for the controller in the hope of saving two reads.
	ownsTimeout = 2 * time.Second
	// ownsPause is how long a controller that failed to answer is left alone.
	ownsPause = 30 * time.Second
)

// errEnough ends a scan early without failing it.
var errEnough = errors.New("enough")

// scan visits each series that a selector matches. Its samples may reach beyond the hints.
func scan(ctx context.Context, store storage.Queryable, selectors [][]*labels.Matcher, hints storage.SelectHints, visit func(storage.Series) error) error {
	q, err := store.Querier(hints.Start, hints.End)
	if err != nil {
		return err
	}
	defer q.Close()
	for _, matchers := range selectors {
		set := q.Select(ctx, false, &hints, matchers...)
		for set.Next() {
			if err := visit(set.At()); errors.Is(err, errEnough) {
				return nil
			} else if err != nil {
				return err
			}
		}
		if err := set.Err(); err != nil {
			return err
		}
	}
	return nil
}

// sampleAt returns the sample that an iterator has just moved to.
func sampleAt(it chunkenc.Iterator, kind chunkenc.ValueType) (s rawclient.Sample) {
	if kind == chunkenc.ValFloat {
		s.T, s.F = it.At()
	} else {
		s.T, s.H = it.AtFloatHistogram(nil)
	}
	return s
}

// isChecked reports whether the check against the sample store has ruled out every conflict that reading a foreign
// raw store is meant to find. That leaves a second writer of the source, of which an owner is not told. Live samples
// run that risk. For old ones the controller is asked, which costs far less than a read of every replica.
func (a *Agent) isChecked(ctx context.Context, b *batch) bool {
	if b.epochs == nil || len(b.unchecked) > 0 {
		return false
	}
	if rawclient.Hull(b.series).From > a.wall.now()-oldAge {
		return true
	}
	if a.opts.Owns == nil || time.Since(a.ownsFailed) < ownsPause {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, ownsTimeout)
	defer cancel()
	owns, err := a.opts.Owns(ctx, controlapi.OwnsRequest{Member: a.member, Epochs: b.epochs})
	if err != nil {
		a.ownsFailed = time.Now()
	}
	return owns && err == nil
}

// noteRefusals records the times of samples that the raw store refused, and so may show without holding them.
func (a *Agent) noteRefusals(refusals []rawclient.Refusal) {
	var spans []pane.Span
	for _, r := range refusals {
		if len(r.Times) > 0 {
			spans = append(spans, pane.Span{From: slices.Min(r.Times), To: slices.Max(r.Times)})
		}
	}
	if a.opts.Foreign && len(spans) > 0 {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.holdings.distrust(pane.Set(spans...))
	}
}

// receipt stands for a batch that was stored whole and marked. A sender that got no answer in time, or a 503 while
// the batch was in doubt, sends it again. That must not double the load of a store that is already slow.
type receipt struct {
	digest [sha256.Size]byte
	at     time.Time
}

func receiptFor(b *batch) receipt {
	if len(b.refusals) > 0 {
		return receipt{}
	}
	return receipt{sha256.Sum256(b.body), time.Now()}
}

// covers reports whether b repeats the batch, and so soon that the log still guards its samples.
func (r receipt) covers(b *batch) bool {
	return time.Since(r.at) < syncDelay/2 && len(b.spans) == 0 && r.digest == sha256.Sum256(b.body)
}

// readBack finds the conflicts that the sample store could not have known. A foreign raw store need not
// report them: Cortex answers 200 to an old sample and keeps the first value.
//
// Old samples are read back even if the holdings are whole, because a second member may be writing their
// source. The store's client reads before it writes, so it misses a value that
// the other member stores in between.
func (a *Agent) readBack(ctx context.Context, b *batch) error {
	if !a.opts.Foreign {
		return nil
	}
	var doubtful []rawclient.Series
	var places []int
	for i, series := range without(b.series, b.refusals) {
		if isEmpty(series) {
			continue
		}
		source, _ := a.sourceLabels.Of(series.Labels)
		if _, unchecked := slices.BinarySearch(b.unchecked, source); unchecked || series.Samples[0].T <= a.wall.now()-oldAge {
			doubtful, places = append(doubtful, series), append(places, i)
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	held, err := rawclient.Compare(ctx, a.opts.Raw, doubtful, rawclient.Hull(doubtful), false)
	for i, h := range held {
		if len(h.Conflicts) > 0 {
			b.refusals = append(b.refusals, rawclient.Refusal{Series: places[i], Times: h.Conflicts, Cause: rawclient.Conflict})
		}
	}
	return err
}

// isResend reports whether all the batch's samples of a span were marked before, and so need no marker now.
// That the sample store has them is not enough: a refill also copies batches that never got their marker.
func (a *Agent) isResend(ctx context.Context, b *batch, span pane.Span) bool {
	if span.From > a.wall.now()-oldAge {
		return false
	}
	a.mu.Lock()
	unsure := slices.ContainsFunc(b.sources, func(source plan.Source) bool {
		return !a.holdings.has(source, span) || len(a.holdings.Sources[source].Copied.Intersect(pane.Set(span))) > 0
	})
	a.mu.Unlock()
	if unsure {
		return false
	}
	sent := occupied(within(b.series, span))
	// For a load of new history, the first series settles it.
	for _, some := range [][]rawclient.Series{sent[:1], sent[1:]} {
		var held []rawclient.Held
		err := a.local.use(func(store Samples) (err error) {
			held, err = rawclient.Compare(ctx, store, some, span, false)
			return err
		})
		if err != nil || slices.ContainsFunc(held, func(h rawclient.Held) bool { return len(h.Absent) > 0 }) {
			return false
		}
	}
	return true
}
