package raw

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// pulses is a store with one pulse.
type pulses struct {
	storage.Querier
	rawclient.Marker
}

func (p pulses) Select(context.Context, bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
	series := p.Series()
	return &oneSeries{series: promql.NewStorageSeries(promql.Series{Metric: series.Labels, Floats: []promql.FPoint{{T: series.Samples[0].T, F: series.Samples[0].F}}})}
}

type oneSeries struct {
	series storage.Series
	read   bool
}

func (s *oneSeries) Next() bool                      { s.read = !s.read; return s.read }
func (s *oneSeries) At() storage.Series              { return s.series }
func (*oneSeries) Err() error                        { return nil }
func (*oneSeries) Warnings() annotations.Annotations { return nil }

func TestTheStoresOwnAPIWaitsForTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := func(verdict pane.Span) *standing {
			return &standing{blocks: &ownBlocks{}, started: time.Now(), store: storage.QueryableFunc(func(int64, int64) (storage.Querier, error) {
				return pulses{storage.NoopQuerier(), rawclient.Marker{Writer: rawclient.PulseWriter, Position: 1, Changed: verdict}}, nil
			})}
		}
		ask := func(s *standing) int {
			reply := httptest.NewRecorder()
			s.guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
			return reply.Code
		}
		require.Equal(t, http.StatusOK, ask(start(pane.Span{From: 1})), "a leader of an earlier release tells it nothing")

		s := start(pane.Span{})
		tell := func(started time.Time, losses ...plan.Loss) {
			body, _ := json.Marshal(rawclient.Standing{Started: started.UnixMilli(), Losses: losses})
			s.serveStanding(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", bytes.NewReader(body)))
		}
		tell(s.started.Add(-time.Hour))
		require.Equal(t, http.StatusServiceUnavailable, ask(s), "that was of the start before")
		tell(s.started, plan.Loss{State: plan.Open})
		require.Equal(t, http.StatusServiceUnavailable, ask(s))
		tell(s.started, plan.Loss{State: plan.Open, Unwatched: true})
		time.AfterFunc(time.Second, func() { tell(s.started) })
		require.Equal(t, http.StatusOK, ask(s))

		for _, calls := range []time.Duration{time.Second, time.Minute} {
			s = start(pane.Span{From: 1})
			time.AfterFunc(calls, func() { tell(s.started.Add(-time.Hour)) })
			require.Equal(t, calls < callWait, ask(s) == http.StatusServiceUnavailable, "a read that comes before the leader's call")
			time.Sleep(calls)
			require.Equal(t, http.StatusServiceUnavailable, ask(s), "the leader knows of a start that this store has no record of")
			tell(s.started)
			require.Equal(t, http.StatusOK, ask(s), "it has replaced that store")
		}
	})
}

func TestADirectWriteWaitsUntilTheCatalogKnowsOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &standing{started: time.Now()}
		write := func() int {
			reply := httptest.NewRecorder()
			s.announce(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))
			return reply.Code
		}
		s.told.Store(&rawclient.Standing{})
		require.Equal(t, http.StatusServiceUnavailable, write())
		require.NotZero(t, s.direct.Load())
		time.AfterFunc(time.Second, func() { s.told.Store(&rawclient.Standing{DirectKnown: time.Since(s.started)}) })
		require.Equal(t, http.StatusOK, write())
		time.Sleep(rawclient.DirectLease)
		require.Equal(t, http.StatusServiceUnavailable, write())
		s.told.Store(&rawclient.Standing{DirectKnown: time.Since(s.started), Losses: []plan.Loss{{State: plan.Open}}})
		require.Equal(t, http.StatusServiceUnavailable, write(), "a second value would replace a lost sample")
	})
}

func TestSamplesFromBeforeAnyClusterCountAsADirectWriteAfterARestart(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := start(t, dir)
	counts := func() bool { return s.Machines(t.Context(), 0, false)[0].Direct > 0 }
	restartAfter := func(series []rawclient.Series, marker *rawclient.Marker) {
		_, err := s.Write(t.Context(), series, marker)
		require.NoError(t, err)
		s.stop()
		s = start(t, dir)
	}
	time.Sleep(100 * time.Millisecond)
	require.False(t, counts(), "it is empty")
	restartAfter([]rawclient.Series{storetest.Series("a", "h", rawclient.Sample{T: now})}, nil)
	require.Eventually(t, counts, time.Minute, 5*time.Millisecond)
	restartAfter(nil, &rawclient.Marker{Writer: plan.CatalogWriter, Position: plan.Position(now)})
	time.Sleep(100 * time.Millisecond)
	require.False(t, counts(), "a cluster has seen them")
}

func TestABackupOfTwelveDaysAgoWaitsForTheLeader(t *testing.T) {
	xfail.Always(t, "a store whose last pulse is over 11 days old takes itself for one that no leader watches")
	pulsed := time.Now().Add(-12 * 24 * time.Hour)
	s := &standing{started: time.Now().Add(-time.Hour), store: storage.QueryableFunc(func(from, _ int64) (storage.Querier, error) {
		if from > pulsed.UnixMilli() {
			return storage.NoopQuerier(), nil
		}
		return pulses{storage.NoopQuerier(), rawclient.Marker{Writer: rawclient.PulseWriter, Position: plan.Position(pulsed.UnixMilli())}}, nil
	})}
	why, _ := s.doubt(t.Context())
	require.NotEmpty(t, why)
}
