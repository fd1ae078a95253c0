package export

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// keeping is what a receiver stores of a request that it refuses.
type keeping int

const (
	keepsNothing keeping = iota
	keepsOtherEntries
	keepsOtherSamples
	keepsUpToTheFirstBadEntry
)

type sampleKey struct {
	series string
	t      int64
}

// moody is a receiver whose habits a test chooses. Its refusals have the words of every real one, whatever their cause.
type moody struct {
	bad   func(name labels.Labels, t int64) bool
	keeps keeping
	// ordered refuses what is older than its series' newest sample, or an hour older than the newest of all.
	ordered      bool
	refusesEmpty bool
	maxSamples   int
	// An outage begins at the request of that number, and refuses everything. With takesEmpty it spares requests without samples.
	outageAt   int
	outageFor  time.Duration
	takesEmpty bool

	mu         sync.Mutex
	outageEnds time.Time
	requests   int
	newest     int64
	last       map[string]int64
	stored     map[sampleKey]int
	// takes has the requests whose samples were taken, and refusedAlone those that had only one sample, by their numbers.
	takes        []int
	refusedAlone map[sampleKey][]int
}

func (r *moody) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body)
	plain, _ := snappy.Decode(nil, body)
	var write prompb.WriteRequest
	_ = write.Unmarshal(plain)
	response := httptest.NewRecorder()
	if !r.take(write.Timeseries) {
		http.Error(response, `user=1: out of bounds, too old for metric "m" (err-mimir-sample)`, http.StatusBadRequest)
	}
	time.Sleep(10 * time.Millisecond)
	return response.Result(), nil
}

func (r *moody) take(entries []prompb.TimeSeries) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests++
	if r.requests == r.outageAt {
		r.outageEnds = time.Now().Add(r.outageFor)
	}
	down := time.Now().Before(r.outageEnds)
	if len(entries) == 0 {
		return !r.refusesEmpty && (!down || r.takesEmpty)
	}
	all, kept := r.judge(entries)
	if down || r.maxSamples > 0 && len(all) > r.maxSamples || r.keeps == keepsNothing && len(kept) < len(all) {
		kept = nil
	}
	for _, key := range kept {
		r.stored[key]++
		r.last[key.series] = max(r.last[key.series], key.t)
		r.newest = max(r.newest, key.t)
	}
	switch {
	case len(kept) == len(all):
		r.takes = append(r.takes, r.requests)
	case len(all) == 1:
		r.refusedAlone[all[0]] = append(r.refusedAlone[all[0]], r.requests)
	}
	return len(kept) == len(all)
}

func (r *moody) judge(entries []prompb.TimeSeries) (all, kept []sampleKey) {
	for _, entry := range entries {
		name := entry.ToLabels(&labels.ScratchBuilder{}, nil)
		text := name.String()
		spoiled := r.keeps == keepsUpToTheFirstBadEntry && len(kept) < len(all)
		var good []sampleKey
		for _, s := range entry.Samples {
			key := sampleKey{text, s.Timestamp}
			all = append(all, key)
			late := r.ordered && (key.t < r.last[text] || key.t < r.newest-time.Hour.Milliseconds())
			if !late && !r.bad(name, key.t) {
				good = append(good, key)
			}
		}
		if !spoiled && (len(good) == len(entry.Samples) || r.keeps == keepsOtherSamples) {
			kept = append(kept, good...)
		}
	}
	return all, kept
}

// refusedAroundATake reports whether a sample was refused alone both before and after another was taken.
func (r *moody) refusedAroundATake(key sampleKey) bool {
	refusals := r.refusedAlone[key]
	return len(refusals) > 1 && slices.ContainsFunc(r.takes, func(n int) bool { return refusals[0] < n && n < refusals[len(refusals)-1] })
}

func (r *moody) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.requests
}

