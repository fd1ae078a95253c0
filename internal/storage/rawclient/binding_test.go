package rawclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// bound returns a client of the cluster with an identity.
func bound(r *Remote, id string) *Remote {
	r.Bind(func(context.Context, bool) (string, error) { return id, nil })
	return r
}

func stampedStore(t *testing.T, stores ...*standard) *Remote {
	r := bound(dialStandard(t, stores...), "ours")
	require.NoError(t, r.Stamp(t.Context(), "ours", plan.Position(time.Now().UnixMilli())))
	return r
}

func writeAged(t *testing.T, r *Remote, age time.Duration, h *histogram.FloatHistogram) error {
	_, err := r.Write(t.Context(), []Series{named("m", Sample{T: time.Now().Add(-age).UnixMilli(), H: h})}, nil)
	return err
}

func TestOnlyTheStampedStoreIsWrittenOrRead(t *testing.T) {
	a, b, empty := newStandard(t), newStandard(t), newStandard(t)
	require.NoError(t, writeAged(t, stampedStore(t, a, b), 0, nil))
	for name, r := range map[string]*Remote{
		"an empty store":      bound(dialStandard(t, empty), "ours"),
		"another cluster's":   bound(dialStandard(t, a, b), "theirs"),
		"one ring of several": bound(dialStandard(t, a), "ours"),
		"rings out of order":  bound(dialStandard(t, b, a), "ours"),
	} {
		require.ErrorIs(t, writeAged(t, r, 0, nil), ErrOtherStore, name)
		_, err := r.Markers(t.Context(), "w", 0)
		require.ErrorIs(t, err, ErrOtherStore, name)
	}
	require.Empty(t, empty.series, "nothing was sent to it")
}

func TestAStoreThatIsSwappedUnderAClientIsRefused(t *testing.T) {
	s := newStandard(t)
	r := stampedStore(t, s)
	require.NoError(t, writeAged(t, r, 0, nil))
	before := s.requests.Load()
	_, err := r.Markers(t.Context(), "w", 0)
	require.NoError(t, err)
	require.EqualValues(t, 1, s.requests.Load()-before, "a check holds while the connection does")

	s.mu.Lock()
	clear(s.series)
	s.mu.Unlock()
	s.server.CloseClientConnections()
	_, err = r.Markers(t.Context(), "w", 0)
	require.ErrorIs(t, err, ErrOtherStore)
}

func TestAStoreThatIsSwappedBehindAProxyAcknowledgesNoWrite(t *testing.T) {
	for _, swapped := range []string{"/", "/push"} { // all that the proxy passes on, or only writes
		ours, other := newStandard(t), newStandard(t)
		var swap atomic.Bool
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", ours.server.Listener.Addr().String()
			if swap.Load() && strings.HasPrefix(r.In.URL.Path, swapped) {
				r.Out.URL.Host = other.server.Listener.Addr().String()
			}
		}})
		defer proxy.Close()
		stampedStore(t, ours)
		r, err := Dial(Config{URL: proxy.URL, WriteURL: proxy.URL + "/push"})
		require.NoError(t, err)
		r, at := bound(r, "ours"), plan.Position(time.Now().UnixMilli()-1000)
		write := func() error {
			at++
			series := []Series{named("m", Sample{T: int64(at)})}
			if _, err := r.WriteChecked(t.Context(), series, Encode(series)); err != nil {
				return err
			}
			_, err := r.Write(t.Context(), nil, &Marker{Writer: "a", Position: at})
			return err
		}
		for range 3 { // until it has all its connections
			require.NoError(t, write())
		}
		swap.Store(true)
		for range 3 {
			require.Error(t, write(), swapped)
		}
		swap.Store(false)
		require.NoError(t, write())
	}
}

func TestAnotherRunOfTheEmbeddedStoreIsCheckedAfresh(t *testing.T) {
	ours, other := newStandard(t), newStandard(t)
	stampedStore(t, ours)
	var behind atomic.Pointer[standard]
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(RunHeader, behind.Load().url)
		behind.Load().server.Config.Handler.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	r, err := Dial(Config{URL: proxy.URL})
	require.NoError(t, err)
	r = bound(r, "ours")
	behind.Store(ours)
	for range 3 {
		_, err = r.Markers(t.Context(), "w", 0)
		require.NoError(t, err)
	}
	behind.Store(other)
	_, err = r.Markers(t.Context(), "w", 0)
	require.ErrorIs(t, err, ErrOtherStore)
}

func TestAnOldStampStillCounts(t *testing.T) {
	r := bound(dialStandard(t, newStandard(t)), "ours")
	require.NoError(t, r.Stamp(t.Context(), "ours", plan.Position(time.Now().Add(-30*24*time.Hour).UnixMilli())))
	require.NoError(t, writeAged(t, r, 0, nil))
}

func TestWhatAStoreDoesNotShowIsNotAcknowledged(t *testing.T) {
	// The standard store drops native histograms, as Cortex does by default.
	s := newStandard(t)
	r := stampedStore(t, s)
	require.NoError(t, writeAged(t, r, 14*time.Hour, nil))
	for _, err := range []error{r.Probe(t.Context()), writeAged(t, r, 0, &histogram.FloatHistogram{}), writeAged(t, r, -5*time.Second, &histogram.FloatHistogram{})} {
		require.ErrorIs(t, err, ErrUnfit)
		require.ErrorContains(t, err, "enable_native_histograms")
	}

	s.hidesAfter.Store(int64(13 * time.Hour))
	require.NoError(t, writeAged(t, r, time.Hour, nil), "the setting has changed with no restart")
	err := writeAged(t, r, 14*time.Hour, nil)
	require.ErrorIs(t, err, ErrUnfit)
	require.ErrorContains(t, err, "query_ingesters_within")
}

func TestWritesThatGoToAnotherStoreThanReadsAreNotAcknowledged(t *testing.T) {
	read, written := newStandard(t), newStandard(t)
	stampedStore(t, read)
	r, err := Dial(Config{URL: read.url, WriteURL: written.url + "/push"})
	require.NoError(t, err)
	require.ErrorContains(t, writeAged(t, bound(r, "ours"), 0, nil), "name one store")
}

func TestARepeatedSampleDoesNotVouchForTheWriteAddress(t *testing.T) {
	read, written := newStandard(t), newStandard(t)
	repeat := []Series{named("x", Sample{T: time.Now().UnixMilli() - 1000})}
	_, err := stampedStore(t, read).Write(t.Context(), repeat, nil)
	require.NoError(t, err)
	r, err := Dial(Config{URL: read.url, WriteURL: written.url + "/push"})
	require.NoError(t, err)
	r = bound(r, "ours")
	for range 3 { // until it has all its connections
		_, err = r.Write(t.Context(), repeat, nil)
		require.NoError(t, err)
	}
	_, err = r.Write(t.Context(), nil, &Marker{Writer: "a", Position: plan.Position(time.Now().UnixMilli() - 1)})
	require.ErrorIs(t, err, ErrUnfit)
}
