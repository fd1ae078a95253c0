package check

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

const (
	rates  = `sum by (service) (rate(http_requests_total[5m]))`
	total  = `sum(rate(http_requests_total[5m]))`
	pooled = `quantile_over_time_by(0.5, request_latency_seconds[5m], "region")`
)

func TestAcceptsPrometheusOnEveryPanel(t *testing.T) {
	p := newPrometheus(t, end)
	var answers []*exchange
	for _, r := range dashboard(30 * time.Minute) {
		answers = append(answers, ask(t, p.db, r))
		require.NotEmpty(t, answers[len(answers)-1].Data.Result, r.Panel)
	}
	report := checkAll(t, p.writer.Record(), DefaultOptions(), answers...)
	require.True(t, report.AllRight(), report)
	require.Equal(t, len(answers), report.Checked)
	require.Equal(t, 30, report.Validated)
	require.Zero(t, report.Points.Interval)

	// One part in 10,000 is caught at any point of any panel.
	random := rand.New(rand.NewPCG(1, 1))
	for _, x := range answers {
		s := x.Data.Result[random.IntN(len(x.Data.Result))]
		point := s.Value
		if point == nil {
			point = &s.Values[random.IntN(len(s.Values))]
		}
		point.V = point.V*1.0001 + 1e-12
		if math.IsNaN(point.V) {
			point.V = 1
		}
	}
	report = checkAll(t, p.writer.Record(), Options{Target: 0.01, Share: 1}, answers...)
	for _, r := range report.Results {
		require.Equal(t, Wrong, r.Verdict, r.Panel)
	}
	require.Equal(t, "never", report.Latency.P50.String())

	sampled := checkAll(t, p.writer.Record(), Options{Target: 0.01, Newest: 2}, answers...)
	for _, r := range sampled.Results {
		require.Equal(t, r.Total, r.Checked, r.Panel)
	}
}

