package raw

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func TestContract(t *testing.T) {
	dir := t.TempDir()
	first := start(t, dir)
	t.Run("new", func(t *testing.T) { storetest.Run(t, first) })
	first.stop()
	t.Run("restarted", func(t *testing.T) { storetest.Run(t, start(t, dir)) })
}

// opened is a store without HTTP, so that a test can reach its disk and its database.
type opened struct {
	*store
	stop func()
}

func open(t *testing.T, dir string, adjust ...func(*store)) opened {
	t.Helper()
	s, err := openStore(dir, defaultRetention, slog.New(slog.NewTextHandler(t.Output(), nil)))
	require.NoError(t, err)
	for _, f := range adjust {
		f(s)
	}
	ctx, cancel := context.WithCancel(context.Background())
	started, done := make(chan struct{}), make(chan error, 1)
	go func() { done <- s.run(ctx, sync.OnceFunc(func() { close(started) })) }()
	select {
	case <-started:
	case err := <-done:
		require.NoError(t, err)
	}
	o := opened{s, sync.OnceFunc(func() { cancel(); require.NoError(t, <-done) })}
	t.Cleanup(o.stop)
	return o
}

// writeRandom makes seeded writes to the store and to a model of it, and compares their refusals.
func (o opened) writeRandom(t *testing.T, random *rand.Rand, model *rawclient.Memory, now int64, writes int) {
	t.Helper()
	for range writes {
		for _, s := range storetest.RandomWrite(random, "h", now) {
			want, _ := model.Write(t.Context(), []rawclient.Series{s}, nil)
			got, err := o.write(t.Context(), []rawclient.Series{s}, nil)
			require.NoError(t, err)
			require.Equal(t, storetest.Refused(want), storetest.Refused(got))
		}
	}
}

func TestFirstValueWinsAcrossCompactions(t *testing.T) {
	s, model, random := open(t, t.TempDir()), rawclient.NewMemory(), rand.New(rand.NewPCG(1, 1))
	// Starting in the past makes the head itself move on.
	for _, age := range []time.Duration{7 * time.Hour, 4 * time.Hour, 4 * time.Hour, 0, 0} {
		s.writeRandom(t, random, model, time.Now().Add(-age).Truncate(time.Hour).UnixMilli(), 40)
		require.NoError(t, s.db.compact(t.Context(), true))
		storetest.RequireSame(t, storetest.Read(t, model, "h"), storetest.Read(t, s, "h"))
	}
}

func TestRacingWritersAgreeOnTheWinner(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	for i := range int64(40) {
		at := now - i%2*3*3600_000 + i
		var winners sync.Map
		var writers sync.WaitGroup
		for value := range 4 {
			writers.Go(func() {
				refusals, err := s.write(t.Context(), []rawclient.Series{storetest.Series("a", "h", rawclient.Sample{T: at, F: float64(value)})}, nil)
				if assert.NoError(t, err) && len(refusals) == 0 {
					winners.Store(float64(value), true)
				}
			})
		}
		writers.Wait()
		held := storetest.Read(t, s, "h")["a"]
		place, found := rawclient.Find(held, at)
		require.True(t, found)
		for value := range 4 {
			_, won := winners.Load(float64(value))
			require.Equal(t, held[place].F == float64(value), won)
		}
	}
}

func TestAgeLimits(t *testing.T) {
	s, now := start(t, t.TempDir()), time.Now()
	at := func(d time.Duration) int64 { return now.Add(d).UnixMilli() }
	_, err := s.Write(t.Context(), nil, &rawclient.Marker{Writer: "w", Position: plan.Position(at(0))})
	require.NoError(t, err)
	refusals, err := s.Write(t.Context(), []rawclient.Series{storetest.Series("a", "h",
		rawclient.Sample{T: at(-107 * time.Hour)}, rawclient.Sample{T: at(-101 * time.Hour)}, rawclient.Sample{T: at(-51 * time.Hour)}, rawclient.Sample{T: at(24 * time.Hour)})}, nil)
	require.NoError(t, err)
	require.Equal(t, map[int][]int64{0: {at(-107 * time.Hour), at(24 * time.Hour)}}, storetest.Refused(refusals))

	_, err = s.Write(t.Context(), []rawclient.Series{storetest.Series("b", "h", rawclient.Sample{T: at(0)})},
		&rawclient.Marker{Writer: "w", Position: plan.Position(at(time.Hour))})
	require.ErrorContains(t, err, "check both clocks")
	storetest.RequireSame(t, map[string][]rawclient.Sample{"a": {{T: at(-101 * time.Hour)}, {T: at(-51 * time.Hour)}}}, storetest.Read(t, s, "h"))
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	var free atomic.Uint64
	free.Store(1 << 30)
	s := open(t, t.TempDir(), func(s *store) {
		s.space = func() (uint64, uint64, error) { return free.Load(), 1 << 40, nil }
	})
	now := time.Now().UnixMilli()
	write := func(at int64) error {
		_, err := s.write(t.Context(), []rawclient.Series{storetest.Series("a", "h", rawclient.Sample{T: at})}, nil)
		return err
	}
	require.NoError(t, write(now))
	free.Store(1 << 20)
	require.ErrorIs(t, write(now+1), syscall.ENOSPC)
	require.ErrorIs(t, s.ready(), syscall.ENOSPC)
	require.Len(t, storetest.Read(t, s, "h")["a"], 1, "reads go on")
	free.Store(1 << 30)
	require.NoError(t, write(now+1))
}

