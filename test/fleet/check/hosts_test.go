package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// liveRecord is that of hosts that start over a ramp and send each scrape when it is due, until a time.
// A write takes 200 ms, and one that would be acknowledged within a pause of its host waits for the end of that.
func liveRecord(model fleet.Model, hosts int, start, until time.Time, ramp time.Duration, pause func(host int) (from, to time.Time)) *fleet.Record {
	record := &fleet.Record{Model: model}
	for host := range hosts {
		clock, free := model.Clock(host), int64(0)
		h := fleet.HostRecord{Host: host, First: 1 + clock.Scrape(start.Add(ramp*time.Duration(host%1000)/1000).UnixMilli())}
		delay := model.Delay(host).Microseconds()
		for next := h.First; 1000*clock.Time(next)+delay < until.UnixMicro(); {
			sent := max(free, 1000*clock.Time(next)+delay)
			free = sent + 200_000
			if from, to := pause(host); free > from.UnixMicro() && free < to.UnixMicro() {
				free = to.UnixMicro()
			}
			next = clock.Scrape((sent-delay)/1000) + 1
			h.Batches = append(h.Batches, fleet.Batch{Last: next - 1, Sent: sent, Acked: free})
		}
		record.Hosts = append(record.Hosts, h)
	}
	return record
}

func noPause(int) (from, to time.Time) { return from, to }

// The answers come from the plain engine on the whole fleet, with late hosts whose writes are in doubt.
func TestTotalsShowOneHostMissingOrDoubled(t *testing.T) {
	hosts := 1000
	if longtest.Wanted() {
		hosts = 40_000
	}
	now, model := end.Add(10*time.Second), fleet.DefaultModel()
	model.Series = 30
	record := liveRecord(model, hosts, end.Add(-5*time.Minute), now.Add(time.Minute), time.Minute, noPause)
	seen := func(hosts []fleet.HostRecord) source {
		return acknowledged(&fleet.Record{Model: model, Hosts: hosts}, now.Add(-3*time.Second).UnixMicro())
	}
	// The quietest host is the hardest to miss. This is the quietest at a time, of those that are punctual and still there.
	quietest := func(at time.Time) (found int) {
		least := math.Inf(1)
		for host := range hosts {
			r, err := Evaluate(t.Context(), engine, seen(record.Hosts[host:host+1]), total, at.UnixMilli())
			require.NoError(t, err)
			there := model.Delay(host) == 0 && !model.Host(host).Missed(model.Clock(host).Scrape(end.UnixMilli()))
			if there && len(r.Data.Result) > 0 && r.Data.Result[0].Value.V < least {
				found, least = host, r.Data.Result[0].Value.V
			}
		}
		require.False(t, math.IsInf(least, 1), "no host has a rate at %v", at)
		return found
	}
	var answers []*exchange
	add := func(data source, requests []load.Request) {
		for _, r := range requests {
			r.Total = true
			x := ask(t, data, r)
			x.at(now)
			*x.Terrace.AsOf -= 8
			answers = append(answers, x)
		}
	}
	plant := func(host int, requests []load.Request) {
		add(seen(slices.Delete(slices.Clone(record.Hosts), host, host+1)), requests)
		add(func(from, to int64, matchers []*labels.Matcher) []promql.Series {
			all := seen(record.Hosts)(from, to, matchers)
			for _, s := range seen(record.Hosts[host:host+1])(from, to, matchers) {
				s.Metric = labels.NewBuilder(s.Metric).Set("copy", "1").Labels()
				all = append(all, s)
			}
			return all
		}, requests)
	}
	totals := []load.Request{
		load.Range(total, end, 5*time.Minute, 15*time.Second), load.Instant("sum(up)", end),
		load.Range("count by (region) (up)", end, 5*time.Minute, 15*time.Second), load.Instant("count by (service) (queue_depth)", end),
	}
	add(seen(record.Hosts), totals)
	settled := end.Add(-3 * time.Minute)
	plant(quietest(settled), totals)
	// A host that has only just begun is in no step of the rate that late hosts leave without doubt. The counts must show it.
	// Any other must show in the rate too.
	last := quietest(end)
	before, err := Evaluate(t.Context(), engine, seen(record.Hosts[last:last+1]), total, settled.UnixMilli())
	require.NoError(t, err)
	if len(before.Data.Result) == 0 {
		plant(last, totals[1:])
	} else {
		plant(last, totals)
	}
	// However little time there is, and whatever --torn excuses.
	options := DefaultOptions()
	options.Within, options.Torn = time.Nanosecond, true
	report := checkAll(t, record, options, answers...)
	for i, r := range report.Results {
		require.Equal(t, map[bool]Verdict{true: Right, false: Wrong}[i < len(totals)], r.Verdict, "%d: %s: %s", i, r.Expr, r.Detail)
	}
	require.Positive(t, report.Points.Interval, "some writes must be in doubt")
	require.Equal(t, 4, report.Totals.Checked)
	require.GreaterOrEqual(t, report.Totals.Sharp, 3)
	require.Positive(t, report.Validated)
}

