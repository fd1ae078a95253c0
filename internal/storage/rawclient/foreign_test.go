package rawclient

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// picky is a store that answers 400 to negative values, samples before time 100, and series named "bad".
type picky struct {
	*Memory
	// rollsBack makes one bad sample undo its whole request, as in Prometheus under Remote Write 1.0.
	rollsBack bool
	failure   *statusError
	requests  int
}

func (p *picky) send(ctx context.Context, series []Series) error {
	if p.requests++; p.failure != nil {
		return p.failure
	}
	var kept []Series
	var refusal error
	for _, s := range series {
		good := slices.DeleteFunc(slices.Clone(s.Samples), func(o Sample) bool {
			return o.F < 0 || o.T < 100 || s.Labels.Get(model.MetricNameLabel) == "bad"
		})
		if len(good) < len(s.Samples) {
			refusal = &statusError{status: http.StatusBadRequest, text: `no: series={reason="rate limit"}`}
		}
		kept = append(kept, Series{Labels: s.Labels, Samples: good})
	}
	if refusal == nil || !p.rollsBack {
		// A conflict gets no complaint, as in Cortex.
		_, _ = p.Write(ctx, kept, nil)
	}
	return refusal
}

func (p *picky) client() *Remote {
	return &Remote{foreign: newForeign(storage.QueryableFunc(p.querier), p.send)}
}

func named(name string, samples ...Sample) Series {
	return Series{Labels: labels.FromStrings(model.MetricNameLabel, name, "host", "h"), Samples: samples}
}

func refusedTimes(refusals []Refusal) map[int][]int64 {
	times := map[int][]int64{}
	for _, r := range refusals {
		times[r.Series] = slices.Sorted(slices.Values(append(times[r.Series], r.Times...)))
	}
	return times
}

func TestRefusalsAreExact(t *testing.T) {
	for _, rollsBack := range []bool{false, true} {
		store := &picky{Memory: NewMemory(), rollsBack: rollsBack}
		_, err := store.Write(t.Context(), []Series{named("held", Sample{T: 200, F: 1}, Sample{T: 900, F: 1})}, nil)
		require.NoError(t, err)
		client := store.client()
		series := []Series{
			named("good", Sample{T: 100}, Sample{T: 200}),
			named("bad", Sample{T: 100}, Sample{T: 200}, Sample{T: 300}),
			named("aged", Sample{T: 98}, Sample{T: 99}, Sample{T: 100}, Sample{T: 101}, Sample{T: 102, F: -1}, Sample{T: 103}),
			named("held", Sample{T: 200, F: 2}, Sample{T: 300}),
		}
		refusals, err := client.Write(t.Context(), series, &Marker{Writer: "w", Position: 500})
		require.NoError(t, err)
		refused := refusedTimes(refusals)
		require.Equal(t, map[int][]int64{1: {100, 200, 300}, 2: {98, 99, 102}, 3: {200}}, refused)
		held, err := Compare(t.Context(), store, series, Hull(series), false)
		require.NoError(t, err)
		for i, h := range held {
			require.Len(t, refused[i], len(h.Absent)+len(h.Conflicts), "all else is stored")
		}

		// This is newer than all that the client sent, but not than all that the store holds.
		refusals, err = client.Write(t.Context(), []Series{named("held", Sample{T: 900, F: 2})}, nil)
		require.NoError(t, err)
		require.Equal(t, []Refusal{{Times: []int64{900}, Cause: Conflict}}, refusals)

		_, err = client.Write(t.Context(), nil, &Marker{Writer: "w", Position: 5})
		require.ErrorContains(t, err, "refused marker")
	}
}

func TestLongRefusedSeriesCostsFewRequests(t *testing.T) {
	store, series := &picky{Memory: NewMemory()}, named("bad")
	for i := range int64(1000) {
		series.Samples = append(series.Samples, Sample{T: 100 + i})
	}
	refusals, err := store.client().Write(t.Context(), []Series{series}, nil)
	require.NoError(t, err)
	require.Len(t, refusedTimes(refusals)[0], 1000)
	require.Equal(t, 3, store.requests)
}

func TestWhatTimeCouldMendIsAnError(t *testing.T) {
	for _, failure := range []*statusError{
		{status: 400, text: "ingestion rate limit exceeded"},
		{status: 400, text: "read tcp 10.0.0.1:9009->10.0.0.2:4000: i/o timeout"},
		{status: 302}, {status: 401}, {status: 403}, {status: 404}, {status: 429}, {status: 500}, {status: 503},
	} {
		store := &picky{Memory: NewMemory(), failure: failure}
		_, err := store.client().Write(t.Context(), []Series{named("a", Sample{T: 100})}, &Marker{Writer: "w", Position: 500})
		require.ErrorIs(t, err, failure)
		require.Equal(t, 1, store.requests, "no marker follows")
	}
}

