package scraper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// bench is a target, and a store for the scrapers that are started on it.
type bench struct {
	t      *testing.T
	config string
	target string
	// scrapes counts the pages served, and down makes writes fail.
	scrapes atomic.Int64
	down    atomic.Bool

	mu sync.Mutex
	// stored is by series, less its job and instance. Samples are in the order of arrival, without repeats.
	stored map[string][]rawclient.Sample
}

func newBench(t *testing.T, page func(scrape int64) string) *bench {
	t.Parallel()
	b := &bench{t: t, config: filepath.Join(t.TempDir(), "scrape.yml"), stored: map[string][]rawclient.Sample{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, page(b.scrapes.Add(1)))
	}))
	t.Cleanup(server.Close)
	b.target = strings.TrimPrefix(server.URL, "http://")
	b.configure("", "")
	return b
}

// configure adds keys to the job and to its group of targets.
func (b *bench) configure(job, group string) {
	text := fmt.Sprintf("scrape_configs: [{job_name: j, scrape_interval: 100ms, static_configs: [{targets: [%q], %s}], %s}]", b.target, group, job)
	require.NoError(b.t, os.WriteFile(b.config, []byte(text), 0o600))
}

func (b *bench) write(_ context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
	if b.down.Load() {
		return nil, errors.New("down")
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range series {
		key := labels.NewBuilder(s.Labels).Del("job", "instance").Labels().String()
		for _, sample := range s.Samples {
			if !slices.ContainsFunc(b.stored[key], func(old rawclient.Sample) bool { return old.T == sample.T }) {
				b.stored[key] = append(b.stored[key], sample)
			}
		}
	}
	return nil, nil
}

func (b *bench) start(dir string) (s *Scraper, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	s, err := New(ctx, Options{
		Config: b.config, Dir: dir, BufferBytes: 1 << 30, SourceLabel: func() string { return "host" },
		Receiver: remotewrite.Handler(b.write, remotewrite.Limits{}), Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	require.NoError(b.t, err)
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(b.t, s.Run(ctx)) })
	stop = func() { cancel(); running.Wait() }
	b.t.Cleanup(stop)
	return s, stop
}

func (b *bench) values(series string) (values []float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, sample := range b.stored[series] {
		if !sample.Stale() {
			values = append(values, sample.F)
		}
	}
	return values
}

func (b *bench) await(done func() bool) {
	b.t.Helper()
	require.Eventually(b.t, done, time.Minute, 5*time.Millisecond)
}

const up, counter = `{__name__="up"}`, `{__name__="n"}`

// awaitScrapes returns once so many more good scrapes are stored.
func (b *bench) awaitScrapes(more int) {
	b.t.Helper()
	good := func() int { return len(slices.DeleteFunc(b.values(up), func(v float64) bool { return v == 0 })) }
	want := good() + more
	b.await(func() bool { return good() >= want })
}

func TestWaitingScrapesSurviveTheProcess(t *testing.T) {
	for _, end := range []string{"stopped", "killed"} {
		t.Run(end, func(t *testing.T) {
			b, dir := newBench(t, func(n int64) string { return fmt.Sprint("n ", n) }), t.TempDir()
			b.down.Store(true)
			s, stop := b.start(dir)
			b.await(func() bool { return s.outbox.spool.bytes() >= 8*diskBlock })
			if end == "killed" {
				copied := t.TempDir()
				require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
				dir = copied
			}
			stop()
			ended := time.Now().UnixMilli()
			b.down.Store(false)
			s, stop = b.start(dir)
			b.await(func() bool { return len(b.values(up)) >= 10 && s.outbox.spool.bytes() == 0 })
			stop()
			require.Less(t, b.stored[up][7].T, ended)
			require.IsIncreasing(t, b.values(counter))
		})
	}
}

func TestAnExportersHostLabel(t *testing.T) {
	const renames = "metric_relabel_configs: [{source_labels: [host], target_label: db}, {action: labeldrop, regex: host}]"
	for name, c := range map[string]struct{ job, group, exported, want string }{
		"is moved aside":                {"", "", `host="db"`, `exported_host="db"`},
		"takes the first free name":     {"", "", `host="db",exported_host="x"`, `exported_exported_host="db", exported_host="x"`},
		"is kept with honor_labels":     {"honor_labels: true", "", `host="db"`, `host="db"`},
		"gives way to the target's":     {"", "labels: {host: far}", `host="db"`, `exported_host="db", host="far"`},
		"can be renamed by a rule":      {renames, "", `host="db"`, `db="db"`},
		"is kept if a rule has made it": {"metric_relabel_configs: [{source_labels: [node], target_label: host}]", "", `node="x"`, `host="x", node="x"`},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, func(int64) string { return "n{" + c.exported + "} 1" })
			b.configure(c.job, c.group)
			_, stop := b.start(t.TempDir())
			b.await(func() bool { return b.values(`{__name__="n", `+c.want+`}`) != nil })
			stop()
			require.Len(t, slices.DeleteFunc(slices.Collect(maps.Keys(b.stored)), func(s string) bool { return !strings.Contains(s, `"n"`) }), 1)
		})
	}
}

func TestTimestampsThatGoBackAreDropped(t *testing.T) {
	for _, when := range []string{"while it runs", "while it is down"} {
		t.Run(when, func(t *testing.T) {
			var back atomic.Int64
			first, dir := time.Now().Add(-time.Hour).UnixMilli(), t.TempDir()
			b := newBench(t, func(n int64) string { return fmt.Sprint("n ", n, " ", first+1000*n-back.Load()) })
			_, stop := b.start(dir)
			b.awaitScrapes(8)
			if when == "while it is down" {
				stop()
				back.Store(5500)
				_, stop = b.start(dir)
			}
			back.Store(5500)
			b.await(func() bool { return len(b.values(counter)) >= 12 })
			stop()
			require.True(t, slices.IsSortedFunc(b.stored[counter], func(a, b rawclient.Sample) int { return int(a.T - b.T) }), "%v", b.stored[counter])
		})
	}
}

func TestAClockThatWasFarAheadStopsNoScrapes(t *testing.T) {
	o, now := openOrder(filepath.Join(t.TempDir(), "newest"), slog.New(slog.DiscardHandler)), time.Now()
	ahead := now.Add(2 * time.Hour)
	taken, _ := o.advance(1, ahead.UnixMilli(), ahead)
	require.True(t, taken)
	require.False(t, o.goesBack(1, now.UnixMilli(), now))
	taken, _ = o.advance(1, now.UnixMilli(), now)
	require.True(t, taken)
	require.True(t, o.goesBack(1, now.UnixMilli()-1, now))
}

func TestReload(t *testing.T) {
	b := newBench(t, func(int64) string { return "n 1" })
	s, _ := b.start(t.TempDir())
	b.awaitScrapes(1)

	require.NoError(t, os.WriteFile(b.config, []byte("scrape_configs: ["), 0o600))
	require.Error(t, s.Reload())
	b.awaitScrapes(3)

	b.configure("", "labels: {zone: z}")
	require.NoError(t, s.Reload())
	b.await(func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.stored[`{__name__="n", zone="z"}`] != nil && slices.ContainsFunc(b.stored[counter], rawclient.Sample.Stale)
	})
}