func TestVerdicts(t *testing.T) {
	p := newPrometheus(t, end)
	record := p.writer.Record()
	instant := func(expr string) load.Request { return load.Instant(expr, end) }
	graph := func(expr string) load.Request { return load.Range(expr, end, 5*time.Minute, 15*time.Second) }
	// altered answers from the acknowledged samples after one of the selected series is changed.
	altered := func(change func([]promql.Series) []promql.Series) func(*exchange) {
		return func(x *exchange) {
			all := acknowledged(record, math.MaxInt64)
			x.Data = ask(t, source(func(from, to int64, m []*labels.Matcher) []promql.Series { return change(all(from, to, m)) }), x.Request).Data
		}
	}
	scaled := func(factor float64, b bound) func(*exchange) {
		return func(x *exchange) {
			x.Data.Result[0].Value.V *= factor
			x.Terrace.Error, x.Infos = b, []string{"approximate"}
		}
	}
	// runnerUp puts the best member left out of topk(2) in place of the second.
	runnerUp := func(b bound) func(*exchange) {
		return func(x *exchange) {
			three := ask(t, p.db, instant("topk(3, node_memory_MemAvailable_bytes)")).Data.Result
			slices.SortFunc(three, func(a, b Series) int { return cmp.Compare(b.Value.V, a.Value.V) })
			x.Data.Result, x.Terrace.Error, x.Infos = []Series{three[0], three[2]}, b, []string{"approximate"}
		}
	}
	// earlier evaluates before the time asked for.
	earlier := func(by time.Duration) func(*exchange) {
		return func(x *exchange) {
			r := x.Request
			r.End -= by.Milliseconds()
			x.Data, x.Terrace.EvaluatedAt = ask(t, p.db, r).Data, new(float64(r.End)/1000)
			for _, s := range x.Data.Result {
				if s.Value != nil {
					s.Value.T = x.End
				}
			}
		}
	}
	outdated := func(x *exchange) {
		earlier(time.Minute)(x)
		x.Warnings = []string{"this graph is out of date"}
	}
	oldTable := func(x *exchange) {
		earlier(75 * time.Second)(x)
		x.Draw, x.Warnings = true, []string{"this answer is out of date"}
		*x.Terrace.AsOf = float64(x.End) / 1000
	}
	wide := func(off float64) func(*exchange) {
		return func(x *exchange) {
			x.Warnings, x.Infos, x.Terrace.Error.Relative = []string{"this graph is less precise than planned"}, []string{"approximate"}, 0.2
			x.Data.Result[0].Values[3].V *= 1 + off
		}
	}
	// The answer lacks one step, and says that it lacks another, or the same.
	holed := func(lacked, stated int) func(*exchange) {
		return func(x *exchange) {
			at := float64(x.Data.Result[0].Values[stated].T) / 1000
			x.Warnings, x.Terrace.LeftOut = []string{"this graph leaves out 1 of its steps"}, [][2]float64{{at, at}}
			x.Data.Result[0].Values = slices.Delete(x.Data.Result[0].Values, lacked, lacked+1)
		}
	}
	for _, c := range []struct {
		name    string
		request load.Request
		change  func(*exchange)
		target  float64
		old     bool
		want    Verdict
		detail  string
	}{
		{name: "unchanged input", request: graph(total), want: Right, change: altered(func(s []promql.Series) []promql.Series { return s })},
		{name: "corrupted input series", request: graph(total), want: Wrong, change: altered(func(s []promql.Series) []promql.Series {
			s[0].Floats[len(s[0].Floats)-1].F++
			return s
		})},
		{name: "missing input series", request: graph(total), want: Wrong, change: altered(func(s []promql.Series) []promql.Series { return s[1:] })},
		{name: "doubled input series", request: graph(total), want: Wrong, change: altered(func(s []promql.Series) []promql.Series {
			return append(s, promql.Series{Metric: labels.NewBuilder(s[0].Metric).Set("copy", "1").Labels(), Floats: s[0].Floats})
		})},
		{name: "missing result series", request: graph(rates), want: Wrong, detail: "missing", change: func(x *exchange) { x.Data.Result = x.Data.Result[1:] }},
		{name: "doubled result series", request: graph(rates), want: Wrong, detail: "twice", change: func(x *exchange) {
			x.Data.Result = append(x.Data.Result, x.Data.Result[0])
		}},
		{name: "invented series", request: instant(rates), want: Wrong, detail: "want nothing", change: func(x *exchange) {
			x.Data.Result[0].Metric = map[string]string{"service": "none"}
		}},
		{name: "missing point", request: graph(total), want: Wrong, detail: "missing", change: func(x *exchange) {
			x.Data.Result[0].Values = slices.Delete(x.Data.Result[0].Values, 3, 4)
		}},
		{name: "point off the steps", request: graph(total), want: Wrong, detail: "not a step", change: func(x *exchange) { x.Data.Result[0].Values[3].T++ }},
		{name: "true bound", request: instant(pooled), want: Right, change: scaled(1.009, bound{Relative: 0.01})},
		{name: "false bound", request: instant(pooled), want: Wrong, change: scaled(1.009, bound{Relative: 0.008})},
		{name: "loose relative bound", request: instant(pooled), want: Loose, change: scaled(1, bound{Relative: 0.02})},
		{name: "loose absolute bound", request: instant(pooled), want: Loose, change: scaled(1, bound{Absolute: 5})},
		{name: "bound not in infos", request: instant(pooled), want: Wrong, detail: "infos", change: func(x *exchange) { x.Terrace.Error.Relative = 0.01 }},
		{name: "swap within bounds", request: instant("topk(2, node_memory_MemAvailable_bytes)"), target: 0.5, want: Right, change: runnerUp(bound{Relative: 0.5})},
		{name: "swap beyond bounds", request: instant("topk(2, node_memory_MemAvailable_bytes)"), want: Wrong, detail: "but not", change: runnerUp(bound{})},
		{name: "short topk", request: instant("topk(3, " + rates + ")"), want: Wrong, detail: "only 2", change: func(x *exchange) { x.Data.Result = x.Data.Result[1:] }},
		{name: "instant within max_lag", request: instant(total), want: Right, change: earlier(time.Minute)},
		{name: "timestamp of the pane", request: instant(total), want: Wrong, detail: "was asked for", change: func(x *exchange) {
			earlier(time.Minute)(x)
			x.Data.Result[0].Value.T -= 60_000
		}},
		{name: "timestamp of the pane in an old release", request: instant(total), old: true, want: Right, change: func(x *exchange) {
			earlier(time.Minute)(x)
			x.Data.Result[0].Value.T -= 60_000
		}},
		{name: "instant beyond max_lag", request: instant(total), want: Stale, change: earlier(75 * time.Second)},
		{name: "old step left out", request: graph(total), want: Stale, change: earlier(15 * time.Second)},
		{name: "outdated graph", request: graph(total), want: Refused, detail: "with a warning", change: outdated},
		{name: "outdated and wrong", request: graph(total), want: Wrong, change: func(x *exchange) { outdated(x); x.Data.Result[0].Values[3].V++ }},
		{name: "outdated, and not for drawing", request: graph(total), want: Stale, change: func(x *exchange) { outdated(x); x.Draw = false }},
		{name: "outdated despite a max_lag", request: graph(total), want: Stale, change: func(x *exchange) { outdated(x); x.MaxLag = "1m" }},
		{name: "outdated table", request: instant(total), want: Refused, detail: "with a warning", change: oldTable},
		{name: "outdated table, and wrong", request: instant(total), want: Wrong, change: func(x *exchange) { oldTable(x); x.Data.Result[0].Value.V *= 1000 }},
		{name: "outdated table, not for drawing", request: instant(total), want: Stale, change: func(x *exchange) { oldTable(x); x.Draw = false }},
		{name: "old pane for a time before as_of", request: instant(total), want: Wrong, detail: "before as_of", change: func(x *exchange) { oldTable(x); *x.Terrace.AsOf += 0.001 }},
		{name: "wide graph", request: graph(pooled), want: Refused, detail: "with a warning", change: wide(0.15)},
		{name: "wide and wrong", request: graph(pooled), want: Wrong, change: wide(0.25)},
		{name: "wide without a warning", request: graph(pooled), want: Loose, change: func(x *exchange) { wide(0)(x); x.Warnings = nil }},
		{name: "wide despite a max_lag", request: graph(pooled), want: Loose, change: func(x *exchange) { wide(0)(x); x.MaxLag = "1m" }},
		{name: "step left out", request: graph(total), want: Refused, detail: "with a warning", change: holed(3, 3)},
		{name: "another step left out", request: graph(total), want: Wrong, detail: "leaves out", change: holed(3, 4)},
		{name: "one more step left out", request: graph(total), want: Wrong, detail: "missing", change: func(x *exchange) { holed(4, 4)(x); holed(3, 3)(x) }},
		{name: "step left out without a warning", request: graph(total), want: Wrong, detail: "warning", change: func(x *exchange) { holed(3, 3)(x); x.Warnings = nil }},
		{name: "step left out, not for drawing", request: graph(total), want: Wrong, change: func(x *exchange) { holed(3, 3)(x); x.Draw = false }},
		{name: "made empty", request: graph(total), want: Wrong, detail: "empty", change: func(x *exchange) { holed(3, 3)(x); x.Data.Result = []Series{} }},
		{name: "old as_of", request: instant(total), want: Stale, change: func(x *exchange) { *x.Terrace.AsOf -= 61 }},
		{name: "future as_of", request: instant(total), want: Wrong, detail: "as_of", change: func(x *exchange) { *x.Terrace.AsOf++ }},
		{name: "lagging raw answer", request: instant(total), want: Wrong, detail: "raw", change: func(x *exchange) {
			earlier(time.Second)(x)
			x.Terrace.Source, x.Terrace.Generation = "raw", nil
		}},
		{name: "lagging answer from agents", request: instant(total), want: Right, change: func(x *exchange) {
			earlier(time.Second)(x)
			x.Terrace.Source, x.Terrace.Generation, x.Terrace.Via = "raw", nil, "agents"
		}},
		{name: "summary with a via", request: instant(total), want: Wrong, detail: "via", change: func(x *exchange) { x.Terrace.Via = "store" }},
		{name: "store alone", request: instant(total), want: Right, change: func(x *exchange) {
			x.Source, x.Terrace.Source, x.Terrace.Generation, x.Terrace.Via = "store", "raw", nil, "store"
		}},
		{name: "store not alone", request: instant(total), want: Wrong, detail: "via", change: func(x *exchange) {
			x.Source, x.Terrace.Source, x.Terrace.Generation, x.Terrace.Via = "store", "raw", nil, "both"
		}},
		{name: "future steps left out", request: graph(total), want: Wrong, detail: "future", change: func(x *exchange) { x.End = time.Now().Add(time.Hour).UnixMilli() }},
		{name: "no generation", request: instant(total), want: Wrong, detail: "generation", change: func(x *exchange) { x.Terrace.Generation = nil }},
		{name: "forbidden source", request: instant(total), want: Wrong, detail: "source", change: func(x *exchange) { x.Source = "raw" }},
		{name: "refusal", request: instant(total), want: Refused, change: func(x *exchange) { x.Status = http.StatusServiceUnavailable }},
		{name: "no rule", request: instant("stddev(node_load1)"), want: Right, detail: "no rule", change: func(*exchange) {}},
	} {
		t.Run(c.name, func(t *testing.T) {
			x := ask(t, p.db, c.request)
			c.change(x)
			report := checkAll(t, record, Options{Target: cmp.Or(c.target, 0.01), Share: 1, Old: c.old}, x)
			require.Equal(t, c.want, report.Results[0].Verdict, report)
			require.Contains(t, report.Results[0].Detail, c.detail)
			require.Equal(t, c.want == Right && c.detail == "", report.AllRight())
		})
	}
}

