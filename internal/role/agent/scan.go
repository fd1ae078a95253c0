package agent

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// oldAge parts live samples from those that are late or sent again, and so worth a closer look.
const oldAge = int64(time.Minute / time.Millisecond)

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

// samplesIn returns those of a series' samples that lie in a span.
func samplesIn(it chunkenc.Iterator, span pane.Span) (run []rawclient.Sample, _ error) {
	for kind := it.Seek(span.From); kind != chunkenc.ValNone && it.AtT() <= span.To; kind = it.Next() {
		var s rawclient.Sample
		if kind == chunkenc.ValFloat {
			s.T, s.F = it.At()
		} else {
			s.T, s.H = it.AtFloatHistogram(nil)
		}
		run = append(run, s)
	}
	return run, it.Err()
}
