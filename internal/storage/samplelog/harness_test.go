package samplelog

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	never  = 100_000 * time.Hour
)

// manual is the Config of a log that rolls up and cuts only when it is told to.
var manual = Config{RollUpEvery: never / 10, CutEvery: 10 * never}

// world is a store in memory, and the present owner of its first log.
type world struct {
	*Log
	t      *testing.T
	ctx    context.Context
	memory *buckettest.Memory
	// path is the owner's way to the bucket.
	path     *buckettest.Faulty
	settings objectlog.Settings
	config   Config
	owners   int
}

// inWorld runs a test under a fake clock.
func inWorld(t *testing.T, config Config, test func(*world)) {
	inWorldOf(t, 1, config, test)
}

func inWorldOf(t *testing.T, logs int, config Config, test func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, ctx: t.Context(), memory: buckettest.NewMemory(), config: config}
		w.settings = objectlog.Settings{Logs: logs, SourceLabels: plan.DefaultSourceLabels()}
		w.takeOver()
		test(w)
	})
}

// takeOver starts a new owner, and leaves the former one running.
func (w *world) takeOver() {
	w.t.Helper()
	require.NoError(w.t, w.tryTakeOver())
}

func (w *world) tryTakeOver() error {
	path := buckettest.NewFaulty(w.memory, nil)
	store, err := objectlog.OpenOrCreate(w.ctx, path, w.settings)
	require.NoError(w.t, err)
	status, err := store.Peek(w.ctx, 0)
	require.NoError(w.t, err)
	w.owners++
	log, err := Open(w.ctx, store, objectlog.Claim{After: status.Epoch, Owner: objectlog.Owner{ID: fmt.Sprint("raw-", w.owners)}}, w.config)
	if err != nil {
		return err
	}
	w.t.Cleanup(path.Wait)
	w.t.Cleanup(log.Close)
	w.Log, w.path = log, path
	return nil
}

func (w *world) restart() {
	w.t.Helper()
	w.Close()
	w.takeOver()
}

func (w *world) must(steps ...func(context.Context) error) {
	w.t.Helper()
	for _, step := range steps {
		require.NoError(w.t, step(w.ctx))
	}
}

// inEveryForm calls check with the samples in records, in a roll-up and in blocks, each before and after a restart.
func (w *world) inEveryForm(check func()) {
	w.t.Helper()
	for _, step := range []func(*Log, context.Context) error{(*Log).mergeDueSegments, (*Log).RollUp, (*Log).Cut} {
		require.NoError(w.t, step(w.Log, w.ctx))
		check()
		w.restart()
		check()
	}
}

func now() int64 { return time.Now().UnixMilli() }

func agent(id string) header.Writer {
	return header.Writer{ID: id, Address: "http://" + id, Region: "east"}
}

func (w *world) send(write Write) header.Reply {
	w.t.Helper()
	reply, err := w.Write(w.ctx, write)
	require.NoError(w.t, err)
	return reply
}

// write sends series from the agent a, and returns the refusals.
func (w *world) write(all ...series.Series) []series.Refusal {
	w.t.Helper()
	return w.send(Write{Writer: agent("a"), Series: all}).Refusals
}

// put sends series of one source that must all be accepted.
func (w *world) put(writer string, all ...series.Series) header.Receipt {
	w.t.Helper()
	reply := w.send(Write{Writer: agent(writer), Series: all})
	require.Empty(w.t, reply.Refusals)
	require.Len(w.t, reply.Receipts, 1)
	return reply.Receipts[0]
}

func (w *world) look() *Snapshot {
	w.t.Helper()
	s, err := w.Snapshot(w.ctx)
	require.NoError(w.t, err)
	return s
}

func (w *world) headersAfter(after objectlog.Position) []header.Header {
	w.t.Helper()
	headers, err := w.look().Headers(w.ctx, nil, after, objectlog.Position{})
	require.NoError(w.t, err)
	return headers
}

// requireStored checks that the log has exactly these series.
func (w *world) requireStored(want ...series.Series) {
	w.t.Helper()
	requireSame(w.t, sortedByLabels(want), read(w.t, w.look(), math.MinInt64, math.MaxInt64))
}

var promQL = parser.NewParser(parser.Options{})

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// floats returns a series from its text, with one value at some times.
func floats(name string, value float64, times ...int64) series.Series {
	s := series.Series{Labels: must(promQL.ParseMetric(name))}
	for _, t := range times {
		s.Samples = append(s.Samples, series.Sample{T: t, F: value})
	}
	return s
}

func sortedByLabels(all []series.Series) []series.Series {
	return slices.SortedFunc(slices.Values(all), func(a, b series.Series) int { return labels.Compare(a.Labels, b.Labels) })
}

func stream(all ...series.Series) iter.Seq2[series.Series, error] {
	return func(yield func(series.Series, error) bool) {
		for _, one := range sortedByLabels(all) {
			if !yield(one, nil) {
				return
			}
		}
	}
}