func TestLateSamplesMustBeRepairedByAsOf(t *testing.T) {
	p := newPrometheus(t, end.Add(-2*time.Minute))
	r := load.Range(total, end, 5*time.Minute, 15*time.Second)
	before := ask(t, p.db, r)
	time.Sleep(3 * time.Millisecond)
	require.NoError(t, p.writer.Load(t.Context(), end))
	after := ask(t, p.db, r)
	verdict := func(x *exchange) Verdict {
		return checkAll(t, p.writer.Record(), DefaultOptions(), x).Results[0].Verdict
	}
	require.Equal(t, Right, verdict(before))
	require.Equal(t, Right, verdict(after))

	honest := *before
	honest.Sent, honest.Ended = after.Sent, after.Ended
	require.Equal(t, Right, verdict(&honest), "an old as_of admits that the late samples are missing")

	unrepaired, clairvoyant := *after, *before
	unrepaired.Data, clairvoyant.Data = before.Data, after.Data
	require.Equal(t, Wrong, verdict(&unrepaired))
	require.Equal(t, Wrong, verdict(&clairvoyant))
}

// inDoubt returns a record in which every third host has scrapes in flight at end.
func inDoubt(seed uint64, scrapes int64) *fleet.Record {
	record := &fleet.Record{Model: fleet.Model{Seed: seed, Series: 100, Services: 12}}
	for host := range 12 {
		clock := record.Model.Clock(host)
		last := clock.Scrape(end.UnixMilli())
		h := fleet.HostRecord{Host: host, First: last - 100, Batches: []fleet.Batch{{Last: last, Sent: 1, Acked: 2}}}
		if host%3 == 0 {
			h.Batches = []fleet.Batch{{Last: last - scrapes, Sent: 1, Acked: 2}, {Last: last, Sent: 3}}
		}
		record.Hosts = append(record.Hosts, h)
	}
	return record
}