// sendTo stops the export, and gives it another receiver.
func (s *scene) sendTo(r *moody) {
	s.stop()
	r.last, r.stored, r.refusedAlone = map[string]int64{}, map[sampleKey]int{}, map[sampleKey][]int{}
	s.export.HTTP = &http.Client{Transport: r}
}

// beat writes a sound sample every 15 s for a time.
func (s *scene) beat(length time.Duration) {
	for range length / (15 * time.Second) {
		time.Sleep(15 * time.Second)
		s.raw.Write(samplesOf(1, 0, "host", "beat"))
	}
}

// requireArrived checks that the receiver has each sample that it does not find bad. It returns the others.
func (r *moody) requireArrived(t require.TestingT, written []series.Series) (bad []sampleKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, one := range written {
		for _, sample := range one.Samples {
			key := sampleKey{one.Labels.String(), sample.T}
			if r.bad(one.Labels, sample.T) {
				bad = append(bad, key)
			} else if r.stored[key] == 0 {
				require.Fail(t, "a sound sample is missing", "%v", key)
			}
		}
	}
	return bad
}

func randomReceiver(random *rand.Rand, written []series.Series) *moody {
	r := &moody{keeps: keeping(random.IntN(4)), ordered: random.IntN(2) == 0, outageAt: 1 + random.IntN(1<<random.IntN(10))}
	r.outageFor = 30 * time.Millisecond << random.IntN(12)
	if random.IntN(4) == 0 {
		r.maxSamples = 1 + random.IntN(20)
	}
	// TestAnOutageOfAnOrderedReceiverCostsNoSoundSample has the ordered receivers that take empty requests in an outage.
	if !r.ordered {
		r.takesEmpty = random.IntN(2) == 0
	}
	// A receiver that refuses empty requests looks like a wrong address until it takes a sample, and an old backlog holds those back.
	r.refusesEmpty = !r.ordered && time.Since(time.UnixMilli(series.Hull(written).From)) < maxLead && random.IntN(2) == 0
	bad := map[sampleKey]bool{}
	ofSeries, ofSamples := random.Float64()*random.Float64(), random.Float64()*random.Float64()/2
	for _, one := range written {
		isBad, firstGood := random.Float64() < ofSeries, random.IntN(len(one.Samples))*random.IntN(2)
		for i, sample := range one.Samples {
			bad[sampleKey{one.Labels.String(), sample.T}] = isBad || i < firstGood || random.Float64() < ofSamples
		}
	}
	r.bad = func(name labels.Labels, t int64) bool { return bad[sampleKey{name.String(), t}] }
	return r
}

func TestOnlyASampleThatWasRefusedAloneAmongTakenOnesIsGivenUp(t *testing.T) {
	seeds := 20
	if longtest.Wanted() {
		seeds = 200
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inScene(t, func(s *scene) {
				random := rand.New(rand.NewPCG(seed, 23))
				var written []series.Series
				spread := 1 << random.IntN(8)
				for n := range 1 + random.IntN(40) {
					age := time.Duration(10+random.IntN(spread)) * time.Minute
					length := time.Duration(1+random.IntN(10)) * time.Minute
					written = append(written, eachMinute(age, age-length, "host", fmt.Sprint(random.IntN(4)), "n", fmt.Sprint(n)))
				}
				r := randomReceiver(random, written)
				s.sendTo(r)
				s.raw.Write(written...)
				for range random.IntN(3) {
					s.start()
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
					s.stop()
				}
				s.start()
				s.beat(4 * time.Minute)
				time.Sleep(r.outageFor + time.Minute) // The outage may have begun with the last beat.
				s.Logf("keeps %d, ordered %v, outage at %d for %v, of %d requests", r.keeps, r.ordered, r.outageAt, r.outageFor, r.count())
				for _, key := range r.requireArrived(s, written) {
					require.True(s, r.refusedAroundATake(key), "%v", key)
				}
				held := newOutbox(nil, s.export.Held)
				require.NoError(s, held.load())
				require.Empty(s, held.suspects, "the search ends")
				r.mu.Lock()
				defer r.mu.Unlock()
				for key, count := range r.stored {
					require.True(s, count == 1 || r.keeps != keepsNothing, "%v was repeated", key)
				}
			})
		})
	}
}

