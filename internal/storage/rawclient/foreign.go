package rawclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// foreign keeps Store's promises with only Remote Write and Remote Read, which promise less:
//
//   - A store may answer 2xx to an old sample that conflicts with one it holds, and later show either.
//     So samples that are old, or not the newest of their series, are compared first, and conflicts are never sent.
//     A caller with a whole copy of the series can do that itself.
//   - After a 400 it may have kept all, part or none of the request. So the request is read back,
//     and what is missing is sent again in ever smaller parts.
//   - A 400 for one series may come before the others have reached enough replicas, though reads show them.
//     So those are sent again too, until they get a 2xx or an answer of their own.
type foreign struct {
	store storage.Queryable
	send  func(context.Context, []Series) error

	mu sync.Mutex
	// newest maps the hash of a series to a time after which, as far as this client knows, it has no samples.
	newest map[uint64]int64
	// stale maps the hash of a histogram series to a staleness marker of the same type.
	stale map[uint64]*histogram.FloatHistogram
	// confirmed has the fingerprints of the runs that confirm has dealt with, until a write succeeds. So one that
	// takes longer than an attempt is allowed goes on where it stopped.
	confirmed map[fingerprint]time.Time
}

// liveAge is how old a sample may be and still go unread because this client wrote nothing newer.
// Past it, another writer of the series is likely to have moved on, which makes the sample a late one.
const liveAge = time.Minute

// maxRemembered bounds foreign.newest under churn. Forgetting costs one read for each origin.
const maxRemembered = 100_000

const (
	// smallBurst is a number of samples that a store with a rate limit is expected to take at once. Cortex takes 50,000 by default.
	smallBurst    = 10_000
	throttlePause = time.Second
)

// ErrMarkerRefused means that a store which is up would not take a marker.
var ErrMarkerRefused = errors.New("the raw store refused marker")

const tooLarge = "the raw store, or a proxy before it, takes no request as large as this sample; raise its limit on bodies"

const storeSays = "the raw store says: "

const atIngesterLimit = "an ingester of the raw store is at its series limit"

// Some 400s are about a store's present state, not about the data. With overloaded the whole request fails,
// and a retry soon mends that. With selective the store keeps some series and may turn others away for hours.
// A body that could not be read gets a 400 too.
var (
	overloaded = regexp.MustCompile(`(?i)rate limit|too many (requests|inflight|HA replica)|unexpected EOF|i/o timeout|connection reset|deadline exceeded|context canceled`)
	selective  = regexp.MustCompile(seriesLimit.String() + "|" + early.String())
	// Cortex takes a whole push back, with a 500, if one of its series finds an ingester full.
	ingesterFull = regexp.MustCompile(`^[^"{]*ingesters's max series limit reached`)
	early        = regexp.MustCompile(`too far in the future|timestamp too new`)
)

func newForeign(store storage.Queryable, send func(context.Context, []Series) error) *foreign {
	return &foreign{store: store, send: send, newest: map[uint64]int64{}, stale: map[uint64]*histogram.FloatHistogram{}}
}

// attempt is part of a write: series with samples, and where each is in the write.
type attempt struct {
	series []Series
	origin []int
}

func (a *attempt) add(s Series, origin int) {
	if len(s.Samples) > 0 {
		a.series, a.origin = append(a.series, s), append(a.origin, origin)
	}
}

func (a *attempt) samples() (n int) {
	for _, s := range a.series {
		n += len(s.Samples)
	}
	return n
}

// halves needs two samples or more. It cuts a series only if there is no other.
func (a *attempt) halves() []attempt {
	if len(a.series) == 1 {
		older, newer, n := a.series[0], a.series[0], len(a.series[0].Samples)/2
		older.Samples, newer.Samples = older.Samples[:n], newer.Samples[n:]
		return []attempt{{[]Series{older}, a.origin}, {[]Series{newer}, a.origin}}
	}
	n := len(a.series) / 2
	return []attempt{{a.series[:n], a.origin[:n]}, {a.series[n:], a.origin[n:]}}
}