func TestAcceptsEveryStateThatWritesInFlightAllow(t *testing.T) {
	// The longest doubt outlasts the windows, so that whole series are in doubt.
	for seed, scrapes := range []int64{1, 4, 35} {
		record, random := inDoubt(uint64(seed), scrapes), rand.New(rand.NewPCG(uint64(seed), 0))
		var answers []*exchange
		for range 3 {
			for _, r := range dashboard(time.Minute) {
				// Each operand draws its own state.
				state := wholeFleet(record, func(h *fleet.HostRecord) int64 {
					must := h.AckedBefore(math.MaxInt64)
					return must + random.Int64N(h.SentBefore(math.MaxInt64)-must+1)
				})
				answers = append(answers, ask(t, state, r))
			}
		}
		report := checkAll(t, record, DefaultOptions(), answers...)
		require.True(t, report.AllRight(), report)
		require.Positive(t, report.Points.Interval)
	}
}

func TestTornWritesAreAcceptedOnlyOnRequestAndInFlight(t *testing.T) {
	record, torn := inDoubt(1, 1), DefaultOptions()
	torn.Torn = true
	// Half of the series have the scrape that is in flight.
	state := source(func(from, to int64, matchers []*labels.Matcher) (out []promql.Series) {
		for half, cut := range []func(*fleet.HostRecord, int64) int64{(*fleet.HostRecord).AckedBefore, (*fleet.HostRecord).SentBefore} {
			for _, s := range wholeFleet(record, func(h *fleet.HostRecord) int64 { return cut(h, math.MaxInt64) })(from, to, matchers) {
				if s.Metric.Hash()%2 == uint64(half) {
					out = append(out, s)
				}
			}
		}
		return out
	})
	var answers []*exchange
	for _, r := range dashboard(time.Minute) {
		answers = append(answers, ask(t, state, r))
	}
	wrong := checkAll(t, record, DefaultOptions(), answers...).Verdicts[Wrong]
	require.Positive(t, wrong)
	report := checkAll(t, record, torn, answers...)
	require.True(t, report.AllRight(), report)
	require.Equal(t, wrong, report.Torn)

	// Once the writes are acknowledged, the option excuses nothing.
	for _, h := range record.Hosts {
		h.Batches[len(h.Batches)-1].Acked = 4
	}
	wrong = checkAll(t, record, DefaultOptions(), answers...).Verdicts[Wrong]
	require.Positive(t, wrong)
	require.Equal(t, wrong, checkAll(t, record, torn, answers...).Verdicts[Wrong])
}