func TestASeriesLimitTurnsAwayOnlyTheNewSeries(t *testing.T) {
	store, requests, full := NewMemory(), 0, true
	// The series "minority" reaches one replica: reads show it, and writes of it fail.
	client := &Remote{foreign: newForeign(storage.QueryableFunc(store.querier), func(ctx context.Context, series []Series) (err error) {
		requests++
		for _, s := range series {
			name := s.Labels.Get(model.MetricNameLabel)
			isNew := full && strings.HasPrefix(name, "new")
			if isNew || full && name == "minority" {
				err = &statusError{status: http.StatusBadRequest, text: "per-user series limit of 5 exceeded"}
			}
			if !isNew {
				_, _ = store.Write(ctx, []Series{s}, nil)
			}
		}
		return err
	})}
	series, want := []Series{named("old", Sample{T: 100}), named("minority", Sample{T: 100})}, map[int][]int64{1: {100}}
	for i := range 500 {
		want[len(series)] = []int64{100, 200}
		series = append(series, named(fmt.Sprint("new", i), Sample{T: 100}, Sample{T: 200}))
	}
	refusals, err := client.Write(t.Context(), series, &Marker{Writer: "w", Position: 500})
	require.NoError(t, err)
	require.Equal(t, want, refusedTimes(refusals))
	require.False(t, slices.ContainsFunc(refusals, func(r Refusal) bool { return !r.ForNow }))
	require.Equal(t, 5, requests, "all, those shown, each of those, and the marker")
	markers, err := store.Markers(t.Context(), "w", 0)
	require.NoError(t, err)
	require.Len(t, markers, 1)

	full = false
	refusals, err = client.Write(t.Context(), series, nil)
	require.NoError(t, err)
	require.Empty(t, refusals)
}

// Cortex answers as soon as one series has failed on enough replicas, whatever has become of the others.
func TestASeriesBesideARefusedOneMustReachEnoughReplicas(t *testing.T) {
	store, down := NewMemory(), &statusError{status: http.StatusInternalServerError, text: "at least 2 live replicas required"}
	client := &Remote{foreign: newForeign(storage.QueryableFunc(store.querier), func(ctx context.Context, series []Series) error {
		good := slices.DeleteFunc(slices.Clone(series), func(s Series) bool { return s.Labels.Get(model.MetricNameLabel) == "bad" })
		_, _ = store.Write(ctx, good, nil) // One replica has it, so reads show it.
		if len(good) < len(series) {
			return &statusError{status: http.StatusBadRequest, text: "too old sample"}
		}
		return down
	})}
	_, err := client.Write(t.Context(), []Series{named("minority", Sample{T: 100}), named("bad", Sample{T: 100})}, nil)
	require.ErrorIs(t, err, down)
}

func TestHistogramsAreAdapted(t *testing.T) {
	f, stale := newForeign(nil, nil), Sample{T: 3, F: staleWhole.Sum}
	s, unsafe := f.adaptHistograms(named("a", Sample{T: 1, H: &histogram.FloatHistogram{ZeroCount: 1}}, Sample{T: 2, H: &histogram.FloatHistogram{}}))
	require.Equal(t, []int64{1}, unsafe)
	require.Len(t, s.Samples, 1)
	s, _ = f.adaptHistograms(named("a", stale))
	require.Same(t, staleWhole, s.Samples[0].H)
	s, _ = f.adaptHistograms(named("b", stale))
	require.Nil(t, s.Samples[0].H)
}

func TestAnOldConflictWithAnotherWriterIsNeverSent(t *testing.T) {
	store := &picky{Memory: NewMemory()}
	first, second := store.client(), store.client()
	_, err := first.Write(t.Context(), []Series{named("x", Sample{T: 100, F: 1})}, nil)
	require.NoError(t, err)
	_, err = second.Write(t.Context(), []Series{named("x", Sample{T: 200, F: 2}, Sample{T: 300, F: 3})}, nil)
	require.NoError(t, err)
	sent := store.requests
	refusals, err := first.Write(t.Context(), []Series{named("x", Sample{T: 200, F: 99})}, nil)
	require.NoError(t, err)
	require.Equal(t, []Refusal{{Times: []int64{200}, Cause: Conflict}}, refusals)
	require.Equal(t, sent, store.requests)
}

