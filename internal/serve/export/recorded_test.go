package export

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	h.ServeHTTP(response, request)
	return response.Result(), nil
}

// agentOf stands for the Remote Write endpoint of a store's agent.
func agentOf(raw *storetest.Store) http.RoundTripper {
	client := raw.Admin()
	write := func(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
		appended, err := client.Append(ctx, storeapi.Write{Series: all})
		return appended.Refusals, err
	}
	return handlerTransport{remotewrite.Handler(write, remotewrite.Limits{StoreID: func(ctx context.Context) (string, error) {
		layout, err := client.Layout(ctx)
		return string(layout.Store), err
	}})}
}

// strictReceiver takes each series only in order, and nothing that is an hour behind its newest sample.
type strictReceiver struct {
	mu       sync.Mutex
	samples  map[string][]series.Sample
	newest   int64
	problems []string
}

func (r *strictReceiver) transport() http.RoundTripper {
	r.samples = map[string][]series.Sample{}
	return handlerTransport{remotewrite.Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, one := range all {
			for _, sample := range one.Samples {
				has := r.samples[one.Labels.String()]
				if len(has) > 0 && has[len(has)-1].T >= sample.T || sample.T < r.newest-time.Hour.Milliseconds() {
					r.problems = append(r.problems, lineOf(one.Labels.String(), sample))
					continue
				}
				r.samples[one.Labels.String()], r.newest = append(has, sample), max(r.newest, sample.T)
			}
		}
		return nil, nil
	}, remotewrite.Limits{})}
}

func (r *strictReceiver) lines(t *testing.T) (all []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	require.Empty(t, r.problems, "repeated, out of order or too old")
	for name, samples := range r.samples {
		for _, sample := range samples {
			all = append(all, lineOf(name, sample))
		}
	}
	slices.Sort(all)
	return all
}

func lineOf(name string, s series.Sample) string {
	if s.H != nil {
		return fmt.Sprint(name, " ", s.T, " ", s.H)
	}
	return fmt.Sprint(name, " ", s.T, " ", s.F)
}

func linesIn(t *testing.T, from storage.Queryable) (all []string) {
	q, err := from.Querier(0, time.Now().UnixMilli())
	require.NoError(t, err)
	defer q.Close()
	set := q.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
	for set.Next() {
		samples, err := blocks.AppendSamples(nil, set.At().Iterator(nil))
		require.NoError(t, err)
		for _, sample := range samples {
			all = append(all, lineOf(set.At().Labels().String(), sample))
		}
	}
	require.NoError(t, set.Err())
	slices.Sort(all)
	return all
}

// recorder plays a sender and a rule on the same hosts and times.
type recorder struct {
	raw    *storetest.Store
	random *rand.Rand
	times  []int64
	// drafts counts those of each host and time.
	drafts map[[2]int64]int
}

const recordedHosts = 3

func newRecorder(raw *storetest.Store, seed uint64) *recorder {
	return &recorder{raw: raw, random: rand.New(rand.NewPCG(seed, 0)), drafts: map[[2]int64]int{}}
}

// draft returns the next draft of a point. A later one may withdraw it. The last host's are native histograms.
func (r *recorder) draft(host, t int64) series.Series {
	number := r.drafts[[2]int64{host, t}]
	r.drafts[[2]int64{host, t}]++
	sample := series.Sample{T: t, F: float64(number + 1)}
	if number > 0 && r.random.IntN(4) == 0 {
		sample = replica.Withdrawn(t)
	} else if host == recordedHosts-1 {
		sample.H = &histogram.FloatHistogram{Count: sample.F, ZeroCount: sample.F}
	}
	name := labels.FromStrings("__name__", "host:m", "host", fmt.Sprint(host))
	return series.Series{Labels: replica.Draft(name, "rule", number), Samples: []series.Sample{sample}}
}

// run records a point of each host every 30 s, and mends one of the last few.
func (r *recorder) run(length time.Duration, mendsBack int) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(30 * time.Second) {
		at := time.Now().UnixMilli()
		r.times = append(r.times, at)
		for host := range int64(recordedHosts) {
			r.raw.Write(samplesOf(1, 0, "host", fmt.Sprint(host)), r.draft(host, at))
		}
		r.raw.Write(r.draft(r.random.Int64N(recordedHosts), r.times[max(0, len(r.times)-1-r.random.IntN(mendsBack))]))
	}
}

// launch runs an export until the result is called.
func launch(t *testing.T, e Export) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = e.Run(ctx) })
	time.Sleep(time.Second)
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// forgetful makes each stop a crash after which the export has no ledger at all.
type forgetful struct{ durable.Dir }

func (d forgetful) Open(name string) (durable.File, error) {
	if name == ledgerFile || name == journalFile {
		return nil, fs.ErrNotExist
	}
	return d.Dir.Open(name)
}

