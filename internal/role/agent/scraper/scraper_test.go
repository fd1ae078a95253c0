package scraper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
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
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

// bench is a target, and a store for the scrapers that are started on it.
type bench struct {
	t      *testing.T
	config string
	target string
	// scrapes counts the pages served, and down makes writes fail.
	scrapes atomic.Int64
	down    atomic.Bool
	limits  remotewrite.Limits
	account *memory.Account
	// refuse, if it is set, may turn a write away.
	refuse func([]series.Series) ([]series.Refusal, error)

	mu sync.Mutex
	// stored is by series, less its job and instance. Samples are in the order of arrival, without repeats.
	stored map[string][]series.Sample
}

func newBench(t *testing.T, page func(scrape int64) string) *bench {
	t.Parallel()
	b := &bench{t: t, config: filepath.Join(t.TempDir(), "scrape.yml"), stored: map[string][]series.Sample{}}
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

func (b *bench) write(_ context.Context, all []series.Series) ([]series.Refusal, error) {
	if b.down.Load() {
		return nil, errors.New("down")
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.refuse != nil {
		if refusals, err := b.refuse(all); refusals != nil || err != nil {
			return refusals, err
		}
	}
	for _, s := range all {
		key := keyOf(s)
		for _, sample := range s.Samples {
			if !slices.ContainsFunc(b.stored[key], func(old series.Sample) bool { return old.T == sample.T }) {
				b.stored[key] = append(b.stored[key], sample)
			}
		}
	}
	return nil, nil
}

func ownSource() labels.Label { return labels.Label{Name: "host", Value: "own"} }

func keyOf(s series.Series) string {
	key := labels.NewBuilder(s.Labels).Del("job", "instance")
	if key.Get("host") == "own" {
		key.Del("host")
	}
	return key.Labels().String()
}

func (b *bench) newest(_ context.Context, series []series.Series) ([]int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	newest := make([]int64, len(series))
	for i, s := range series {
		for _, sample := range b.stored[keyOf(s)] {
			newest[i] = max(newest[i], sample.T)
		}
	}
	return newest, nil
}

func (b *bench) hasEnded(all string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.stored[all], series.Sample.Stale)
}

func (b *bench) start(dir string) (s *Scraper, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	s, err := New(ctx, Options{
		Config: b.config, Dir: dir, BufferBytes: 1 << 30, Source: ownSource,
		Write: b.write, Newest: b.newest, Limits: b.limits, Account: b.account, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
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

// No write fails while the store is only slow, or while a long backlog is sent.
func TestScrapesThatWaitBehindASlowWriteAreSynced(t *testing.T) {
	b, release := newBench(t, func(n int64) string { return fmt.Sprint("n ", n) }), make(chan struct{})
	b.refuse = func([]series.Series) ([]series.Refusal, error) { <-release; return nil, nil }
	s, _ := b.start(t.TempDir())
	defer close(release)
	require.Eventually(t, func() bool {
		waiting := s.outbox.spool.from(0)
		return len(waiting) >= 5 && !slices.ContainsFunc(waiting[:5], func(w spooled) bool { return !w.synced })
	}, 30*time.Second, 5*time.Millisecond)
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
	for _, when := range []string{"while it runs", "while it is down", "after it is killed", "while scrapes wait"} {
		t.Run(when, func(t *testing.T) {
			var back atomic.Int64
			first, dir := time.Now().Add(-time.Hour).UnixMilli(), t.TempDir()
			b := newBench(t, func(n int64) string { return fmt.Sprint("n ", n, " ", first+1000*n-back.Load()) })
			b.down.Store(when == "while scrapes wait")
			_, stop := b.start(dir)
			b.await(func() bool { return b.scrapes.Load() > 8 })
			if when != "while it runs" {
				stop()
				if when == "after it is killed" {
					dir = t.TempDir() // Nothing that it had written was synced.
				}
				back.Store(5500)
				_, stop = b.start(dir)
			}
			back.Store(5500)
			b.await(func() bool { return b.scrapes.Load() > 16 })
			b.down.Store(false)
			b.await(func() bool { return len(b.values(counter)) >= 16 })
			stop()
			slices.SortFunc(b.stored[counter], func(a, b series.Sample) int { return int(a.T - b.T) })
			require.IsIncreasing(t, b.values(counter), "a false reset")
		})
	}
}

func TestAClockThatWasFarAheadStopsNoScrapes(t *testing.T) {
	taken, now := 0, time.Now()
	c := &collector{order: newOrder(ownSource), put: func(lane, []series.Series, shortcut) { taken++ }}
	scrape := func(clock time.Time, at int64) error {
		a := c.AppenderV2(t.Context()).(*appender)
		a.began = clock
		_, err := a.Append(0, labels.FromStrings("__name__", "up"), 0, at, 1, nil, nil, storage.AppendV2Options{})
		return errors.Join(err, a.Commit())
	}
	ahead := now.Add(2 * time.Hour)
	require.NoError(t, scrape(ahead, ahead.UnixMilli()))
	require.NoError(t, scrape(now, now.UnixMilli()))
	require.Equal(t, 2, taken)
	require.ErrorIs(t, scrape(now, now.UnixMilli()-1), storage.ErrOutOfOrderSample)
}

// Only a scrape that skips the receiver has its source already.
func TestOnlyScrapesThatWouldPassSkipTheReceiver(t *testing.T) {
	for name, bad := range map[string]func() string{
		"nothing wrong":    func() string { return "" },
		"a reserved label": func() string { return `bad{` + series.ReservedPrefix + `x="1"} 1` },
		"a long label":     func() string { return `bad{x="` + strings.Repeat("x", 70<<10) + `"} 1` },
		"a time far ahead": func() string { return fmt.Sprint("bad 1 ", time.Now().Add(time.Hour).UnixMilli()) },
		"a time long past": func() string { return fmt.Sprint("bad 1 ", time.Now().Add(-100*time.Hour).UnixMilli()) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, func(scrape int64) string { return fmt.Sprint("n ", scrape, "\n", bad()) })
			var skipped atomic.Bool
			b.refuse = func(all []series.Series) ([]series.Refusal, error) {
				for _, s := range all {
					assert.NotEqual(t, "bad", s.Labels.Get("__name__"))
					skipped.CompareAndSwap(false, s.Labels.Has("host"))
				}
				return nil, nil
			}
			b.start(t.TempDir())
			b.await(func() bool { return len(b.values(counter)) >= 8 && (skipped.Load() || bad() != "") })
			require.IsIncreasing(t, b.values(counter))
		})
	}
}

func TestScrapesThatALaterProcessOvertookAreKept(t *testing.T) {
	o, newest := newOrder(ownSource), int64(0)
	lookUp := func(context.Context, []series.Series) ([]int64, error) { return []int64{newest}, nil }
	for _, process := range []int{2, 1} {
		at := int64(1000 * process)
		_, behind, err := o.ahead(t.Context(), process, []series.Series{{Labels: labels.FromStrings("a", "b"), Samples: []series.Sample{{T: at}}}}, lookUp)
		require.NoError(t, err)
		require.Zero(t, behind)
		newest = max(newest, at)
	}
}

// The target moves to another lane, whose scrapes overtake those that wait. Then the agent restarts once more.
func TestScrapesThatWereOvertakenSurviveAnotherRestart(t *testing.T) {
	b, dir := newBench(t, func(n int64) string { return fmt.Sprint("n ", n) }), t.TempDir()
	b.down.Store(true)
	s, stop := b.start(dir)
	b.await(func() bool { return s.outbox.spool.bytes() >= 5*diskBlock })
	stop()
	moved, waiting := time.Now().UnixMilli(), len(s.outbox.spool.waiting)

	b.refuse = func(all []series.Series) ([]series.Refusal, error) {
		if len(all) > 0 && len(all[0].Samples) > 0 && all[0].Samples[0].T <= moved {
			return nil, errors.New("this lane is stuck")
		}
		return nil, nil
	}
	b.down.Store(false)
	b.configure("honor_labels: true", "")
	_, stop = b.start(dir)
	b.awaitScrapes(2)
	stop()

	b.refuse = nil
	s, stop = b.start(dir)
	b.await(func() bool { return s.outbox.spool.bytes() == 0 })
	stop()
	require.Len(t, slices.DeleteFunc(b.stored[up], func(s series.Sample) bool { return s.T > moved }), waiting)
}

func TestAReloadThatRenamesAJobEndsItsSeries(t *testing.T) {
	b := newBench(t, func(int64) string { return "n 1" })
	b.configure("", "labels: {name: old}")
	s, _ := b.start(t.TempDir())
	b.await(func() bool { return b.values(`{__name__="n", name="old"}`) != nil })
	text, err := os.ReadFile(b.config)
	require.NoError(t, err)
	renamed := strings.NewReplacer("job_name: j", "job_name: k", "name: old", "name: new").Replace(string(text))
	require.NoError(t, os.WriteFile(b.config, []byte(renamed), 0o600))
	require.NoError(t, s.Reload())
	require.NoError(t, s.Reload(), "a second reload must not cut it short")
	b.await(func() bool {
		return b.values(`{__name__="n", name="new"}`) != nil && b.hasEnded(`{__name__="n", name="old"}`)
	})

	cfg, err := load(b.config, "own", s.opts.Log)
	require.NoError(t, err)
	require.Len(t, s.inForce.succeed(cfg, time.Now().Add(time.Hour)).ScrapeConfigs, 1, "the old job stays for good")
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
		return b.stored[`{__name__="n", zone="z"}`] != nil && slices.ContainsFunc(b.stored[counter], series.Sample.Stale)
	})
}

