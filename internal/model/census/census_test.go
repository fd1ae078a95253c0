package census

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// isBehind is what a Census finds, for one source and one selector.
func isBehind(p pane.Progress, t int64, s pane.Selector) bool {
	overdue := slices.ContainsFunc(p.Lags, func(lag pane.Lag) bool { return lag.Spans.Has(t) && lag.Metrics.Meets(s.Metrics()) })
	return overdue && !slices.ContainsFunc(s, func(m *labels.Matcher) bool {
		values, listed := p.Labels.Values[m.Name]
		if !listed {
			return m.Name != "__name__" && !p.Labels.Open && !m.Matches("")
		}
		return len(values) > 0 && !slices.ContainsFunc(values, m.Matches)
	})
}

type dice struct{ *rand.Rand }

func (d dice) word(prefix string, n int) string { return fmt.Sprint(prefix, d.IntN(n)) }

func (d dice) progress() []pane.Progress {
	all := make([]pane.Progress, d.IntN(200))
	for i := range all {
		p := &all[i]
		for range d.IntN(15) {
			p.Labels.Add(labels.FromStrings(d.word("l", 2), d.word("v", 12), "region", d.word("v", 1+i%2)))
		}
		p.Source, p.Labels.Open = fmt.Sprint(i), d.IntN(10) == 0
		for range d.IntN(3) {
			from := d.Int64N(10)
			metrics := pane.MetricsOf([]string{d.word("m", 4), d.word("m", 4)}[:d.IntN(3)]...)
			spans := pane.Spans{{From: from, To: from + 2}, {From: from + 5, To: from + 6}}
			p.Lags = append(p.Lags, pane.Lag{Spans: spans, Metrics: metrics})
		}
	}
	return all
}

func (d dice) selectors() []pane.Selector {
	selectors := make([]pane.Selector, d.IntN(3))
	for i := range selectors {
		for range d.IntN(3) {
			name := []string{"__name__", "l0", "l1", "region", "none"}[d.IntN(5)]
			value := []string{"", d.word("v", 3), d.word("m", 4), "v1.*", "m1|m2"}[d.IntN(5)]
			selectors[i] = append(selectors[i], labels.MustNewMatcher(labels.MatchType(d.IntN(4)), name, value))
		}
	}
	return selectors
}

// sent returns a report as an engine receives it.
func sent(t testing.TB, r Report) (received Report) {
	encoded, err := cbor.Marshal(r)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(encoded, &received))
	require.NoError(t, received.Check())
	return received
}

// inShards returns the census of progress that comes in shards of a size, each within so many bytes.
func inShards(t testing.TB, all []pane.Progress, size int, bytes int64) *Census {
	var shards []Shard
	for some := range slices.Chunk(all, size) {
		report := sent(t, Report{Overdue: NewOverdue(some)}.Within(bytes))
		require.LessOrEqual(t, report.Bytes(), bytes)
		shards = append(shards, Shard{Report: report})
	}
	return New(shards...)
}

func TestACensusFindsWhatAScanWouldAndWithLessRoomNeverLess(t *testing.T) {
	found := 0
	for seed := range uint64(30) {
		d := dice{rand.New(rand.NewPCG(seed, 0))}
		all := d.progress()
		ample := inShards(t, all, 70, 1<<20)
		var tight []*Census
		for bytes := int64(1); bytes < 10_000; bytes += 500 {
			tight = append(tight, inShards(t, all, 70, bytes))
		}
		for range 100 {
			at, selectors := d.Int64N(18), d.selectors()
			var want, got []string
			for _, p := range all {
				if slices.ContainsFunc(selectors, func(s pane.Selector) bool { return isBehind(p, at, s) }) {
					want = append(want, p.Source)
				}
			}
			behind := ample.Behind(at, selectors...)
			for _, p := range behind {
				got = append(got, p.Source)
			}
			require.Equal(t, want, got, "seed %d: %v at %d", seed, selectors, at)
			require.Equal(t, len(want), ample.Count(at, selectors...).Behind)
			require.Equal(t, len(want), Of(behind).Count(at, selectors...).Behind, "their lags are kept")
			for _, c := range tight {
				require.GreaterOrEqual(t, c.Count(at, selectors...).Behind, len(want))
				require.LessOrEqual(t, c.Count(at, selectors...).Behind, len(all))
			}
			found += len(want)
		}
	}
	require.Greater(t, found, 10_000)
}