func TestTornWritesExcuseNoSecondCopy(t *testing.T) {
	record, torn := inDoubt(1, 1), DefaultOptions()
	torn.Torn = true
	for _, h := range []int{0, 3, 6, 9} { // those with a scrape in flight
		twice := source(func(from, to int64, matchers []*labels.Matcher) []promql.Series {
			all := acknowledged(record, math.MaxInt64)(from, to, matchers)
			host := &fleet.Record{Model: record.Model, Hosts: record.Hosts[h : h+1]}
			for _, s := range acknowledged(host, math.MaxInt64)(from, to, matchers) {
				s.Metric = labels.NewBuilder(s.Metric).Set("copy", "1").Labels()
				all = append(all, s)
			}
			return all
		})
		for _, expr := range []string{rates, total, `count(up)`, `sum by (le) (rate(http_request_duration_seconds_bucket[5m]))`} {
			report := checkAll(t, record, torn, ask(t, twice, load.Instant(expr, end)))
			require.Equal(t, Wrong, report.Results[0].Verdict, "host %d: %s", h, expr)
		}
	}
}

func TestQuantileOfBucketsStaysTightInDoubt(t *testing.T) {
	record := inDoubt(1, 1)
	r := load.Instant(`histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket[5m])))`, end)
	for factor, want := range map[float64]Verdict{1: Right, 0.98: Wrong, 1.02: Wrong} {
		x := ask(t, acknowledged(record, math.MaxInt64), r)
		x.Data.Result[0].Value.V *= factor
		report := checkAll(t, record, DefaultOptions(), x)
		require.Equal(t, want, report.Results[0].Verdict, report)
	}
}