func (b *bench) prepend(text string) {
	old, err := os.ReadFile(b.config)
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(b.config, append([]byte(text+"\n"), old...), 0o600))
}

func TestAReloadThatRenamesASeriesEndsTheOldOne(t *testing.T) {
	for renamed, change := range map[string]func(*bench){
		`{__name__="n", host="db"}`:                      func(b *bench) { b.configure("honor_labels: true", "") },
		`{__name__="n", exported_host="db", zone="a$1"}`: func(b *bench) { b.prepend(`global: {external_labels: {zone: a$$1}}`) },
	} {
		t.Run(renamed, func(t *testing.T) {
			b := newBench(t, func(int64) string { return `n{host="db"} 1` })
			s, _ := b.start(t.TempDir())
			b.awaitScrapes(1)
			change(b)
			require.NoError(t, s.Reload())
			b.await(func() bool { return b.values(renamed) != nil && b.hasEnded(`{__name__="n", exported_host="db"}`) })
		})
	}
}

func TestAReloadThatSpellsOutTheAgentsOwnSourceEndsNoSeries(t *testing.T) {
	for name, change := range map[string]func(*bench){
		"as an external label": func(b *bench) { b.prepend(`global: {external_labels: {host: own}}`) },
		"as a target's label":  func(b *bench) { b.configure("", "labels: {host: own}") },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, func(int64) string { return "n 1" })
			s, _ := b.start(t.TempDir())
			b.awaitScrapes(1)
			change(b)
			require.NoError(t, s.Reload())
			b.awaitScrapes(40)
			b.mu.Lock()
			defer b.mu.Unlock()
			// A scrape that fails on a busy machine ends the other series, but not this one.
			run := b.stored[up]
			for i, sample := range run {
				late := slices.ContainsFunc(run[:i], func(o series.Sample) bool { return o.T > sample.T })
				require.False(t, sample.Stale() && late, "the old target ends a series that the new one has taken up")
			}
		})
	}
}