const lateAt = 1799145700_000

// lateHosts returns hosts with 20 labels and 150 metrics, in three scrape targets, one of which is of one of 20 kinds.
func lateHosts(n int) (all []pane.Progress) {
	sets := map[[2]int]pane.Metrics{}
	for host := range n {
		p := pane.Progress{Source: fmt.Sprint("host=web-", host)}
		pairs := []string{"host", fmt.Sprint("web-", host), "region", "eu-west", "service", fmt.Sprint("service-", host%20)}
		for i := range 17 {
			pairs = append(pairs, fmt.Sprint("label", i), "v")
		}
		p.Labels.Add(labels.FromStrings(pairs...))
		for target := range 3 {
			kind := [2]int{target, target / 2 * (host % 20)}
			for len(sets[kind]) < 50 {
				sets[kind] = append(sets[kind], pane.MetricOf(fmt.Sprint("metric_", target, "_", len(sets[kind]), "_", kind[1])))
				slices.Sort(sets[kind])
			}
			p.Lags = append(p.Lags, pane.Lag{Spans: pane.Spans{{From: lateAt - int64(target), To: lateAt + 200_000}}, Metrics: sets[kind]})
		}
		all = append(all, p)
	}
	return all
}

func equal(name, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, name, value)
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestACensusTakesNoMoreThanItSays(t *testing.T) {
	const hosts = 5000
	all := lateHosts(hosts)
	before := liveHeap()
	c := inShards(t, all, 250, 1<<20)
	require.Equal(t, 1, c.Count(lateAt, pane.Selector{equal("host", "web-7")}).Behind)
	require.Less(t, liveHeap()-before, c.Bytes())
	require.Less(t, c.Bytes(), int64(400*hosts))
	runtime.KeepAlive(all)
}

func TestTheLargestLabelsAreGivenUpFirst(t *testing.T) {
	all := lateHosts(1000)
	c := inShards(t, all, len(all), Report{Overdue: NewOverdue(all)}.Bytes()-1)
	require.Equal(t, 1000, c.Count(lateAt, pane.Selector{equal("host", "web-7")}).Behind)
	require.Equal(t, 50, c.Count(lateAt, pane.Selector{equal("service", "service-7")}).Behind)
}

func FuzzAReportThatPassesItsCheckCanBeCounted(f *testing.F) {
	seed, err := cbor.Marshal(Report{Overdue: NewOverdue(lateHosts(2)), Silent: NewSilent(stopping(12, lateAt, 1000, "up"))})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var r Report
		if cbor.Unmarshal(data, &r) != nil || r.Check() != nil {
			return
		}
		c := New(Shard{Report: r}, Shard{Report: r})
		selector := pane.Selector{labels.MustNewMatcher(labels.MatchNotEqual, "host", "web-1")}
		c.Count(lateAt, selector)
		require.LessOrEqual(t, len(c.Behind(lateAt, selector)), 2*len(r.Overdue.Sources))
	})
}

// BenchmarkBehind is what one query costs an engine with 1% and with all of 40,000 hosts behind.
func BenchmarkBehind(b *testing.B) {
	selector := pane.Selector{equal("__name__", "metric_1_7_0"), equal("region", "eu-west")}
	for _, hosts := range []int{400, 40_000} {
		b.Run(fmt.Sprint(hosts, " hosts"), func(b *testing.B) {
			c := inShards(b, lateHosts(hosts), hosts/160, 1<<20)
			for at := int64(0); b.Loop(); at++ {
				// Each asks for another time and another host, so that neither is remembered.
				host := equal("host", fmt.Sprint("web-", at%400))
				require.Equal(b, 1, c.Count(lateAt+at%100_000, append(selector, host)).Behind)
			}
			b.ReportMetric(float64(c.Bytes()), "B/census")
		})
	}
}