func TestAStrideChecksEveryGraphAtTheTimesOnIt(t *testing.T) {
	const stride = 7
	record := liveRecord(fleet.Model{Seed: 7, Series: 100, Services: 5, Late: 0.1}, 12, end.Add(-20*time.Minute), end.Add(time.Hour), time.Minute, noPause)
	judge := func(x *exchange) *Result {
		log := logAll(t, x)
		results, err := readClaims(t.Context(), []*load.Log{log}, DefaultOptions())
		require.NoError(t, err)
		c := newCompiler(budget{stride: stride, record: record, span: 1, memory: 1 << 30})
		_, err = c.judgeData(t.Context(), engine, record, results, DefaultOptions())
		require.NoError(t, err)
		return results[0]
	}
	for _, r := range dashboard(5 * time.Minute) {
		if r.Step == 0 {
			continue
		}
		r.Step = gridStep
		x := ask(t, acknowledged(record, math.MaxInt64), r)
		result := judge(x)
		require.True(t, result.Checked && result.Verdict == Right, "%s: %s", r.Panel, result.Detail)
		for _, onStride := range []bool{false, true} {
			for _, s := range x.Data.Result {
				for i, p := range s.Values {
					if onStride == (p.T%(stride*gridStep) == 0) {
						s.Values[i].V = -1
					}
				}
			}
			require.Equal(t, onStride || r.Total, judge(x).Verdict == Wrong, r.Panel)
		}
	}
}

func TestAnswersAfterTheRecordAreNotCalledChecked(t *testing.T) {
	record := inDoubt(1, 1)
	x := ask(t, acknowledged(record, math.MaxInt64), load.Instant(total, end))
	record.Until = x.Sent
	report := checkAll(t, record, DefaultOptions(), x)
	require.Equal(t, 1, report.Unrecorded)
	require.Zero(t, report.Checked)
	require.False(t, report.AllRight())
}

// BenchmarkExactAnswers computes the points of the answers of a run, and leaves out parsing them.
func BenchmarkExactAnswers(b *testing.B) {
	b.Run("all_of_250_hosts", func(b *testing.B) {
		record := liveRecord(fleet.DefaultModel(), 250, end.Add(-time.Hour), end.Add(3*time.Minute), 0, noPause)
		benchmarkExactAnswers(b, record, DefaultOptions(), phase{50, 3 * time.Minute})
	})
	// Hosts start over 4 minutes, queries follow for 15, and 1% of the hosts pause for 5 of those.
	b.Run("40000_hosts_in_80_core_minutes", func(b *testing.B) {
		hosts, options := 40_000, DefaultOptions()
		options.Within = 80 * time.Minute / time.Duration(runtime.GOMAXPROCS(0))
		record := liveRecord(fleet.DefaultModel(), hosts, end.Add(-5*time.Minute), end.Add(15*time.Minute), 4*time.Minute, func(host int) (from, to time.Time) {
			if host%100 == 50 {
				return end.Add(5 * time.Minute), end.Add(10 * time.Minute)
			}
			return from, to
		})
		benchmarkExactAnswers(b, record, options, phase{50, 2 * time.Minute}, phase{500, time.Minute}, phase{5000, time.Minute}, phase{50, 11 * time.Minute})
	})
}

type phase struct {
	rate     int
	duration time.Duration
}