func (f *foreign) write(ctx context.Context, series []Series, marker *Marker, checked bool) ([]Refusal, error) {
	all := attempt{make([]Series, 0, len(series)), make([]int, 0, len(series))}
	f.forgetIfFull()
	var described []Series
	var refusals []Refusal
	for i, s := range series {
		if len(s.Samples) == 0 {
			described = append(described, s)
		}
		s, unsafe := f.adaptHistograms(s)
		if all.add(s, i); len(unsafe) > 0 {
			refusals = append(refusals, Refusal{Series: i, Times: unsafe, Cause: uncounted})
		}
	}
	var conflicts []Refusal
	var err error
	if checked {
		f.advance(all.series)
	} else if all, conflicts, err = f.dropConflicts(ctx, all); err != nil {
		return nil, err
	}
	refused, err := f.settle(ctx, all)
	if err != nil {
		return nil, err
	}
	f.forgetConfirmed(all.series)
	if len(described) > 0 {
		// Metadata that a store refuses is no reason to hold back samples.
		if _, err := f.try(ctx, described); err != nil {
			return nil, err
		}
	}
	if marker != nil {
		refused, err := f.settle(ctx, attempt{[]Series{marker.Series()}, []int{0}})
		if err != nil {
			return nil, err
		}
		if len(refused) > 0 {
			return nil, fmt.Errorf("%w %d of %q: %s; check this machine's clock and the store's limits", ErrMarkerRefused, marker.Position, marker.Writer, refused[0].Cause)
		}
	}
	return slices.Concat(refusals, conflicts, refused), nil
}

func (f *foreign) forgetIfFull() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if max(len(f.newest), len(f.stale)) > maxRemembered {
		clear(f.newest)
		clear(f.stale)
	}
}

// advance keeps newest true of series that are about to be sent unread.
func (f *foreign) advance(series []Series) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.newest) == 0 {
		return
	}
	for _, s := range series {
		hash := s.Labels.Hash()
		if newest, known := f.newest[hash]; known {
			f.newest[hash] = max(newest, s.Samples[len(s.Samples)-1].T)
		}
	}
}

// dropConflicts leaves in the samples that the store already shows, since they may be on too few replicas.
func (f *foreign) dropConflicts(ctx context.Context, all attempt) (attempt, []Refusal, error) {
	var doubtful attempt
	old := time.Now().Add(-liveAge).UnixMilli()
	f.mu.Lock()
	for i, s := range all.series {
		hash := s.Labels.Hash()
		if newest, known := f.newest[hash]; known && s.Samples[0].T > max(newest, old) {
			f.newest[hash] = s.Samples[len(s.Samples)-1].T
		} else {
			doubtful.add(s, i)
		}
	}
	f.mu.Unlock()
	if len(doubtful.series) == 0 {
		return all, nil, nil
	}

	span, learn := f.spanToRead(doubtful.series)
	held, err := CompareAfar(ctx, f.store, doubtful.series, span, learn)
	if err != nil {
		return attempt{}, nil, fmt.Errorf("checking a write against stored samples: %w", err)
	}
	var refusals []Refusal
	f.mu.Lock()
	for j, h := range held {
		s := &all.series[doubtful.origin[j]]
		if newest, known := f.newest[s.Labels.Hash()]; known || learn {
			f.newest[s.Labels.Hash()] = max(newest, h.Newest, s.Samples[len(s.Samples)-1].T)
		}
		if len(h.Conflicts) > 0 {
			refusals = append(refusals, Refusal{Series: all.origin[doubtful.origin[j]], Times: h.Conflicts, Cause: Conflict})
			s.Samples = without(s.Samples, h.Conflicts)
		}
	}
	f.mu.Unlock()
	var rest attempt
	for i, s := range all.series {
		rest.add(s, all.origin[i])
	}
	return rest, refusals, nil
}

// spanToRead reaches to the end of time if a series is new to this client, so as to learn its newest sample.
// For old samples it does not, since that would read all that their origin has written since.
func (f *foreign) spanToRead(series []Series) (span pane.Span, learn bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if span = Hull(series); span.From < time.Now().UnixMilli()-shortRead {
		return span, false
	}
	for _, s := range series {
		if _, known := f.newest[s.Labels.Hash()]; !known {
			return pane.Span{From: span.From, To: EndOfTime}, true
		}
	}
	return span, false
}