func TestUsersTextIsNoReason(t *testing.T) {
	for _, text := range []string{
		`err: too old sample. series={reason="rate limit and so on, cut short`,
		`series has too many labels (actual: 300, limit: 257) series: 'cortex_limits_max_series{a="b"}'`,
	} {
		store := &picky{Memory: NewMemory(), failure: &statusError{status: http.StatusBadRequest, text: text}}
		refusals, err := store.client().Write(t.Context(), []Series{named("a", Sample{T: 100})}, nil)
		require.NoError(t, err)
		require.False(t, refusals[0].ForNow)
	}
}

func TestARequestThatIsTooLargeIsHalved(t *testing.T) {
	store := NewMemory()
	client := &Remote{foreign: newForeign(storage.QueryableFunc(store.querier), func(ctx context.Context, series []Series) error {
		if len(series) > 2 {
			return &statusError{status: http.StatusRequestEntityTooLarge}
		}
		_, err := store.Write(ctx, series, nil)
		return err
	})}
	series := []Series{named("a", Sample{T: 1}), named("b", Sample{T: 1}), named("c", Sample{T: 1})}
	refusals, err := client.Write(t.Context(), series, nil)
	require.NoError(t, err)
	require.Empty(t, refusals)
	held, err := Compare(t.Context(), store, series, Hull(series), false)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(held, func(h Held) bool { return len(h.Absent) > 0 }))
}

func TestASeriesThatIsTooLargeIsCutUntilOnlyASampleIs(t *testing.T) {
	store := NewMemory()
	client := &Remote{foreign: newForeign(storage.QueryableFunc(store.querier), func(ctx context.Context, series []Series) error {
		if s := series[0].Samples; len(s) > 2 || slices.ContainsFunc(s, func(s Sample) bool { return s.T == 3 }) {
			return &statusError{status: http.StatusRequestEntityTooLarge}
		}
		_, err := store.Write(ctx, series, nil)
		return err
	})}
	series := []Series{named("a", Sample{T: 1}, Sample{T: 2}, Sample{T: 3}, Sample{T: 4}, Sample{T: 5})}
	refusals, err := client.Write(t.Context(), series, nil)
	require.NoError(t, err)
	require.Equal(t, []Refusal{{Times: []int64{3}, Cause: tooLarge}}, refusals)
	held, err := Compare(t.Context(), store, series, Hull(series), false)
	require.NoError(t, err)
	require.Equal(t, []int64{3}, Times(held[0].Absent))

	// A store that takes nothing must not make a sender drop its samples.
	_, err = client.Write(t.Context(), nil, &Marker{Writer: "w", Position: 3})
	require.ErrorContains(t, err, "refused marker")
}

func TestAWriteLargerThanTheBurstGetsThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, limit := NewMemory(), rate.NewLimiter(25_000, 50_000) // Cortex's defaults
		client := &Remote{foreign: newForeign(storage.QueryableFunc(store.querier), func(ctx context.Context, series []Series) error {
			if !limit.AllowN(time.Now(), (&attempt{series: series}).samples()) {
				return &statusError{status: http.StatusTooManyRequests, text: "ingestion rate limit (25000) exceeded"}
			}
			_, err := store.Write(ctx, series, nil)
			return err
		})}
		series := []Series{named("a"), named("b"), named("c")}
		for i := range 165_000 {
			series[i%3].Samples = append(series[i%3].Samples, Sample{T: int64(i)})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // an agent's first attempt
		defer cancel()
		refusals, err := client.Write(ctx, series, nil)
		require.NoError(t, err)
		require.Empty(t, refusals)
		held, err := Compare(t.Context(), store, series, Hull(series), false)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(held, func(h Held) bool { return len(h.Absent) > 0 }))

		limit.SetBurst(0)
		_, err = client.Write(ctx, series, nil)
		require.True(t, Unavailable(err), "a store that stays shut is still an error: %v", err)
	})
}

func TestSamplesDroppedAsDuplicatesAreNotAcknowledged(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "replicas did not mach, rejecting sample: replica=b, elected=a", http.StatusAccepted)
	}))
	defer server.Close()
	client, err := Dial(Config{URL: server.URL, WriteURL: server.URL})
	require.NoError(t, err)
	series := []Series{named("a", Sample{T: 1})}
	_, err = client.WriteChecked(t.Context(), series, Encode(series))
	require.ErrorContains(t, err, "accept_ha_samples")
}