// read returns the series that have samples, in order.
func read(t testing.TB, from storage.Queryable, mint, maxt int64, matchers ...*labels.Matcher) []series.Series {
	t.Helper()
	querier := must(from.Querier(mint, maxt))
	defer querier.Close()
	all, err := drainSet(querier.Select(t.Context(), true, nil, matchers...))
	require.NoError(t, err)
	return all
}

func readChunks(t testing.TB, from storage.ChunkQueryable, mint, maxt int64, matchers ...*labels.Matcher) []series.Series {
	t.Helper()
	querier := must(from.ChunkQuerier(mint, maxt))
	defer querier.Close()
	var all []series.Series
	set := querier.Select(t.Context(), false, nil, matchers...)
	for set.Next() {
		one := series.Series{Labels: set.At().Labels().Copy()}
		it := set.At().Iterator(nil)
		for it.Next() {
			one.Samples = must(blocks.AppendSamples(one.Samples, it.At().Chunk.Iterator(nil)))
		}
		require.NoError(t, it.Err())
		if len(one.Samples) > 0 {
			all = append(all, one)
		}
	}
	require.NoError(t, set.Err())
	return sortedByLabels(all)
}

func drainSet(set storage.SeriesSet) (all []series.Series, err error) {
	var it chunkenc.Iterator
	for set.Next() {
		it = set.At().Iterator(it)
		samples, err := blocks.AppendSamples(nil, it)
		if err != nil {
			return nil, err
		}
		if len(samples) > 0 {
			all = append(all, series.Series{Labels: set.At().Labels().Copy(), Samples: samples})
		}
	}
	return all, set.Err()
}

func requireSame(t testing.TB, want, got []series.Series) {
	t.Helper()
	names := func(all []series.Series) (names []string) {
		for _, s := range all {
			names = append(names, s.Labels.String())
		}
		return names
	}
	require.Equal(t, names(want), names(got))
	for i := range want {
		require.Equal(t, series.Times(want[i].Samples), series.Times(got[i].Samples), want[i].Labels)
		for j, sample := range want[i].Samples {
			if !sample.Same(got[i].Samples[j]) {
				t.Fatalf("%s has %v, and should have %v", want[i].Labels, got[i].Samples[j], sample)
			}
		}
	}
}

func kinds(refusals []series.Refusal) (kinds []series.RefusalKind) {
	for _, r := range refusals {
		kinds = append(kinds, r.Kind)
	}
	return kinds
}

// requireCovered checks that some headers form a chain for each source, and reach each of some samples.
func (w *world) requireCovered(headers []header.Header, added []series.Series) {
	changes := map[plan.Source]pane.Changes{}
	for i, h := range headers {
		if i > 0 && headers[i-1].Source == h.Source {
			require.Equal(w.t, headers[i-1].Position, h.Previous)
		}
		changes[h.Source] = changes[h.Source].Merge(h.Changes()...)
	}
	for _, one := range added {
		spans := changes[w.sourceLabels.Of(one.Labels)].Of(pane.Metrics{segment.TraitsOf(one.Labels).Metric})
		for _, sample := range one.Samples {
			if !spans.Has(sample.T) {
				w.t.Fatalf("no header has %s at %d", one.Labels, sample.T)
			}
		}
	}
}

// openOn takes over the only log of a store, which writes each record at once, and runs on the real clock.
func openOn(t testing.TB, b bucket.Bucket) *Log {
	config := manual
	config.Options.Interval = -1
	return openWith(t, b, config)
}

func openWith(t testing.TB, b bucket.Bucket, config Config) *Log {
	store := must(objectlog.OpenOrCreate(t.Context(), b, objectlog.Settings{Logs: 1, SourceLabels: plan.DefaultSourceLabels()}))
	log := must(Open(t.Context(), store, objectlog.Claim{After: must(store.Peek(t.Context(), 0)).Epoch}, config))
	t.Cleanup(log.Close)
	return log
}

// hold delays the requests of one kind whose keys contain part, until release is called.
func (w *world) hold(op buckettest.Op, part string) (release func()) {
	released := make(chan struct{})
	w.path.SetPlan(func(r buckettest.Request) buckettest.Fault {
		if r.Op == op && strings.Contains(r.Key, part) {
			<-released
		}
		return buckettest.Fault{}
	})
	return func() { close(released) }
}

// fail refuses the requests whose keys contain part.
func (w *world) fail(part string) {
	w.path.SetPlan(func(r buckettest.Request) (fault buckettest.Fault) {
		if strings.Contains(r.Key, part) {
			fault.Err = buckettest.ErrInjected
		}
		return fault
	})
}

// recordsFolder is in the key of each object that holds records.
const recordsFolder = "/segment/"

func every(step, from, to int64) (times []int64) {
	for t := from; t <= to; t += step {
		times = append(times, t)
	}
	return times
}

// anyTime lifts the limits from all samples of a write.
var anyTime = pane.Spans{storableTimes}
