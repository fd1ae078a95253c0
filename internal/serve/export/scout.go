package export

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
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
// It steps by at most maxLead, so that the first one to be taken cannot make another too old.
//
// A receiver that is mended just before such a step takes it, and then finds the backlog too old. So each step directly follows a harmless
// request that a mended receiver would take, and tries come ever more rarely.

// The pause between two tries doubles, up to longestScoutPause. The more harm a kind of step can do, the longer the pause from which it is tried.
const (
	longestScoutPause = 5 * time.Minute
	// Probes go ahead after 35 s in all. Most outages are over by then, and a backlog that is too old has lost only as much more.
	probesFrom = 4 * pause
	// Real samples are for a receiver that takes no probe. A held one is tried after 75 s, and only once all before it were refused.
	heldSamplesFrom = 8 * pause
	// An unsent one is tried after five minutes. It puts the unsent samples of its series before it out of order.
	unsentSamplesFrom = 32 * pause
)

// scout finds a sign that the receiver takes any samples, when the search can find none. The outbox's gate guards it.
type scout struct {
	export Export
	sent   *ledger
	outbox *outbox

	// The receiver has taken no sample between the ticket stuckAt and the last try. The next try is due a pause after since.
	stuckAt ticket
	since   time.Time
	pause   time.Duration
}

// whenStuck makes a try if the receiver has taken no sample for a pause. It reports whether it took one in the try.
func (s *scout) whenStuck(ctx context.Context, try func(context.Context) (bool, error)) (taken bool, err error) {
	to := s.outbox.to
	if s.pause == 0 || to.tookSince(s.stuckAt) {
		s.stuckAt, s.since, s.pause = to.now(), time.Now(), pause
	}
	if time.Since(s.since) < s.pause {
		return false, nil
	}
	taken, err = try(ctx)
	s.since, s.pause = time.Now(), min(2*s.pause, longestScoutPause)
	return taken, err
}

// goAhead reports whether the receiver has taken a sample. The outbox must not be empty.
func (s *scout) goAhead(ctx context.Context) (taken bool, err error) {
	defer s.outbox.forgetSettled()
	taken, err = s.outbox.to.repeatKnown(ctx)
	if err == nil && !taken && s.pause >= probesFrom {
		taken, err = s.tryProbes(ctx)
	}
	if err == nil && !taken && s.pause >= heldSamplesFrom {
		taken, err = s.tryHeldSamples(ctx)
	}
	if err == nil && !taken && s.pause >= unsentSamplesFrom {
		taken, err = s.tryUnsentSamples(ctx)
	}
	return taken, err
}

func (s *scout) anyHeld() *suspect { return anyOf(slices.Concat(s.outbox.parts...)) }

func (s *scout) tryProbes(ctx context.Context) (bool, error) {
	witness, harmless := s.outbox.witness, s.outbox.harmlessTime()
	return s.climb(ctx, harmless, func(_ *feed, t int64, unsent series.Series) (bool, error) {
		like := unsent.Labels
		if like.IsEmpty() {
			like = s.anyHeld().Labels
		}
		return witness.probe(ctx, like, harmless) || witness.probe(ctx, like, t), nil
	})
}

// tryHeldSamples offers the later samples of one held series, in order.
func (s *scout) tryHeldSamples(ctx context.Context) (taken bool, err error) {
	held, harmless := s.anyHeld(), s.outbox.harmlessTime()
	for at := 1; err == nil && !taken && at < len(held.Samples); at++ {
		taken, err = s.isMended(ctx, held, harmless)
		if err == nil && !taken {
			taken, err = s.outbox.offerAhead(ctx, held, at)
		}
	}
	return taken, err
}

func (s *scout) tryUnsentSamples(ctx context.Context) (bool, error) {
	harmless := s.outbox.harmlessTime()
	return s.climb(ctx, harmless, func(f *feed, _ int64, unsent series.Series) (bool, error) {
		if unsent.Samples == nil {
			return false, nil
		}
		taken, err := s.isMended(ctx, s.anyHeld(), harmless)
		if err != nil || taken {
			return taken, err
		}
		taken, err = s.outbox.to.offer(ctx, []series.Series{unsent})
		if taken {
			s.sent.add(momentOf(f.source, unsent.Samples[0].T), []seriesHash{labels.StableHash(unsent.Labels)})
		}
		return taken, err
	})
}

// isMended guards a step with a real sample. It offers a suspect's first sample, and also a probe, since that sample may be bad.
func (s *scout) isMended(ctx context.Context, held *suspect, harmless int64) (bool, error) {
	taken, err := s.outbox.offerRun(ctx, held, 1)
	if err != nil || taken {
		return taken, err
	}
	return s.outbox.witness.probe(ctx, held.Labels, harmless), nil
}

// climb calls step for ever later times of the backlog until it reports that a sample was taken. It gives step a feed
// with samples near that time, and one of those that is unsent, if there is any.
func (s *scout) climb(ctx context.Context, after int64, step func(*feed, int64, series.Series) (bool, error)) (bool, error) {
	ahead, err := s.export.readWritten(ctx, nil)
	if err != nil {
		return false, err
	}
	for {
		t, found := ahead.stepAfter(after)
		if !found {
			return false, nil
		}
		f, times := ahead.anyFrom(t)
		unsent, err := s.anyUnsent(ctx, f, times)
		if err != nil {
			return false, err
		}
		taken, err := step(f, t, unsent)
		if err != nil || taken {
			return taken, err
		}
		after = t
	}
}

// stepAfter returns the backlog's last time within maxLead after a time, or else its first one after that.
func (b backlog) stepAfter(after int64) (t int64, found bool) {
	var later pane.Spans
	for _, f := range b.feeds {
		later = later.Union(f.planned.Intersect(pane.Spans{{From: after + 1, To: math.MaxInt64}}))
	}
	if len(later) == 0 {
		return 0, false
	}
	near := later.Intersect(pane.Spans{{From: after, To: after + maxLead.Milliseconds()}})
	if len(near) == 0 {
		return later[0].From, true
	}
	return near.Hull().To, true
}

// anyFrom returns a random feed among those of the stretch that begins at one of the backlog's times, and its times there.
func (b backlog) anyFrom(first int64) (*feed, pane.Spans) {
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
		Sources: []plan.Source{f.source}, AtLeast: storeapi.Positions{f.log: f.known},
	})).Querier(times.Hull().From, times.Hull().To)
	if err != nil {
		return chosen, err
	}
	defer querier.Close()
	set := querier.Select(ctx, false, &storage.SelectHints{Start: times.Hull().From, End: times.Hull().To}, f.match.toRead()...)
	for seen := 0; set.Next(); {
		name := set.At().Labels()
		if !f.match.has(name) {
			continue
		}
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