func TestAReceiverGetsEachRecordedPointOnceAsItWasMended(t *testing.T) {
	t.Parallel()
	for seed, away := range []time.Duration{time.Minute, 10 * time.Minute, 2 * time.Hour} {
		t.Run(fmt.Sprint("away for ", away), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				raw, to := storetest.Start(t, store.Config{Logs: 2}), new(strictReceiver)
				e, rules := newExport(raw, to.transport()), newRecorder(raw, uint64(seed))
				stop := launch(t, e)
				rules.run(2*time.Minute, 1)
				require.Len(t, to.lines(t), 4*recordedHosts, "only the senders' samples go at once")
				rules.run(10*time.Minute, 7)
				stop()
				rules.run(away, 7)
				launch(t, e)
				rules.run(10*time.Minute, 7)
				time.Sleep(DefaultHoldRecorded)
				require.Equal(t, linesIn(t, replica.View(raw.Admin())), to.lines(t))
			})
		})
	}
}

func TestWithheldPointsOutliveACrashAndBringNoRepeats(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		raw, to := storetest.Start(t, store.Config{Logs: 2}), new(strictReceiver)
		e := newExport(raw, to.transport())
		e.State = forgetful{e.State}
		stop := launch(t, e)
		newRecorder(raw, 0).run(6*time.Minute, 1)
		stop()
		launch(t, e)
		time.Sleep(DefaultHoldRecorded + time.Minute)
		require.Equal(t, linesIn(t, replica.View(raw.Admin())), to.lines(t))
	})
}

func TestTheTimesOfAnOutageWaitForTheirMendsToo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		raw, to := storetest.Start(t, store.Config{}), new(strictReceiver)
		launch(t, newExport(raw, to.transport()))
		rules := newRecorder(raw, 0)
		rules.run(time.Minute, 1)
		raw.Down()
		missed := time.Now().UnixMilli()
		time.Sleep(15 * time.Minute)
		raw.Up()
		for range 3 {
			raw.Write(rules.draft(0, missed))
			time.Sleep(time.Minute)
		}
		time.Sleep(DefaultHoldRecorded)
		require.Equal(t, linesIn(t, replica.View(raw.Admin())), to.lines(t))
	})
}

func TestAnOutageDoesNotCountAsWaitingForMends(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		raw, to := storetest.Start(t, store.Config{}), new(strictReceiver)
		launch(t, newExport(raw, to.transport()))
		rules := newRecorder(raw, 0)
		rules.run(time.Minute, 1)
		raw.Down()
		time.Sleep(DefaultHoldRecorded + 10*time.Second)
		raw.Up()
		time.Sleep(time.Minute)
		raw.Write(rules.draft(0, rules.times[0]), rules.draft(1, rules.times[1]))
		time.Sleep(DefaultHoldRecorded)
		require.Equal(t, linesIn(t, replica.View(raw.Admin())), to.lines(t))
	})
}

func TestPointsThatChangeAfterTheyWereSentAreCounted(t *testing.T) {
	t.Parallel()
	for hold, want := range map[time.Duration]string{DefaultHoldRecorded: "points=2 since_start=2\n", 10 * time.Minute: ""} {
		synctest.Test(t, func(t *testing.T) {
			raw, to := storetest.Start(t, store.Config{}), new(strictReceiver)
			e, rules := newExport(raw, to.transport()), newRecorder(raw, 0)
			var logged bytes.Buffer
			e.HoldRecorded, e.Log = hold, slog.New(slog.NewTextHandler(&logged, nil))
			stop := launch(t, e)
			rules.run(6*time.Minute, 1)
			raw.Write(rules.draft(0, rules.times[0]), rules.draft(0, rules.times[0]), rules.draft(1, rules.times[1]))
			rules.run(6*time.Minute, 1)
			stop()
			require.NotEmpty(t, to.lines(t))
			_, counts, _ := bytes.Cut(logged.Bytes(), []byte(`--hold-recorded" `))
			require.Equal(t, want, string(counts))
		})
	}
}

// The second store exports back to the first, which must not take its own drafts for new ones.
func TestAnotherTerraceFollowsEveryMend(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		raw, other := storetest.Start(t, store.Config{Logs: 2}), storetest.Start(t, store.Config{})
		e, rules := newExport(raw, agentOf(other)), newRecorder(raw, 0)
		launch(t, e)()
		launch(t, newExport(other, agentOf(raw)))
		raw.Write(rules.draft(0, time.Now().UnixMilli()-1)) // The export meets this one before any answer.
		launch(t, e)
		time.Sleep(10 * time.Second)
		require.Len(t, linesIn(t, replica.View(other.Admin())), 1)

		rules.run(20*time.Minute, 40)
		require.Equal(t, linesIn(t, replica.View(raw.Admin())), linesIn(t, replica.View(other.Admin())))
		require.Len(t, linesIn(t, other.Admin()), len(linesIn(t, raw.Admin())))
		for _, line := range linesIn(t, raw.Admin()) {
			require.NotContains(t, line, "~")
		}
	})
}