func TestATargetBehindASocketIsScrapedThere(t *testing.T) {
	b := newBench(t, func(int64) string { return "n 7" })
	b.account = memory.New(32 << 20)
	dir, err := os.MkdirTemp("", "s") // The path of a socket must be short.
	require.NoError(t, err)
	defer os.RemoveAll(dir)
	socket, err := net.Listen("unix", filepath.Join(dir, "s"))
	require.NoError(t, err)
	server := &httptest.Server{Listener: socket, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, "n 1000")
	})}}
	server.Start()
	defer server.Close()
	b.configure("", fmt.Sprintf("labels: {__unix_socket__: %q}", socket.Addr()))
	b.start(t.TempDir())
	b.awaitScrapes(1)
	require.Equal(t, 1000.0, b.values(counter)[0])
}

func TestAReloadThatFailsChangesNothing(t *testing.T) {
	const missing = "tls_config: {ca_file: /no/such/file}"
	for name, job := range map[string]string{
		"a job's file is missing":         missing,
		"its discovery's file is missing": "http_sd_configs: [{url: 'https://127.0.0.1:1', " + missing + "}]",
		"its log cannot be opened":        "scrape_failure_log_file: /no/such/file",
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, func(int64) string { return "n 1" })
			s, stop := b.start(t.TempDir())
			b.awaitScrapes(1)
			b.configure(job, "")
			b.prepend("global: {external_labels: {zone: z}}")
			require.Error(t, s.Reload())
			b.awaitScrapes(5)
			stop()
			require.NotContains(t, fmt.Sprint(b.stored), "zone")
		})
	}
}

