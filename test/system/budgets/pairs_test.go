package budgets

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	pairAgents   = flag.Int("pairs.agents", 0, "run TestAQuarterOfAMillionPairs with the pairs spread over so many agents")
	pairEngines  = flag.Int("pairs.engines", 1, "its engines")
	pairHistory  = flag.Duration("pairs.history", 24*time.Hour, "how much history it writes first")
	pairPlanned  = flag.Duration("pairs.planned", 24*time.Hour, "the history that it plans, builds and draws")
	pairDir      = flag.String("pairs.dir", "", "a folder that keeps its cluster for the next run")
	pairLoadOnly = flag.Bool("pairs.load-only", false, "stop once the history is written")
	pairLive     = flag.Duration("pairs.live", 5*time.Minute, "how long it sends requests beside live writes")
)

// pairQuery is one panel of the cascade. Its groups have a place for matchers.
type pairQuery struct{ name, outer, groups string }

var pairQueries = []pairQuery{
	{"top_5m", "topk(20, %s)", "sum by (shipper, lane) (rate(" + shipments + "%s[5m]))"},
	{"top_1h", "topk(20, %s)", "sum by (shipper, lane) (rate(" + shipments + "%s[1h]))"},
	{"top_24h", "topk(20, %s)", "sum by (shipper, lane) (rate(" + shipments + "%s[24h]))"},
	{"pairs", "count(%s)", "count by (shipper, lane) (" + shipments + "%s)"},
	{"worst_p99", "topk(20, %s)", "quantile_over_time_by(0.99, " + quoteSeconds + `%s[5m], "shipper", "lane")`},
}

func (q pairQuery) allGroups() string { return fmt.Sprintf(q.groups, "") }
func (q pairQuery) expr() string      { return fmt.Sprintf(q.outer, q.allGroups()) }

func (q pairQuery) oneGroup(pair int) string {
	return fmt.Sprintf(q.groups, fmt.Sprintf(`{shipper="shipper-%d", lane="lane-%d"}`, pair/lanes, pair%lanes))
}

// A twenty-fifth of the pairs, on an agent with a twenty-fourth of the memory.
func TestPairsThatAnAgentCannotHoldAtOnce(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	servePairs(t, rig.Config{Agents: 1, Aggregators: 2, Args: []string{"--agent-memory=2MiB"}}, 10_000, 20*time.Minute, 0)
}

// journal/measurements/figures-of-the-parts.md has the figures of this test.
func TestAQuarterOfAMillionPairs(t *testing.T) {
	if *pairAgents == 0 {
		t.Skip("give -pairs.agents to run this measurement, which takes gigabytes of disk")
	}
	// The disk is stated, since its default shrinks to what this machine has free.
	config := rig.Config{Agents: *pairAgents, Aggregators: min(*pairAgents+1, 4), Engines: *pairEngines, Args: []string{"--engine-disk=512GiB", rawCeiling}}
	config.Dir = *pairDir
	servePairs(t, config, 250_000, *pairHistory, *pairLive)
}

// pairRun is a cluster that is fed by a freight.
type pairRun struct {
	*watched
	freight
	history time.Duration
	// written is the time through which all samples have been sent.
	written int64
	took    map[string][]time.Duration
}

func servePairs(t *testing.T, config rig.Config, pairs int, history, live time.Duration) {
	now := time.Now()
	model := freight{pairs: pairs, hosts: config.Agents, start: now.Add(-history - 5*time.Minute).UnixMilli(), live: now.Add(-5 * time.Minute).UnixMilli()}
	r := &pairRun{watched: start(t, config), freight: model, history: min(history, *pairPlanned), written: model.start - 1, took: map[string][]time.Duration{}}
	r.agentSeries = 2 * pairs / config.Agents
	r.resume()
	r.phase("writing the history", r.catchUp)
	if *pairLoadOnly {
		return
	}
	defer r.keepWriting()()
	r.phase("writing with no plan", func() { time.Sleep(live / 5) })
	r.phase("building", r.installPairs)
	r.phase("serving", func() { r.askFor(live) })
	for _, name := range slices.Sorted(maps.Keys(r.took)) {
		sorted := slices.Sorted(slices.Values(r.took[name]))
		t.Logf("%-22s %3d requests: first %v, median %v, slowest %v", name, len(sorted), r.took[name][0], sorted[len(sorted)/2], slices.Max(sorted))
	}
	for _, q := range pairQueries {
		r.requireRight(q)
	}
	status := r.status()
	require.Equal(t, "install", status.Generations[len(status.Generations)-1].Reason, "no automatic plan was needed")
	require.Empty(t, status.Problems)
}

