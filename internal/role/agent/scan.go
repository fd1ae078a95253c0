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

// portions gathers series, and passes them on whenever they take some bytes. It cuts a series that takes more.
type portions struct {
	most int
	take func([]rawclient.Series) error

	pending []rawclient.Series
	size    int
	it      chunkenc.Iterator
}

// add takes those of a series' samples that lie in a span, and returns their times.
func (p *portions) add(series storage.Series, span pane.Span) (times pane.Spans, _ error) {
	p.it = series.Iterator(p.it)
	open := false
	for kind := p.it.Seek(span.From); kind != chunkenc.ValNone && p.it.AtT() <= span.To; kind = p.it.Next() {
		s := rawclient.SampleAt(p.it, kind)
		if !open {
			p.pending, open = append(p.pending, rawclient.Series{Labels: series.Labels().Copy()}), true
			p.size += rawclient.Bytes(p.pending[len(p.pending)-1])
		}
		if times == nil {
			times = pane.Spans{{From: s.T}}
		}
		last := &p.pending[len(p.pending)-1]
		last.Samples, times[0].To = append(last.Samples, s), s.T
		if p.size += s.Bytes(); p.size >= p.most {
			if err := p.flush(); err != nil {
				return nil, err
			}
			open = false
		}
	}
	return times, p.it.Err()
}

func (p *portions) flush() error {
	pending := p.pending
	if p.pending, p.size = nil, 0; len(pending) == 0 {
		return nil
	}
	return p.take(pending)
}
