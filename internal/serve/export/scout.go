package export

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// A receiver that others have fed while the export was away refuses hours of a backlog as too old. One at its limits refuses
// them too, and will take them later. Only the first takes a newer sample. So an export that is stuck offers single samples from ever later times.
// It steps by maxLead, so that the first one to be taken cannot make another too old.

// longestScoutPause bounds the pause between two tries, which doubles. A receiver that is mended in the middle of a try may take a sample
// that makes the backlog too old, so tries must be a tiny part of a long wait.
const longestScoutPause = 5 * time.Minute

// scout finds a sign that the receiver takes any samples. The outbox's gate guards it.
type scout struct {
	export Export
	sent   *ledger

	next  time.Time
	pause time.Duration
}

// try reports whether the receiver has taken a sample. Before each one after some time, it calls offerOldest, which must go first if it can.
func (s *scout) try(ctx context.Context, to *receiver, after int64, offerOldest func() (bool, error)) (taken bool, err error) {
	if time.Now().Before(s.next) {
		return false, nil
	}
	defer func() {
		s.pause = min(max(2*s.pause, pause), longestScoutPause)
		if taken {
			s.pause = 0
		}
		s.next = time.Now().Add(s.pause)
	}()
	ahead, err := s.export.readWritten(ctx, nil)
	for err == nil && !taken {
		f, times := ahead.anyFrom(after + maxLead.Milliseconds())
		if f == nil {
			break
		}
		after = times[0].From
		taken, err = s.offerOne(ctx, to, f, times, offerOldest)
	}
	return taken, err
}

func (s *scout) offerOne(ctx context.Context, to *receiver, f *feed, times pane.Spans, offerOldest func() (bool, error)) (taken bool, _ error) {
	one, err := s.anyUnsent(ctx, f, times)
	if err != nil || one.Samples == nil {
		return false, err
	}
	taken, err = offerOldest()
	if err != nil || taken {
		return taken, err
	}
	taken, err = to.offer(ctx, []series.Series{one})
	if taken {
		s.sent.add(momentOf(f.source, one.Samples[0].T), []seriesHash{labels.StableHash(one.Labels)})
	}
	return taken, err
}

// anyFrom returns a random feed among those of the first stretch from some time on, and its times there. The feed is nil if there is none.
func (b backlog) anyFrom(from int64) (*feed, pane.Spans) {
	first := int64(math.MaxInt64)
	for _, f := range b.feeds {
		later := f.planned.Intersect(pane.Spans{{From: from, To: math.MaxInt64}})
		if len(later) > 0 {
			first = min(first, later[0].From)
		}
	}
	if first == math.MaxInt64 {
		return nil, nil
	}
	stretch := pane.Spans{{From: first, To: first + stretchLength.Milliseconds()}}
	var among []*feed
	for _, f := range b.feeds {
		if len(f.planned.Intersect(stretch)) > 0 {
			among = append(among, f)
		}
	}
	f := among[rand.IntN(len(among))]
	return f, f.planned.Intersect(stretch)
}

// anyUnsent returns the first float at some times of a random series that a sender wrote. It has no samples if there is none.
func (s *scout) anyUnsent(ctx context.Context, f *feed, times pane.Spans) (chosen series.Series, _ error) {
	querier, err := replica.View(f.store.Queryable(storeapi.ReadOptions{
		Sources: []plan.Source{f.source}, AtLeast: storeapi.Cut{f.log: f.known},
	})).Querier(times.Hull().From, times.Hull().To)
	if err != nil {
		return chosen, err
	}
	defer querier.Close()
	set := querier.Select(ctx, false, &storage.SelectHints{Start: times.Hull().From, End: times.Hull().To}, eachReplica)
	for seen := 0; set.Next(); {
		name := set.At().Labels()
		ofSenders, _ := replica.Unmerge(set.At())
		samples, err := blocks.AppendSamples(nil, ofSenders.Iterator(nil))
		if err != nil {
			return series.Series{}, err
		}
		for _, sample := range samples {
			if sample.H != nil || sample.Stale() || !times.Has(sample.T) || s.sent.has(momentOf(f.source, sample.T), labels.StableHash(name)) {
				continue
			}
			seen++
			if rand.IntN(seen) == 0 {
				chosen = series.Series{Labels: name, Samples: []series.Sample{sample}}
			}
			break
		}
	}
	return chosen, set.Err()
}