// resume carries on from the samples that an earlier run left in the cluster's folder.
func (r *pairRun) resume() {
	text, err := os.ReadFile(r.progressFile())
	if os.IsNotExist(err) {
		return
	}
	require.NoError(r.t, err)
	_, err = fmt.Sscan(string(text), &r.start, &r.live, &r.written)
	require.NoError(r.t, err)
}

func (r *pairRun) progressFile() string { return filepath.Join(r.Config.Dir, "written") }

// send writes a host's samples at some times. A request for history has one lane, so that the raw store need look at no
// other series for conflicts.
func (r *pairRun) send(host int, times []int64) {
	lanesEach := 1
	if len(times) <= 4 {
		lanesEach = min(20*r.hosts, lanes)
	}
	for _, metric := range []string{shipments, quoteSeconds} {
		for first := 0; first < lanes; first += lanesEach {
			var batch []prompb.TimeSeries
			for _, pair := range r.pairsOf(host, first, min(first+lanesEach, lanes)) {
				batch = append(batch, r.series(metric, pair, times))
			}
			r.Write(host, batch...)
		}
	}
}

// catchUp sends all samples up to the present.
func (r *pairRun) catchUp() {
	for r.written/liveScrape < time.Now().UnixMilli()/liveScrape {
		now := time.Now().UnixMilli()
		times := r.times(r.written+1, now)
		r.written = now
		var senders sync.WaitGroup
		for host := range r.hosts {
			senders.Go(func() { r.send(host, times) })
		}
		senders.Wait()
		assert.NoError(r.t, os.WriteFile(r.progressFile(), fmt.Append(nil, r.start, r.live, r.written), 0o600))
	}
}

func (r *pairRun) keepWriting() (stop func()) {
	var writer sync.WaitGroup
	stopped := make(chan struct{})
	writer.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(time.Until(time.UnixMilli((r.written/liveScrape + 1) * liveScrape))):
				r.catchUp()
			}
		}
	})
	return func() {
		close(stopped)
		writer.Wait()
	}
}

func (r *pairRun) installPairs() {
	var text strings.Builder
	text.WriteString("queries:\n")
	for _, q := range pairQueries {
		fmt.Fprintf(&text, "  - {name: %s, expr: '%s', steps: [1m], history: %v}\n", q.name, q.expr(), *pairPlanned)
	}
	file := cluster.File(r.t, "pairs.yaml", text.String())
	r.install(file)
	report := r.installed()
	require.Len(r.t, report.Queries, len(pairQueries))
	for _, q := range report.Queries {
		require.Equal(r.t, planner.FromSummary, q.Served, "%s: %s", q.Name, q.Reason)
	}
	for _, s := range report.Summaries {
		r.t.Logf("%s: grid %v, leaders %t, %d partitions by %q, folded on %ss", s.Text, s.Grid, s.Leaders.Only(), s.Partitions, s.SplitBy, s.Tier)
	}
	for _, tier := range report.Tiers {
		r.t.Logf("predicted: %+v", tier)
	}
	_, err := rig.Command(r.t.Context(), r.Config.Binary, "wait", "--url", r.Query[0], "--timeout", (cluster.Patience * time.Duration(r.pairs/5_000)).String())
	require.NoError(r.t, err)
}

