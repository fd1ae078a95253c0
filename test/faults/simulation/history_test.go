package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Each host has one series with a sample every ten seconds. Among the samples of a service in any minute,
// each has its own power of four as its value. So a sum spells out which samples it holds, and how often.
const (
	interval     = 10_000
	slots        = 6
	hostsPerUnit = 4
)

type sample struct {
	host int
	t    int64
}

func service(host int) string { return fmt.Sprint("s", host/hostsPerUnit) }

func (s sample) digit() int { return s.host%hostsPerUnit*slots + int(s.t/interval%slots) }

func (s sample) value() float64 { return float64(int64(1) << (2 * s.digit())) }

func hostName(host int) string { return fmt.Sprint("h", host) }

func samplesOf(host int, times []int64) (samples []sample) {
	for _, t := range times {
		samples = append(samples, sample{host, t})
	}
	return samples
}

// seriesOfSamples needs the samples of each host to be together, and in order.
func seriesOfSamples(samples []sample) (all []series.Series) {
	for i, s := range samples {
		if i == 0 || s.host != samples[i-1].host {
			all = append(all, series.Series{Labels: labels.FromStrings("__name__", "g", "host", hostName(s.host), "service", service(s.host))})
		}
		last := &all[len(all)-1]
		last.Samples = append(last.Samples, series.Sample{T: s.t, F: s.value()})
	}
	return all
}

// shape is a query, and how to judge one of its points.
type shape struct {
	expr   string
	window int64
	// judge says whether got fits the samples that must be in the window and those that may be as well.
	judge func(got float64, must, may []sample, bound float64) bool
	// top means that only the service with the larger sum is returned.
	top bool
}

func spelled(got float64, must, may []sample, _ float64) bool {
	rest := int64(got)
	for _, s := range must {
		if rest>>(2*s.digit())&3 != 1 {
			return false
		}
		rest -= int64(s.value())
	}
	for _, s := range may {
		rest &^= int64(s.value())
	}
	return rest == 0 && got == math.Trunc(got)
}

func total(samples []sample) (sum float64) {
	for _, s := range samples {
		sum += s.value()
	}
	return sum
}

func counted(got float64, must, may []sample, _ float64) bool {
	return got >= float64(len(must)) && got <= float64(len(must)+len(may))
}

func largest(got float64, must, may []sample, bound float64) bool {
	least := 0.0
	for _, s := range must {
		least = max(least, s.value())
	}
	return slices.ContainsFunc(slices.Concat(must, may), func(s sample) bool {
		return s.value() >= least && math.Abs(got-s.value()) <= bound*s.value()
	})
}

var shapes = []shape{
	{`sum by (service) (sum_over_time(g[1m]))`, 60_000, spelled, false},
	{`sum by (service) (sum_over_time(g[30s]))`, 30_000, spelled, false},
	{`sum by (service) (count_over_time(g[20m]))`, 1_200_000, counted, false},
	{`quantile by (service) (1, max_over_time(g[1m]))`, 60_000, largest, false},
	{`topk(1, sum by (service) (sum_over_time(g[50s])))`, 50_000, spelled, true},
}

// history is what the clients sent and were told.
type history struct {
	mu sync.Mutex
	// acked has every sample that was sent, and when it was first acknowledged, or never.
	acked map[sample]int64
	losses
	tally
}

type tally struct{ samples, answers, fromSummaries, fromAgents, refused, points, faults int }

func newHistory(logs int) *history {
	return &history{acked: map[sample]int64{}, losses: newLosses(logs)}
}

// never is the time of what has not happened.
const never = math.MaxInt64

// attempt is one write.
type attempt struct {
	began   int64
	samples []sample
	// agent is nil for a write straight to the store.
	agent *life
}

func (h *history) send(samples []sample) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range samples {
		if _, known := h.acked[s]; !known {
			h.acked[s] = never
		}
	}
}

func (h *history) acknowledge(a attempt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range a.samples {
		h.noteStored(a, s)
		if h.acked[s] == never {
			h.acked[s] = time.Now().UnixMilli()
			h.samples++
		}
	}
}