func TestAudit(t *testing.T) {
	p := newPrometheus(t, end)
	audit := func(record *fleet.Record, share float64) *AuditReport {
		report, err := Audit(t.Context(), record, p.url, share)
		require.NoError(t, err)
		return report
	}
	report := audit(p.writer.Record(), 1)
	require.True(t, report.AllRight(), report)
	require.Equal(t, p.writer.Stats().Samples, report.Samples)

	unsent := p.writer.Record()
	unsent.Hosts[0].First++
	unsent.Hosts[0].Batches[len(unsent.Hosts[0].Batches)-1].Last--
	require.Positive(t, audit(unsent, 0.01).Foreign)

	// The record claims one more scrape than the store was given.
	lost := p.writer.Record()
	lost.Hosts[0].First--
	report = audit(lost, 0.01)
	require.Len(t, lost.Model.Host(0).Series(lost.Hosts[0].First, lost.Hosts[0].First), int(report.Lost), report)
	require.Equal(t, 1, report.Hosts)
}

func TestSurveySeesAnyHostsLostWrite(t *testing.T) {
	p := newPrometheus(t, end)
	survey := func(record *fleet.Record) *AuditReport {
		report, err := Survey(t.Context(), record, p.url)
		require.NoError(t, err)
		return report
	}
	report := survey(p.writer.Record())
	require.True(t, report.AllRight(), report)
	require.Equal(t, 12, report.Hosts)
	require.Equal(t, report.AllScrapes, report.Scrapes)

	for host := range report.Hosts {
		lost := p.writer.Record()
		h := &lost.Hosts[host]
		for h.First--; lost.Model.Host(host).Missed(h.First); {
			h.First--
		}
		require.EqualValues(t, len(surveyed), survey(lost).Lost)
	}

	// The senders go on after a record is saved.
	early := p.writer.Record()
	require.NoError(t, p.writer.Load(t.Context(), end.Add(10*time.Minute)))
	require.Positive(t, survey(early).Foreign)
	early.Until = time.Now().UnixMicro()
	require.True(t, survey(early).AllRight())
	report, err := Audit(t.Context(), early, p.url, 1)
	require.NoError(t, err)
	require.True(t, report.AllRight(), report)
}

func TestRolloutTimesTheGenerations(t *testing.T) {
	record, installed := inDoubt(1, 1), end.Add(time.Second)
	var answers []*exchange
	for second, generation := range []uint64{1, 1, 1, 2, 1, 2} {
		x := ask(t, acknowledged(record, math.MaxInt64), load.Instant(total, end))
		x.at(end.Add(time.Duration(second) * time.Second))
		x.Terrace.Generation, answers = &generation, append(answers, x)
	}
	// Panes of two generations, added up.
	answers[5].Data.Result[0].Value.V *= 2
	require.Equal(t, `Rollout:  of 5 queries after the install, 1 were not right, and 0 more were not from summaries
          generation 1 answered 3, from 0.0s to 3.0s after the install; the data of 3 was checked
          generation 2 answered 1, from 2.0s to 2.0s after the install; the data of 1 was checked
          1 answers were of an older generation than their engine had already given
`, checkAll(t, record, DefaultOptions(), answers...).Rollout(installed))
}

func TestAllRightNeedsAComparedValue(t *testing.T) {
	p := newPrometheus(t, end)
	for name, c := range map[string]struct {
		expr  string
		share float64
	}{
		"the answer is rightly empty": {`sum(rate(no_such_metric[5m]))`, 1},
		"its data is not checked":     {rates, 0},
	} {
		report := checkAll(t, p.writer.Record(), Options{Target: 0.01, Share: c.share}, ask(t, p.db, load.Instant(c.expr, end)))
		require.Equal(t, map[Verdict]int{Right: 1}, report.Verdicts, name)
		require.False(t, report.AllRight(), name)
	}

	audit, err := Audit(t.Context(), p.writer.Record(), "", 0)
	require.NoError(t, err)
	require.False(t, audit.AllRight(), "no host was read")
}