// try sends once. It returns the store's reason if that is a refusal.
func (f *foreign) try(ctx context.Context, series []Series) (cause string, err error) {
	for len(series) > 0 && err == nil {
		var now []Series
		now, series = cutAtTypeChange(series)
		err = f.send(ctx, now)
	}
	status, ok := errors.AsType[*statusError](err)
	if !ok || says(status.text, overloaded) {
		return "", err
	}
	switch status.status {
	case http.StatusBadRequest, http.StatusConflict, http.StatusUnprocessableEntity:
		return storeSays + status.text, nil
	case http.StatusRequestEntityTooLarge:
		return tooLarge, nil
	case http.StatusInternalServerError:
		if ingesterFull.MatchString(status.text) {
			return atIngesterLimit, nil
		}
	}
	return "", err
}

// says reports whether a store's message gives a reason. Only its start counts: users' names and labels follow.
func says(text string, reason *regexp.Regexp) bool {
	if i := strings.IndexAny(text, `"'{`); i >= 0 {
		text = text[:i]
	}
	return reason.MatchString(text)
}

// settle sends until the store holds each sample, or has refused it for a reason of its own.
func (f *foreign) settle(ctx context.Context, a attempt) ([]Refusal, error) {
	if len(a.series) == 0 {
		return nil, nil
	}
	cause, err := f.try(ctx, a.series)
	switch {
	case cause == storeSays+unevenLimit:
		return refuseForNow(a, unevenLimit), nil
	case (cause == tooLarge || says(cause, oversized)) && a.samples() > 1:
		return f.settleEach(ctx, a.halves()...)
	case says(cause, oversized):
		return []Refusal{{Series: a.origin[0], Times: Times(a.series[0].Samples), Cause: cause}}, nil
	case isThrottled(err) && a.samples() > smallBurst:
		return f.trickle(ctx, a)
	case cause == atIngesterLimit:
		return f.settleKnown(ctx, a)
	case cause == "":
		return nil, err
	}
	held, err := CompareAfar(ctx, f.store, a.series, Hull(a.series), false)
	if err != nil {
		return nil, fmt.Errorf("reading back a refused write (%s): %w", cause, err)
	}
	if says(cause, selective) {
		return f.settleSelective(ctx, a, held, cause)
	}
	var refusals []Refusal
	var missing, shown attempt
	for i, h := range held {
		if len(h.Conflicts) > 0 {
			refusals = append(refusals, Refusal{Series: a.origin[i], Times: h.Conflicts, Cause: Conflict})
		}
		s := a.series[i]
		missing.add(Series{Labels: s.Labels, Samples: h.Absent}, a.origin[i])
		shown.add(Series{Labels: s.Labels, Samples: without(without(s.Samples, Times(h.Absent)), h.Conflicts)}, a.origin[i])
	}
	unconfirmed, err := f.confirm(ctx, a, shown)
	if err != nil {
		return nil, err
	}
	refusals = append(refusals, unconfirmed...)
	var more []Refusal
	switch n := len(missing.series); {
	case n == 0:
	case n > 1:
		more, err = f.settleEach(ctx, missing.halves()...)
	case len(a.series) == 1 && len(a.series[0].Samples) == 1:
		more = []Refusal{{Series: a.origin[0], Times: []int64{a.series[0].Samples[0].T}, Cause: cause}}
	default:
		more, err = f.settleSeries(ctx, missing.series[0], missing.origin[0])
	}
	return append(refusals, more...), err
}

func isThrottled(err error) bool {
	status, ok := errors.AsType[*statusError](err)
	return ok && status.status == http.StatusTooManyRequests
}

// trickle sends an attempt in small parts, at the rate that the store takes them. A request that is larger than the store's
// burst gets a 429 however long it waits. And were a part to fail, the next try would spend the burst on those before it.
func (f *foreign) trickle(ctx context.Context, a attempt) ([]Refusal, error) {
	var all []Refusal
	for rest := []attempt{a}; len(rest) > 0; {
		if rest[0].samples() > smallBurst {
			rest = append(rest[0].halves(), rest[1:]...)
			continue
		}
		refusals, err := f.settle(ctx, rest[0])
		if err == nil {
			all, rest = append(all, refusals...), rest[1:]
		} else if !isThrottled(err) || !await.Sleep(ctx, throttlePause) {
			return nil, err
		}
	}
	return all, nil
}

