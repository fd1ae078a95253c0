package export

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// To refuse a sample alone costs two requests or more. A receiver that refuses thousands of series for good would so hold the export
// back until it lost everything. Past an allowance, the samples of a series that keeps being refused are therefore offered only
// together with others of their kind, and given up if that request is refused. Ever fewer of them are still offered alone.
const (
	// The allowance is so many refusals at once, and so many more each second.
	allowanceBurst, allowancePerSecond = 10_000, 1
	// streakGrowth is how many times a streak's length may be skipped. With 8, the samples alone are number 1, 2, 11, 92, 821 and so on.
	streakGrowth = 8
	// maxStreaks bounds their memory. To forget a streak costs only requests.
	maxStreaks = 2 << 20
)

// streak is the samples of one series that were given up since the receiver last took one.
type streak struct {
	length int
	// skips is how many more need not be offered alone.
	skips int
}

// streaks is safe for concurrent use. Its zero value is empty.
type streaks struct {
	mu sync.Mutex
	of map[seriesHash]streak
}

func (s *streaks) empty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.of) == 0
}

func (s *streaks) get(hash seriesHash) streak {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.of[hash]
}

// has reports whether a series is likely to spoil any batch that it is in.
func (s *streaks) has(hash seriesHash) bool { return s.get(hash).length > 0 }

// extend counts a sample that was refused alone.
func (s *streaks) extend(hash seriesHash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.of == nil || len(s.of) >= maxStreaks {
		s.of = map[seriesHash]streak{}
	}
	length := s.of[hash].length
	s.of[hash] = streak{length: length + 1, skips: streakGrowth * length}
}

// skip counts samples that were refused together with others.
func (s *streaks) skip(hash seriesHash, count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.of[hash] = streak{length: s.of[hash].length + count, skips: s.of[hash].skips - count}
}

func (s *streaks) end(hash seriesHash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.of, hash)
}

// mayWalk reports whether a suspect has a sample that is to be offered alone now.
func (o *outbox) mayWalk(s *suspect) bool {
	return len(s.Samples) > 0 && (s.refusals > 0 || o.allowance.Tokens() >= 1 || o.needsTest(s))
}

// needsTest reports whether a suspect's next sample is offered alone even without an allowance.
func (o *outbox) needsTest(s *suspect) bool { return o.streaks.get(s.hash).skips == 0 }

// charge counts the refusal of a suspect's next sample. Several walks may have counted on the allowance's last one, so that can go into debt.
func (o *outbox) charge(s *suspect) {
	if o.needsTest(s) {
		o.allowance.Allow()
	} else {
		o.allowance.Reserve()
	}
}

// skipStreaks offers together the samples that may be skipped, once the allowance is used up.
func (o *outbox) skipStreaks(ctx context.Context, walked []*suspect) error {
	byOrigin := map[origin]part{}
	for _, s := range walked {
		if len(s.Samples) > 0 && !o.mayWalk(s) {
			byOrigin[originOf(s.Labels)] = append(byOrigin[originOf(s.Labels)], s)
		}
	}
	if len(byOrigin) == 0 {
		return nil
	}
	harmless := o.harmlessTime()
	var group errgroup.Group
	group.SetLimit(searchesAtOnce)
	for _, p := range byOrigin {
		for chunk := range slices.Chunk(p, batchSamples) {
			group.Go(func() error { return o.offerTogether(ctx, chunk, harmless) })
		}
	}
	return group.Wait()
}

// offerTogether goes forward in time, a stretch at once, until a refusal lacks a witness. A probe must be no later than harmless.
func (o *outbox) offerTogether(ctx context.Context, p part, harmless int64) error {
	for {
		request, counts := o.packStreaks(p)
		if request.samples == 0 {
			return nil
		}
		taken, err := o.to.offer(ctx, request.apart())
		if err != nil {
			return err
		}
		if taken {
			for s, count := range counts {
				o.remove(s, count)
				o.streaks.end(s.hash)
			}
			continue
		}
		witnessed, err := o.witness.ask(ctx, anyOf(p).Labels, harmless)
		if err != nil || !witnessed {
			return err
		}
		err = o.settleRefused(ctx, counts)
		if err != nil {
			return err
		}
	}
}

// settleRefused gives up the first samples of some series, unless the receiver takes one of them in the series that reaches furthest.
// Then most may be sound, as at the end of a time that was too old, and all go back to being offered alone.
func (o *outbox) settleRefused(ctx context.Context, counts map[*suspect]int) (err error) {
	tested := slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b *suspect) int {
		return cmp.Compare(a.Samples[counts[a]-1].T, b.Samples[counts[b]-1].T)
	})
	taken := false
	for at := 0; at < counts[tested] && !taken; at++ {
		taken, err = o.offerAhead(ctx, tested, at)
		if err != nil {
			return err
		}
	}
	for s, count := range counts {
		if taken {
			o.streaks.end(s.hash)
		} else {
			o.giveUp(s, count)
			o.streaks.skip(s.hash, count)
		}
	}
	return nil
}

// packStreaks fills a batch from the oldest stretch of the samples that may be skipped, and counts those of each suspect.
func (o *outbox) packStreaks(p part) (request batch, counts map[*suspect]int) {
	skippable := make([]series.Series, len(p))
	for i, s := range p {
		skippable[i].Samples = s.oldest(o.streaks.get(s.hash).skips)
	}
	from := series.Hull(skippable).From
	counts = map[*suspect]int{}
	for i, s := range p {
		if len(skippable[i].Samples) == 0 {
			continue
		}
		end, _ := series.Find(skippable[i].Samples, from+stretchLength.Milliseconds())
		count := request.addRun(s.Labels, s.oldest(end))
		if count > 0 {
			counts[s] = count
		}
	}
	return request, counts
}