func TestDirectoryIsGuarded(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	_, err := openStore(dir, defaultRetention, s.log)
	require.ErrorContains(t, err, "another raw store")
	s.stop()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "raw.format"), []byte("terrace-raw 2\n"), 0o644))
	_, err = openStore(dir, defaultRetention, s.log)
	require.ErrorContains(t, err, "run the version that wrote it")
}

func TestPublicAPI(t *testing.T) {
	dir, now := t.TempDir(), time.Now().UnixMilli()
	s := start(t, dir)
	series := storetest.Series("latency_bucket", "h", rawclient.Sample{T: now, F: 42})
	series.Metadata = metadata.Metadata{Type: model.MetricTypeHistogram, Help: "How long.", Unit: "seconds"}
	call := func(method, path string, body []byte) (int, string) {
		req, err := http.NewRequestWithContext(t.Context(), method, s.url+path, bytes.NewReader(body))
		require.NoError(t, err)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		return resp.StatusCode, string(text)
	}
	status, refusal := call(http.MethodPost, "/api/v1/write", rawclient.Encode([]rawclient.Series{series}))
	require.Equal(t, http.StatusForbidden, status)
	require.Contains(t, refusal, "send them to an agent")
	status, _ = call(http.MethodPost, "/api/v1/write?direct=true", rawclient.Encode([]rawclient.Series{series}))
	require.Equal(t, http.StatusNoContent, status)
	_, err := s.Write(t.Context(), nil, &rawclient.Marker{Writer: "w", Position: plan.Position(now)})
	require.NoError(t, err)
	s.stop()
	s = start(t, dir)

	_, body := call(http.MethodGet, "/api/v1/query?query="+url.QueryEscape(`{__name__=~".+"}`), nil)
	require.Contains(t, body, `"42"`)
	require.NotContains(t, body, rawclient.ReservedPrefix)
	_, body = call(http.MethodGet, "/api/v1/query?query="+rawclient.MarkerName, nil)
	require.Contains(t, body, `"result":[]`)
	described, err := s.Metadata(t.Context(), "latency")
	require.NoError(t, err)
	require.Equal(t, map[string][]metadata.Metadata{"latency": {series.Metadata}}, described)
	status, body = call(http.MethodPost, "/api/v1/read", []byte("nonsense"))
	require.Equal(t, http.StatusBadRequest, status, body)
}

func TestPrometheusClientCanRead(t *testing.T) {
	s, now := start(t, t.TempDir()), time.Now().UnixMilli()
	_, err := s.Write(t.Context(), []rawclient.Series{storetest.Series("a", "h", rawclient.Sample{T: now - 1}, rawclient.Sample{T: now, F: 7})},
		&rawclient.Marker{Writer: "w", Position: plan.Position(now)})
	require.NoError(t, err)
	endpoint, err := url.Parse(s.url + "/api/v1/read")
	require.NoError(t, err)
	for _, kind := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
		client, err := remote.NewReadClient(kind.String(), &remote.ClientConfig{
			URL: &config.URL{URL: endpoint}, Timeout: model.Duration(time.Minute), ChunkedReadLimit: 1 << 20,
			AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind},
		})
		require.NoError(t, err)
		query, err := remote.ToQuery(now, now, []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+")}, nil)
		require.NoError(t, err)
		set, err := client.Read(t.Context(), query, true)
		require.NoError(t, err)
		require.True(t, set.Next())
		it := set.At().Iterator(nil)
		require.Equal(t, chunkenc.ValFloat, it.Next())
		_, v := it.At()
		require.InDelta(t, 7, v, 0)
		require.False(t, set.Next())
		require.NoError(t, set.Err())
	}
}

// A series of several frames, sent in several requests, is read as one while more reads are open than there are turns.
func TestLongSeries(t *testing.T) {
	s, now, random := start(t, t.TempDir()), time.Now().UnixMilli(), rand.New(rand.NewPCG(1, 1))
	samples := make([]rawclient.Sample, 700_000)
	for i := range samples {
		samples[i] = rawclient.Sample{T: now - int64(len(samples)-i), F: random.Float64()}
	}
	refusals, err := s.Write(t.Context(), []rawclient.Series{storetest.Series("a", "h", samples...)}, nil)
	require.NoError(t, err)
	require.Empty(t, refusals)
	unread, err := s.Querier(0, now)
	require.NoError(t, err)
	defer unread.Close()
	for range 20 {
		require.NoError(t, unread.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "host", "h")).Err())
	}
	storetest.RequireSame(t, map[string][]rawclient.Sample{"a": samples}, storetest.Read(t, s, "h"))
}

func TestLatenessHistogramIsFound(t *testing.T) {
	require.True(t, stopMeasuringLateness(open(t, t.TempDir()).db.Head()))
}