func hasLabel(label string) func(labels.Labels, int64) bool {
	return func(name labels.Labels, _ int64) bool { return name.Has(label) }
}

// many returns some series of one host, with a sample each minute.
func many(count int, from, to time.Duration, more ...string) (all []series.Series) {
	for n := range count {
		all = append(all, eachMinute(from, to, append([]string{"n", fmt.Sprint(n)}, more...)...))
	}
	return all
}

func TestAReceiverThatRefusesEverythingLosesNoBacklog(t *testing.T) {
	for _, c := range []struct {
		takesEmpty bool
		series     int
		age        time.Duration
	}{{false, 300, 55 * time.Minute}, {true, 300, 55 * time.Minute}, {true, 100, 5 * time.Hour}} {
		inScene(t, func(s *scene) {
			r := &moody{bad: hasLabel("bad"), outageAt: 1, outageFor: 20 * time.Minute, takesEmpty: c.takesEmpty}
			s.sendTo(r)
			written := many(c.series, c.age, 0, "host", "h")
			s.raw.Write(written...)
			s.start()
			s.beat(23 * time.Minute)
			r.requireArrived(s, written)
		})
	}
}

func TestASearchHoldsUpNoOtherSeries(t *testing.T) {
	inScene(t, func(s *scene) {
		r := &moody{bad: hasLabel("bad")}
		s.sendTo(r)
		sound := many(1, time.Minute, 0, "host", "other")
		s.raw.Write(append(many(200, 20*time.Minute, 10*time.Minute, "host", "h", "bad", "1"), sound...)...)
		s.start()
		time.Sleep(time.Second)
		r.requireArrived(s, sound)
	})
}

func TestALastingRefusalCostsFewRequestsAndEndsWhenTheReceiverRelents(t *testing.T) {
	inScene(t, func(s *scene) {
		relents := time.Now().Add(20 * time.Minute).UnixMilli()
		r := &moody{bad: func(name labels.Labels, t int64) bool { return name.Has("bad") || name.Has("dotted") && t < relents }}
		s.sendTo(r)
		s.start()
		var written []series.Series
		scrape := func(times int) {
			for range times {
				time.Sleep(15 * time.Second)
				all := slices.Concat(
					many(1000, time.Millisecond, 0, "host", "h", "dotted", "1"),
					many(1, time.Millisecond, 0, "host", "h", "bad", "1"), many(10, time.Millisecond, 0, "host", "h"),
				)
				written = append(written, all...)
				s.raw.Write(all...)
			}
		}
		scrape(40)
		before := r.count()
		scrape(40)
		require.Less(s, r.count()-before, 2*5*1000, "each series is tested alone at most twice, in five requests")
		scrape(4)
		s.beat(time.Minute)
		r.requireArrived(s, slices.DeleteFunc(written, func(one series.Series) bool { return one.Labels.Has("dotted") && one.Samples[0].T < relents }))
	})
}

// Others have fed the receiver meanwhile, so it takes nothing for hours of the backlog, which are more than the allowance.
func TestABacklogThatIsTooOldForHoursEndsWithWhatIsNot(t *testing.T) {
	inScene(t, func(s *scene) {
		oldest := time.Now().Add(-time.Hour).UnixMilli()
		r := &moody{bad: func(_ labels.Labels, t int64) bool { return t < oldest }}
		s.sendTo(r)
		written := many(100, 10*time.Hour, 0, "host", "h")
		s.raw.Write(written...)
		s.start()
		s.beat(7 * time.Minute)
		r.requireArrived(s, written)
		require.Less(s, r.count(), 54_000, "the number of samples that are too old")
	})
}
