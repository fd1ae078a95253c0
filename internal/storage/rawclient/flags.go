package rawclient

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"golang.org/x/sync/errgroup"
)

const (
	// LongestFlag is how long a flag can count.
	LongestFlag = 3 * time.Minute
	// FlagKeyBits is how many bits of its key a flag keeps.
	FlagKeyBits = 40

	flagPrefix = "@flag/"
	// lotsPerRing bounds the series that a member's flags take.
	lotsPerRing = 256
	// A flag's end is stored as the seconds after its position, which may be ahead of the clock, plus lifeBias.
	lifeBits, lifeBias = 12, 1 << 11
	// furthestAhead is the most that a store takes.
	furthestAhead = 10 * time.Minute
)

// Flag is a member's word that it is writing, or wants to write, series that others write too. A store shows a write to every
// later read, so of two members that each raise a flag and then look, one at least sees the other's. docs/formats/markers.md has the format.
type Flag struct {
	Member string
	// At orders a member's flags, of which the newest counts, and Until is when that lapses. Both are by FlagStore.CommonTime.
	// Until is kept to the second, and is 0 for a flag that is down.
	At, Until int64
	// Key is the same for writes that are known not to contradict each other.
	Key uint64
	// Waiting means that the member only holds its place in line.
	Waiting bool
}

// FlagStore keeps flags beside the series that they are about. Origins share them in lots.
type FlagStore interface {
	// CommonTime reads the clock of the part of the store that holds an origin.
	CommonTime(ctx context.Context, origin string) (time.Time, error)
	// SetFlag stores a flag in the lots of some origins.
	SetFlag(ctx context.Context, origins []string, flag Flag) error
	// Flags returns each member's newest flag in each of those lots, if that may still count at a time.
	Flags(ctx context.Context, origins []string, now int64) ([]Flag, error)
}

// SetFlag implements FlagStore.
func (r *Remote) SetFlag(ctx context.Context, origins []string, flag Flag) error {
	return r.eachHolder(ctx, origins, func(ctx context.Context, ring *Remote, origins []string) error {
		refusals, err := ring.write(ctx, flag.series(origins), nil, true)
		if len(refusals) > 0 {
			return fmt.Errorf("%w %d, a flag: %s", ErrMarkerRefused, flag.At, refusals[0].Cause)
		}
		return err
	})
}

// Flags implements FlagStore.
func (r *Remote) Flags(ctx context.Context, origins []string, now int64) (all []Flag, _ error) {
	var mu sync.Mutex
	err := r.eachHolder(ctx, origins, func(ctx context.Context, ring *Remote, origins []string) error {
		some, err := readFlags(ctx, ring.withMarkers(), origins, now)
		mu.Lock()
		defer mu.Unlock()
		all = append(all, some...)
		return err
	})
	return all, err
}

// eachHolder calls f at once for each ring that holds some of the origins, with those.
func (r *Remote) eachHolder(ctx context.Context, origins []string, f func(context.Context, *Remote, []string) error) error {
	held := map[int][]string{}
	for _, origin := range origins {
		i := RingOf(r, origin)
		held[i] = append(held[i], origin)
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, origins := range held {
		group.Go(func() error {
			ring, err := r.ring(ctx, i)
			if err != nil {
				return err
			}
			return f(ctx, ring, origins)
		})
	}
	return group.Wait()
}

// CommonTime implements FlagStore.
func (*Memory) CommonTime(context.Context, string) (time.Time, error) { return time.Now(), nil }

// SetFlag implements FlagStore.
func (m *Memory) SetFlag(ctx context.Context, origins []string, flag Flag) error {
	_, err := m.Write(ctx, flag.series(origins), nil)
	return err
}

// Flags implements FlagStore.
func (m *Memory) Flags(ctx context.Context, origins []string, now int64) ([]Flag, error) {
	return readFlags(ctx, storage.QueryableFunc(m.querier), origins, now)
}

// Origins returns those of some series, each once.
func Origins(series []Series) []string {
	found := map[string]bool{}
	for _, s := range series {
		found[Origin(s.Labels)] = true
	}
	return slices.Sorted(maps.Keys(found))
}

func lotsOf(origins []string) (lots []string) {
	for _, origin := range origins {
		lots = append(lots, strconv.FormatUint(xxhash.Sum64String(origin)%lotsPerRing, 10))
	}
	slices.Sort(lots)
	return slices.Compact(lots)
}

func (f Flag) series(origins []string) (all []Series) {
	var value uint64
	if f.Until != 0 {
		life := min(max(f.Until/1000-f.At/1000+lifeBias, 1), 1<<lifeBits-1)
		if value = (f.Key%(1<<FlagKeyBits)<<lifeBits | uint64(life)) << 1; f.Waiting {
			value++
		}
	}
	for _, lot := range lotsOf(origins) {
		s := Marker{Writer: flagPrefix + lot + "/" + f.Member}.Series()
		s.Samples[0] = Sample{T: f.At, F: float64(value)}
		all = append(all, s)
	}
	return all
}

func readFlags(ctx context.Context, store storage.Queryable, origins []string, now int64) (flags []Flag, _ error) {
	q, err := store.Querier(now-LongestFlag.Milliseconds(), now+furthestAhead.Milliseconds())
	if err != nil {
		return nil, err
	}
	defer q.Close()
	lots := labels.MustNewMatcher(labels.MatchRegexp, writerLabel, flagPrefix+"(?:"+strings.Join(lotsOf(origins), "|")+")/.*")
	set := q.Select(ctx, false, nil, equal(model.MetricNameLabel, MarkerName), lots)
	var it chunkenc.Iterator
	for set.Next() {
		var flag Flag
		var value float64
		for it = set.At().Iterator(it); it.Next() == chunkenc.ValFloat; {
			flag.At, value = it.At()
		}
		if err := it.Err(); err != nil {
			return nil, err
		}
		if bits := uint64(value); bits != 0 {
			flag.Until = (flag.At/1000 + int64(bits>>1%(1<<lifeBits)) - lifeBias) * 1000
			flag.Key, flag.Waiting = bits>>(1+lifeBits), bits&1 == 1
		}
		_, flag.Member, _ = strings.Cut(strings.TrimPrefix(set.At().Labels().Get(writerLabel), flagPrefix), "/")
		flags = append(flags, flag)
	}
	return flags, set.Err()
}
