package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// awkwardFleet has large disks that fill slowly, a counter, a gauge at zero, and a metric that is renamed after half an hour.
func awkwardFleet(seed uint64) (all []series.Series) {
	rng := rand.New(rand.NewPCG(seed, 1))
	for host := range 4 {
		add := func(name string, from, to int64, valueAt func(at int64) float64) {
			s := series.Series{Labels: labels.FromStrings("__name__", name, "host", fmt.Sprint("h", host))}
			for at := from; at < to; at += 15 * second {
				s.Samples = append(s.Samples, series.Sample{T: at, F: valueAt(at)})
			}
			s.Samples = append(s.Samples, series.Sample{T: to, F: math.Float64frombits(value.StaleNaN)})
			all = append(all, s)
		}
		free, renamed := float64(1<<40+rng.Int64N(1<<42)), 30*minute+15*second*rng.Int64N(8)
		add("free", 0, 2*hour, func(int64) float64 { free -= 4096 * rng.Float64(); return free })
		add("calls", 0, 2*hour, func(at int64) float64 { return float64(at) })
		add("debt", 0, 2*hour, func(int64) float64 { return 0 })
		add("old", 0, renamed, func(int64) float64 { return 2000 })
		add("new", renamed, 2*hour, func(int64) float64 { return 1000 })
	}
	return all
}

// requireAsTheStore plans each query alone, and compares its answer from summaries with that of the Prometheus engine.
func requireAsTheStore(t *testing.T, texts ...string) {
	for seed, text := range texts {
		requireAsTheStoreOn(t, awkwardFleet(uint64(seed)), text)
	}
}

func requireAsTheStoreOn(t *testing.T, fleet []series.Series, text string) {
	planned := exprs(text)
	planned[0].History = hour
	c := newRig(t, fleet, hour)
	p := Plan(planned, laptop(), c.measure(planned), nil).Plan
	p.SetGeneration(1)
	engine := c.run(p)
	got, from := askSigned(t, engine, text, "")
	want, _ := askSigned(t, engine, text, query.FromRaw)
	require.NotEmpty(t, want, text)
	assert.Zero(t, differing(got, want), text)
	assert.NotEqual(t, query.FromRaw, from, text)
}

func TestAnExpressionHasTheSameBitsWhereverItStands(t *testing.T) {
	for _, inner := range []string{
		`deriv(free[14m])`, `predict_linear(free[14m], 3600)`, `stddev_over_time(free[14m])`, `stdvar_over_time(free[14m])`,
		`avg_over_time(free[14m])`, `sum_over_time(free[14m])`, `free / -deriv(free[14m])`, `1 / deriv(free[14m]) + 1e-3`,
	} {
		for _, outer := range []string{
			`(%[1]s) == on () group_left min(%[1]s)`, `(%[1]s) >= scalar(max(%[1]s))`, `(%[1]s) == topk(2, %[1]s)`,
			`(%[1]s) >= on (host) sum by (host) (%[1]s)`, `(%[1]s) <= on () group_left avg(%[1]s and on (host) debt{host="h1"})`,
		} {
			requireAsTheStore(t, fmt.Sprintf(outer, inner))
		}
	}
	requireAsTheStore(t, `sum(deriv(free[14m]))`, `avg(stddev_over_time(free[14m]))`, `sum(free / -deriv(free[14m]))`)
}

func TestASubqueryJoinsASeriesThatWasRenamed(t *testing.T) {
	for _, function := range []string{"delta", "idelta", "increase", "irate", "deriv"} {
		requireAsTheStore(t, `sum(`+function+`(({__name__=~"old|new"} / 2)[5m:1m]))`, `sum(`+function+`(({__name__=~"old|new"} * 1)[2m:1m]))`)
	}
}

func TestAWindowKeepsItsFractionOfAMillisecond(t *testing.T) {
	requireAsTheStore(t, `sum(rate(calls[42.8579]))`, `sum(rate((calls * 2)[142.8579:15s]))`)
}

func TestAQuantileKeepsTheSignOfZero(t *testing.T) {
	requireAsTheStore(t, `1 / quantile(0.5, -debt) < bool 0`, `1 / quantile(0.5, debt) < bool 0`, `1 / quantile by (host) (1, -debt) < bool 0`)
}

// Some of so many forecasts lie on an edge of the rounding that == and != apply to sums.
func TestASumOfOneForecastEqualsItsMaximum(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var loads []series.Series
	for device := range 200 {
		s := series.Series{Labels: labels.FromStrings("__name__", "load", "host", fmt.Sprint("h", device%4), "device", fmt.Sprint(device))}
		for at := int64(0); at < 2*hour; at += 15 * second {
			s.Samples = append(s.Samples, series.Sample{T: at + rng.Int64N(20), F: 8 + 8*rng.Float64()})
		}
		loads = append(loads, s)
	}
	for _, op := range []string{"==", "!= bool"} {
		requireAsTheStoreOn(t, loads, fmt.Sprintf(`max by (device) (%[1]s) %[2]s sum by (device) (%[1]s)`, `predict_linear(load[14m], 600)`, op))
	}
}