// check judges an answer that has just arrived, to a request that was made at asked.
// An engine states as_of by its own clock, which slack allows for.
func (h *history) check(s shape, r query.Request, a *query.Answer, asked time.Time, slack int64) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answers++
	if a.Origin == query.FromSummary {
		h.fromSummaries++
	} else if a.Via&query.ViaAgents != 0 {
		h.fromAgents++
	}
	lag := r.MaxLag.Milliseconds() + slack
	back := r.MaxLag.Milliseconds()
	warnings, _ := a.Notes(r.Query)
	warns := func(of string) bool {
		return a.Outdated && r.Draw && r.MaxLagIsDefault && slices.ContainsFunc(warnings, func(text string) bool { return strings.Contains(text, of) })
	}
	if warns("is out of date") {
		lag = time.Hour.Milliseconds() // It says how old it is.
		if r.End >= a.AsOf {
			back = lag
		}
	}
	switch {
	case a.LeftOut != nil && (!warns("leaves out") || len(points(a)) == 0):
		return fmt.Errorf("the steps %v were left out, and it has no warning or no points", a.LeftOut)
	case a.RelativeError > fragment.DefaultTarget && !warns("less precise"):
		return fmt.Errorf("its bound is %v", a.RelativeError)
	case a.AsOf < asked.UnixMilli()-lag:
		return fmt.Errorf("as_of %d is too old for a request at %d", a.AsOf, asked.UnixMilli())
	case a.AsOf > time.Now().UnixMilli()+slack:
		return fmt.Errorf("as_of %d is in the future", a.AsOf)
	case r.Step == 0 && (a.EvaluatedAt > r.End || a.EvaluatedAt < r.End-back):
		return fmt.Errorf("evaluated at %d", a.EvaluatedAt)
	case r.Step != 0 && a.EvaluatedAt+r.Step <= r.End && a.EvaluatedAt+r.Step < asked.UnixMilli()-lag:
		return fmt.Errorf("steps after %d were left out", a.EvaluatedAt)
	}
	warned := warnsOfGap(a, r.Query)
	if warned && !h.mayWarn(a.AsOf-slack) {
		return fmt.Errorf("it warns of a gap, and there is none: %v", a.Annotations)
	}
	// Once a gap is mended, it may still lack what no known agent had, and the answer only warns.
	isMended := a.StatedAsOf() == a.AsOf
	admits := func(acked int64) bool { return warned && (isMended || acked >= a.StatedAsOf()-slack) }
	got := points(a)
	first, step := a.EvaluatedAt, int64(1)
	if r.Step != 0 {
		first, step = r.Start, r.Step
	}
	for t := first; t <= a.EvaluatedAt; t += step {
		if slices.ContainsFunc(a.LeftOut, func(span pane.Span) bool { return span.Has(t) }) {
			continue // Any point of it is left over.
		}
		values := [2]float64{got[point{service(0), t}], got[point{service(hostsPerUnit), t}]}
		if s.top && values[0] != 0 && values[1] != 0 {
			return fmt.Errorf("at %d both services lead", t)
		}
		for unit := range 2 {
			var must, may []sample
			for host := unit * hostsPerUnit; host < (unit+1)*hostsPerUnit; host++ {
				for at := t - t%interval; at > t-s.window; at -= interval {
					if acked, sent := h.acked[sample{host, at}]; sent && acked < a.AsOf-slack && !h.excuses(sample{host, at}, a.AsOf-slack, admits(acked)) {
						must = append(must, sample{host, at})
					} else if sent {
						may = append(may, sample{host, at})
					}
				}
			}
			key := point{service(unit * hostsPerUnit), t}
			value, present := got[key]
			delete(got, key)
			excused := len(must) == 0 || s.top && values[1-unit] >= total(must)
			h.points++
			if present && (value == 0 || !s.judge(value, must, may, a.RelativeError)) || !present && !excused {
				return fmt.Errorf("%v is %#x (present: %v); it must hold %v and may hold %v", key, int64(value), present, must, may)
			}
		}
	}
	if len(got) > 0 {
		return fmt.Errorf("points that were not asked for: %v", got)
	}
	return nil
}

type point struct {
	service string
	t       int64
}

func points(a *query.Answer) map[point]float64 {
	got := map[point]float64{}
	switch v := query.Plain(a.Value).(type) {
	case promql.Vector:
		for _, s := range v {
			got[point{s.Metric.Get("service"), s.T}] += s.F
		}
	case promql.Matrix:
		for _, s := range v {
			for _, p := range s.Floats {
				got[point{s.Metric.Get("service"), p.T}] += p.F
			}
		}
	}
	return got
}