func TestAScrapeThatIsTooLargeIsDown(t *testing.T) {
	b := newBench(t, func(n int64) string {
		page := fmt.Sprintln("n", n)
		for i := range 100 {
			if n == 2 {
				page += fmt.Sprintf("m{i=\"%d\"} 1\n", i)
			}
		}
		return page
	})
	b.limits.Series = 50
	_, stop := b.start(t.TempDir())
	b.await(func() bool { return b.scrapes.Load() > 2 })
	b.awaitScrapes(2)
	stop()
	require.Contains(t, b.values(up), 0.0)
	require.NotContains(t, b.values(counter), 2.0)
	require.NotContains(t, fmt.Sprint(b.stored), `"m"`)
}

func TestAScrapeThatFindsNoRoomIsSentAgain(t *testing.T) {
	b := newBench(t, func(n int64) string { return fmt.Sprint("n ", n) })
	var refused []series.Sample
	b.refuse = func(all []series.Series) ([]series.Refusal, error) {
		if refused != nil {
			return nil, nil
		}
		for _, s := range all {
			if keyOf(s) == up {
				refused = append(refused, s.Samples...)
			}
		}
		return nil, memory.ErrShort
	}
	_, stop := b.start(t.TempDir())
	b.awaitScrapes(3)
	stop()
	require.Subset(t, b.stored[up], refused)
}

func TestAScrapeThatTheStoreFindsTooLargeIsDown(t *testing.T) {
	b := newBench(t, func(n int64) string { return fmt.Sprint("n ", n) })
	b.refuse = func(all []series.Series) ([]series.Refusal, error) {
		for _, s := range all {
			if keyOf(s) == counter && slices.ContainsFunc(s.Samples, func(s series.Sample) bool { return s.F == 2 }) {
				return nil, remotewrite.TooLarge(errors.New("too large"))
			}
		}
		return nil, nil
	}
	b.down.Store(true) // So several scrapes are sent together.
	_, stop := b.start(t.TempDir())
	b.await(func() bool { return b.scrapes.Load() > 4 })
	b.down.Store(false)
	b.awaitScrapes(4)
	stop()
	require.Contains(t, b.values(up), 0.0)
	require.NotContains(t, b.values(counter), 2.0)
	require.Len(t, b.values(counter), len(slices.DeleteFunc(b.values(up), func(v float64) bool { return v == 0 })))
}

func TestOneFailureHoldsUpNoOtherScrapes(t *testing.T) {
	const far = `{__name__="n", host="far"}`
	b := newBench(t, func(n int64) string { return fmt.Sprint("# TYPE n counter\nn ", n) })
	var mended, described atomic.Bool
	b.refuse = func(all []series.Series) ([]series.Refusal, error) {
		for _, s := range all {
			if len(s.Samples) == 0 {
				described.Store(true)
				return nil, errors.New("the log of this metadata has no owner")
			}
			if s.Labels.Has("host") && !mended.Load() {
				return nil, errors.New("this source's log has no owner")
			}
		}
		return nil, nil
	}
	b.configure("", fmt.Sprintf("}, {targets: [%q], labels: {host: far}", b.target))
	b.start(t.TempDir())
	b.awaitScrapes(10)
	require.Empty(t, b.values(far))
	mended.Store(true)
	held := float64(b.scrapes.Load())
	b.await(func() bool { return described.Load() && b.values(far) != nil })
	require.Less(t, b.values(far)[0], held, "the scrapes that waited are stored")
}