// settleSelective refuses for now what the store does not show, without a request for each such series.
// What it does show is sent again: replicas reach their limits apart, so only a 2xx proves that enough of them have it.
func (f *foreign) settleSelective(ctx context.Context, a attempt, held []Held, cause string) ([]Refusal, error) {
	var refusals []Refusal
	var shown attempt
	for i, h := range held {
		s, absent := a.series[i], Times(h.Absent)
		if len(absent) > 0 {
			refusals = append(refusals, Refusal{Series: a.origin[i], Times: absent, Cause: cause, ForNow: true})
		}
		if len(h.Conflicts) > 0 {
			refusals = append(refusals, Refusal{Series: a.origin[i], Times: h.Conflicts, Cause: Conflict})
		}
		s.Samples = without(without(s.Samples, absent), h.Conflicts)
		shown.add(s, a.origin[i])
	}
	var more []Refusal
	var err error
	switch {
	case len(refusals) > 0:
		more, err = f.settle(ctx, shown)
	case len(shown.series) > 1:
		more, err = f.settleEach(ctx, shown.halves()...)
	default:
		more = []Refusal{{Series: a.origin[0], Times: Times(a.series[0].Samples), Cause: cause, ForNow: true}}
	}
	return append(refusals, more...), err
}

// settleKnown sends again the series that the store has had samples of lately, and refuses the others for now.
func (f *foreign) settleKnown(ctx context.Context, a attempt) (refusals []Refusal, _ error) {
	had := make([]bool, len(a.series))
	if len(a.series) > 1 {
		lately := pane.Span{From: time.Now().UnixMilli() - shortRead, To: EndOfTime}
		err := readAfar(ctx, f.store, a.series, lately, func(i int, it chunkenc.Iterator) error {
			had[i] = it.Next() != chunkenc.ValNone
			return it.Err()
		})
		if wire.Is(err, wire.TooLarge) || err == nil && !slices.Contains(had, false) { // Replicas reach their limits apart.
			return f.settleEach(ctx, a.halves()...)
		} else if err != nil {
			return nil, fmt.Errorf("looking for the series of a refused write (%s): %w", atIngesterLimit, err)
		}
	}
	var known attempt
	for i, s := range a.series {
		if had[i] {
			known.add(s, a.origin[i])
		} else {
			refusals = append(refusals, Refusal{Series: a.origin[i], Times: Times(s.Samples), Cause: atIngesterLimit, ForNow: true})
		}
	}
	more, err := f.settle(ctx, known)
	return append(refusals, more...), err
}

// without returns a copy of samples that lacks the given times, which rise.
func without(samples []Sample, times []int64) []Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool {
		_, found := slices.BinarySearch(times, s.T)
		return found
	})
}

func (f *foreign) settleEach(ctx context.Context, attempts ...attempt) ([]Refusal, error) {
	var all []Refusal
	for _, a := range attempts {
		refusals, err := f.settle(ctx, a)
		if err != nil {
			return nil, err
		}
		all = append(all, refusals...)
	}
	return all, nil
}

// settleSeries tries the two ends first. Stores refuse floats for their labels or their age, so if
// both ends are refused then so is all between, and a long series costs two requests.
func (f *foreign) settleSeries(ctx context.Context, s Series, origin int) ([]Refusal, error) {
	part := func(from, to int) (a attempt) {
		a.add(Series{Labels: s.Labels, Samples: s.Samples[from:to]}, origin)
		return a
	}
	n := len(s.Samples)
	ends, err := f.settleEach(ctx, part(0, 1), part(max(n-1, 1), n))
	if err != nil || n <= 2 {
		return ends, err
	}
	floats := !slices.ContainsFunc(s.Samples, func(s Sample) bool { return s.H != nil })
	if floats && len(ends) == 2 && !slices.ContainsFunc(ends, func(r Refusal) bool { return r.Cause == Conflict || r.ForNow }) {
		for _, sample := range s.Samples[1 : n-1] {
			ends[0].Times = append(ends[0].Times, sample.T)
		}
		return ends, nil
	}
	between, err := f.settleEach(ctx, part(1, n/2), part(n/2, n-1))
	return append(ends, between...), err
}