// askFor sends each panel's instant request, its graph and the graph of some group, once and then until the time is up.
// All must come from summaries within the default lag, which they do only if the cluster keeps up.
func (r *pairRun) askFor(length time.Duration) {
	random := rand.New(rand.NewPCG(1, 2))
	var oldest time.Duration
	ask := func(name string, request load.Request) {
		request.Source = "summary"
		began := time.Now()
		_, answer := r.Try(r.Query[random.IntN(len(r.Query))], request)
		r.took[name] = append(r.took[name], time.Since(began).Round(100*time.Microsecond))
		if assert.Empty(r.t, answer.Error, name) && request.Step == 0 {
			oldest = max(oldest, began.Sub(time.Unix(int64(*answer.Terrace.EvaluatedAt), 0)))
		}
	}
	for end := time.Now().Add(length); ; time.Sleep(3 * time.Second) {
		for _, q := range pairQueries {
			ask(q.name+" now", load.Instant(q.expr(), time.Now()))
			ask(q.name+" graph", load.Range(q.expr(), time.Now(), r.history, time.Minute))
			ask(q.name+" one group", load.Range(q.oneGroup(random.IntN(r.pairs)), time.Now(), r.history, time.Minute))
		}
		if time.Now().After(end) {
			break
		}
	}
	r.t.Logf("instant answers lagged by at most %v", oldest.Round(time.Second))
}

// requireRight compares some groups' graphs with the raw store's, and some steps of the panel with Prometheus on the model.
func (r *pairRun) requireRight(q pairQuery) {
	graph := func(expr, source string, end time.Time) *check.Response {
		request := load.Range(expr, end, r.history-2*time.Minute, time.Minute)
		request.Source = source
		return r.Ask(request)
	}
	end := time.Now().Add(-2 * time.Minute).Truncate(time.Minute)
	for pair := 0; pair < r.pairs; pair += r.pairs/10 + 1 {
		got, want := graph(q.oneGroup(pair), "summary", end), graph(q.oneGroup(pair), "store", end)
		require.Len(r.t, got.Data.Result, 1)
		require.Equal(r.t, want.Data.Result[0].Metric, got.Data.Result[0].Metric)
		require.Len(r.t, got.Data.Result[0].Values, len(want.Data.Result[0].Values))
		for i, exact := range want.Data.Result[0].Values {
			require.InDelta(r.t, exact.V, got.Data.Result[0].Values[i].V, r.boundOf(got)*exact.V, "%s at %d", q.oneGroup(pair), exact.T)
		}
	}

	panel := graph(q.expr(), "summary", end)
	engine := dialect.NewEngine(promql.EngineOpts{MaxSamples: math.MaxInt32, Timeout: cluster.Patience})
	for _, back := range []time.Duration{0, r.history / 2, r.history - 3*time.Minute} {
		at := end.Add(-back).Truncate(time.Minute).UnixMilli()
		groups, err := check.Evaluate(r.Context(), engine, r.freight, q.allGroups(), at)
		require.NoError(r.t, err)
		exact, got := valuesAt(groups, at), valuesAt(panel, at)
		if !strings.HasPrefix(q.outer, "topk") {
			require.Equal(r.t, []float64{float64(len(exact))}, slices.Collect(maps.Values(got)))
			continue
		}
		require.Len(r.t, got, 20)
		twentieth := slices.Sorted(maps.Values(exact))[len(exact)-20]
		for group, v := range got {
			require.InEpsilon(r.t, exact[group], v, r.boundOf(panel), "%s of %s at %d", q.name, group, at)
			require.GreaterOrEqual(r.t, exact[group], twentieth*(1-2*r.boundOf(panel)), "%s of %s at %d", q.name, group, at)
		}
	}
}

func (r *pairRun) boundOf(answer *check.Response) float64 {
	require.LessOrEqual(r.t, answer.Terrace.Error.Relative, 0.01)
	return answer.Terrace.Error.Relative + 1e-9
}

func valuesAt(answer *check.Response, at int64) map[string]float64 {
	values := map[string]float64{}
	for _, s := range answer.Data.Result {
		if s.Value != nil {
			s.Values = []check.Point{*s.Value}
		}
		if i := slices.IndexFunc(s.Values, func(p check.Point) bool { return p.T == at }); i >= 0 {
			values[fmt.Sprint(s.Metric)] = s.Values[i].V
		}
	}
	return values
}
