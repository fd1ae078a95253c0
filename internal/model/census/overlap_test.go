package census

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// lateAndStopped returns a census of hosts a and b, of which a stopped a metric long ago, and some are late with another.
func lateAndStopped(late ...string) *Census {
	var overdue []pane.Progress
	for _, name := range late {
		lag := pane.Lag{Metrics: pane.MetricsOf("late"), Spans: pane.Spans{{From: noon - minute, To: noon + 4*minute}}}
		overdue = append(overdue, pane.Progress{Source: name, Lags: []pane.Lag{lag}})
	}
	a := Source{Name: "a", Live: true, Silent: StoppedOf(map[pane.Metric]int64{pane.MetricOf("stopped"): noon - 10*minute})}
	return New(Shard{Report: NewReport(overdue, []Source{a, {Name: "b", Live: true}})})
}

func caughtUp(name string) Findings { return Findings{CaughtUp: map[string]bool{name: true}} }

var bothMetrics = []pane.Selector{named("late"), named("stopped")}

func TestASourceThatIsBehindIsNotAlsoSilent(t *testing.T) {
	require.Equal(t, Count{Behind: 1, Overlap: 1}, lateAndStopped("a").Count(noon, bothMetrics...))
	require.Equal(t, Count{Silent: 1}, lateAndStopped("a").Count(noon, named("stopped")))
	require.Equal(t, Count{Behind: 1, Silent: 1}, lateAndStopped("b").Count(noon, bothMetrics...))
}

func TestASourceThatCatchesUpBetweenTwoCensusesCountsOnce(t *testing.T) {
	before, after := lateAndStopped("a").Count(noon, bothMetrics...), lateAndStopped().Count(noon, bothMetrics...)
	require.Equal(t, before, before.Max(after))
	require.Equal(t, before, after.Max(before))

	other := lateAndStopped("b").Count(noon, bothMetrics...)
	require.Equal(t, other, before.Max(other))
	require.Equal(t, other, other.Max(before))
}

func TestASourceThatHasCaughtUpIsSilentAgain(t *testing.T) {
	c := lateAndStopped("a", "b")
	require.Equal(t, Count{Behind: 1, Silent: 1}, c.Recount(c, caughtUp("a"), noon, bothMetrics...))
	require.Equal(t, Count{Behind: 1, Overlap: 1}, c.Recount(c, caughtUp("b"), noon, bothMetrics...))
	require.Equal(t, Count{Behind: 1, Silent: 1}, c.Recount(lateAndStopped("b"), Findings{}, noon, bothMetrics...))
	require.Equal(t, Count{Behind: 1, Overlap: 1}, c.Recount(lateAndStopped("b", "a"), caughtUp("b"), noon, bothMetrics...))
}

func (d dice) sources() []Source {
	all := make([]Source, 250)
	for i := range all {
		all[i] = Source{Name: fmt.Sprint(i), Live: true}
		since := 1 + d.Int64N(18)
		for range d.IntN(3) {
			all[i].stop(d.word("m", 4), since)
		}
	}
	return all
}

func isSilent(source Source, t int64, s pane.Selector) bool {
	for metric, since := range source.Silent.ByMetric() {
		if since <= t && s.Metrics().Meets(pane.Metrics{metric}) {
			return true
		}
	}
	return false
}

func TestBehindAndSilentAddUpToTheSourcesThatAnAnswerLacks(t *testing.T) {
	overlaps := 0
	for seed := range uint64(30) {
		d := dice{rand.New(rand.NewPCG(seed, 1))}
		progress, sources := d.progress(), d.sources()
		half := len(progress) / 2
		within := func(bytes int64) *Census {
			first, second := NewReport(progress[:half], sources[:half]), NewReport(progress[half:], sources[half:])
			return New(Shard{Report: sent(t, first.Within(bytes))}, Shard{Report: sent(t, second.Within(bytes))})
		}
		ample, tight := within(1<<20), within(d.Int64N(20_000))
		for range 100 {
			at, selectors := d.Int64N(18), d.selectors()
			lacked := 0
			for i, source := range sources {
				isLacked := func(s pane.Selector) bool {
					return isSilent(source, at, s) || i < len(progress) && isBehind(progress[i], at, s)
				}
				if slices.ContainsFunc(selectors, isLacked) {
					lacked++
				}
			}
			exact, rough := ample.Count(at, selectors...), tight.Count(at, selectors...)
			require.Equal(t, lacked, exact.Behind+exact.Silent, "seed %d: %v at %d", seed, selectors, at)
			require.GreaterOrEqual(t, rough.Behind+rough.Silent, lacked)
			overlaps += exact.Overlap
		}
	}
	require.Greater(t, overlaps, 1000)
}

func TestHostsThatAreAboutToFallSilentAreMissingOnce(t *testing.T) {
	sources := append(stopping(6, noon+30_000, 0, "up"), slices.Repeat([]Source{{Live: true}}, 94)...)
	var overdue []pane.Progress
	for i := range 6 {
		sources[i].Name = fmt.Sprint(i)
		lag := pane.Lag{Metrics: pane.MetricsOf("up"), Spans: pane.Spans{{From: noon - 4*minute, To: noon + 30_000}}}
		overdue = append(overdue, pane.Progress{Source: sources[i].Name, Lags: []pane.Lag{lag}})
	}
	shortfall := New(Shard{Report: NewReport(overdue, sources)}).Shortfalls(noon, named("up"))[0]
	require.Equal(t, Shortfall{Behind: 6, Of: 100}, shortfall)
	require.False(t, shortfall.IsOutage())
}

func TestASilentHostThatRulesStillWriteCountsOnce(t *testing.T) {
	sources := append(stopping(11, noon-minute, 0, "up"), make([]Source, 89)...)
	for i := range sources {
		sources[i].Live = true
	}
	shortfall := New(Shard{Report: NewReport(nil, sources)}).Shortfalls(noon, named("up"))[0]
	require.Equal(t, Shortfall{Silent: 11, Of: 100}, shortfall)
}