func benchmarkExactAnswers(b *testing.B, record *fleet.Record, o Options, phases ...phase) {
	mix, random := load.Mix{Panels: fleet.Dashboard(), Services: 500, Longest: time.Hour}, rand.New(rand.NewPCG(1, 0))
	var results []*Result
	now := end
	for _, p := range phases {
		for until := now.Add(p.duration); now.Before(until); now = now.Add(time.Second / time.Duration(p.rate)) {
			r := mix.Draw(random, now)
			// Each of 12 engines has its own data. The newest pane is complete five seconds after its time.
			pane, number := now.Add(-5*time.Second).Truncate(15*time.Second), random.Int64N(12)
			c := claim{start: r.Start, last: min(r.End, pane.UnixMilli()), asked: r.End, step: r.Step, view: view{pane.Add(time.Second).UnixMicro() + 10_000*number, now.UnixMicro()}}
			if r.Step == 0 {
				c.start = c.last
			}
			results = append(results, &Result{Answer: &load.Answer{Request: r, Body: load.Extent{Offset: number}}, Verdict: Right, claim: c})
		}
	}

	engine := dialect.NewPlainEngine(promql.EngineOpts{MaxSamples: math.MaxInt32, Timeout: time.Hour})
	for b.Loop() {
		var (
			fitted  budget
			err     error
			checked atomic.Int64
			started = time.Now()
		)
		if o.Within > 0 {
			fitted, _, err = fitBudget(b.Context(), engine, record, results, o, started)
			require.NoError(b, err)
		}
		b.ReportMetric(time.Since(started).Seconds(), "s_to_fit")
		c := newCompiler(fitted)
		work := c.collect(results, o)
		_, err = c.evaluateHosts(b.Context(), engine, record, runtime.GOMAXPROCS(0))
		require.NoError(b, err)
		b.ReportMetric(time.Since(started).Seconds(), "s_to_evaluate")
		require.NoError(b, c.inTime(b.Context(), runtime.GOMAXPROCS(0), work, func(s *same) error {
			for _, t := range s.times {
				s.program.at(t, s.results[0].claim.view)
			}
			checked.Add(int64(len(s.results)))
			return s.program.err
		}))
		b.ReportMetric(float64(len(c.leaves)), "leaves")
		b.ReportMetric(float64(len(c.fragments)), "fragments")
		b.ReportMetric(float64(fitted.stride), "stride")
		b.ReportMetric(float64(len(results)), "answers")
		b.ReportMetric(float64(checked.Load()), "checked")
	}
}

func TestCopiedHostsCountAsOftenAsTheyAreCopied(t *testing.T) {
	record := newPrometheus(t, end).writer.Record()
	copied := record.Hosts[0].Host
	withCopies := func(copies int) source {
		return func(from, to int64, matchers []*labels.Matcher) []promql.Series {
			all := acknowledged(record, math.MaxInt64)(from, to, matchers)
			for _, s := range slices.Clone(all) {
				for n := 1; n < copies && s.Metric.Get("host") == fleet.HostName(copied); n++ {
					all = append(all, promql.Series{Metric: labels.NewBuilder(s.Metric).Set("host", fmt.Sprint("copy-", n)).Labels(), Floats: s.Floats, Histograms: s.Histograms})
				}
			}
			return all
		}
	}
	o := DefaultOptions()
	o.Copies = map[int]int{copied: 3}
	var answers []*exchange
	for _, r := range dashboard(5 * time.Minute) {
		answers = append(answers, ask(t, withCopies(3), r))
	}
	report := checkAll(t, record, o, answers...)
	require.True(t, report.AllRight(), report)
	for _, r := range report.Results {
		require.True(t, r.Checked || !r.Total, r.Panel)
	}
	require.Equal(t, 42, report.Checked, "all but the 8 panels that rank or pool single series")
	for _, copies := range []int{2, 4} {
		report := checkAll(t, record, o, ask(t, withCopies(copies), load.Instant(total, end)))
		require.Equal(t, Wrong, report.Results[0].Verdict, "%d copies", copies)
	}
}

func TestOnlyTheStepsThatReachAnUnknownTimeGoUnchecked(t *testing.T) {
	p := newPrometheus(t, end)
	graph := ask(t, p.db, load.Range("sum(up)", end, 20*time.Minute, time.Minute))
	spoilt := &graph.Data.Result[0].Values[10]
	spoilt.V++
	verdict := func(metric string, at int64) Verdict {
		o := Options{Target: 0.01, Share: 1, Unknown: map[string]pane.Spans{metric: {{From: at, To: at}}}}
		result := checkAll(t, p.writer.Record(), o, graph).Results[0]
		require.True(t, result.Checked)
		return result.Verdict
	}
	require.Equal(t, Right, verdict("up", spoilt.T))
	require.Equal(t, Wrong, verdict("up", spoilt.T+1))
	require.Equal(t, Wrong, verdict("up", spoilt.T-6*time.Minute.Milliseconds()))
	require.Equal(t, Wrong, verdict("node_load1", spoilt.T))
}
