package ruler

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// awkwardForms fail at some times, or have other values as a range than at each instant.
var awkwardForms = []string{
	`work * on (zone) group_left () (level > 9)`,
	`topk(scalar(level{host="1"} > 3), level)`,
	`sum(count_over_time(work[step()+1m]))`,
	`sum(level) + range()`,
	`end() - max(timestamp(level))`,
	`time() - start() + sum(level)`,
	`limitk(2, level > 5 or work)`,
}

// This is TestRulesEqualPrometheusOnTheFinalSamples for what hinders a mend: awkward expressions, slow queries, sketches,
// a limit on steps, queries that fail now and then, a quota, and little memory.
func TestHinderedMendsEqualPrometheusOnTheFinalSamples(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	seeds, _ := strconv.ParseUint(os.Getenv("TERRACE_TEST_RULE_SEEDS"), 10, 64)
	first, _ := strconv.ParseUint(os.Getenv("TERRACE_TEST_RULE_FIRST_SEED"), 10, 64)
	eachSeedFrom(t, first, cmp.Or(seeds, 4), func(w *world, random *rand.Rand) {
		isOverQuota := w.hinderMends(random)
		if random.IntN(2) == 0 { // A few rules' times then fill a mend's room.
			w.ceiling = 4 << 20
			w.roundEvery.Store(int64(10 * time.Second))
			for id := range len(w.engines) {
				w.restartAfter(fmt.Sprint(id), 0)
			}
		}
		f := startFleet(w, random)
		time.Sleep(6 * time.Minute)
		f.rules = awkwardRules(random)
		w.install(3*time.Minute, f.rules.groups()...)
		for range 3 {
			f.disturb(random, false)
		}
		end := time.Now()
		time.Sleep(10 * mendEvery)
		w.interceptQueries(w.answerWithSketches)
		time.Sleep(10 * mendEvery)

		theirs, _ := f.prometheus()
		isCompared := func(name string) bool {
			return strings.Contains(name, `"r:`) && !isOverQuota(name) || strings.Contains(name, `"ALERTS"`) && !f.rules.wasRenamed(name)
		}
		pointsOf := func(w *world) string {
			return f.rules.withoutMarkersOfRenamed(visible(w.pointsBetween(time.Time{}, end, isCompared)))
		}
		require.Equal(w.t, pointsOf(theirs), pointsOf(w))
	})
}

// visible takes the text of pointsBetween, and leaves out the markers of series that the lookback has ended.
// Prometheus writes one however long a rule has failed.
func visible(points string) string {
	var kept []string
	lastValue := map[string]int64{}
	for line := range strings.Lines(points) {
		name, rest, _ := strings.Cut(line, "} ")
		when, value, _ := strings.Cut(rest, " ")
		at, _ := strconv.ParseInt(when, 10, 64)
		if value != "stale\n" {
			lastValue[name] = at
		}
		if at-lastValue[name] < dialect.Lookback.Milliseconds() {
			kept = append(kept, line)
		}
	}
	return strings.Join(kept, "")
}

// withoutMarkersOfRenamed leaves out those of a group that has been renamed. That ends its series even if their rule then fails,
// which Prometheus's groups do not here.
func (files ruleFiles) withoutMarkersOfRenamed(points string) string {
	lines := slices.Collect(strings.Lines(points))
	for _, file := range files {
		lines = slices.DeleteFunc(lines, func(line string) bool {
			return file.renames > 0 && strings.Contains(line, fmt.Sprintf(`"r:%d_`, file.place)) && strings.HasSuffix(line, " stale\n")
		})
	}
	return strings.Join(lines, "")
}

// awkwardRules returns three groups. No rule reads the last recording rule.
func awkwardRules(random *rand.Rand) ruleFiles {
	files := randomRules(random)[:3]
	for _, file := range files {
		file.records[random.IntN(2)].expr = awkwardForms[random.IntN(len(awkwardForms))]
	}
	files[0].alerts[0] = fmt.Sprintf(`{alert: Prompt0_0, expr: '%s'}`, awkwardForms[random.IntN(2)])
	if random.IntN(2) == 0 {
		files[0].records[0].expr, files[0].alerts[1] = `quantile(0.5, level)`, `{alert: Prompt0_1, expr: 'r:0_0 >= quantile(0.5, level + 0)'}`
	}
	files[2].alerts, files[2].records[1].expr = nil, `level * scalar(sum(level))`
	return files
}

// hinderMends draws what stands in their way, and returns which series the store refuses.
func (w *world) hinderMends(random *rand.Rand) (isOverQuota func(string) bool) {
	rangeTakes, mostSteps := upTo(random, 20*time.Second), []int64{3, 20, mendSteps}[random.IntN(3)]
	failsEvery, hasQuota := []int64{7, 1 << 60}[random.IntN(2)], random.IntN(2) == 0
	w.t.Log("a range takes", rangeTakes, "and has up to", mostSteps, "steps; one query in", failsEvery, "fails; quota", hasQuota)
	w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
		if len(w.store.currentLosses().Unmended) > 0 {
			request.Origin = query.FromSummary // There are none, so it is refused.
		}
		if !isMend(ctx) {
			return w.answerWithSketches(ctx, request)
		}
		if request.Step > 0 && (request.End-request.Start)/request.Step >= mostSteps || (time.Now().Unix()/60+request.End/5000)%failsEvery == 0 {
			return nil, errDown
		}
		answer, err := w.answerWithSketches(ctx, request)
		if err != nil && request.Step > 0 {
			await.Sleep(ctx, rangeTakes)
		}
		return answer, err
	})
	isOverQuota = func(name string) bool {
		return hasQuota && strings.Contains(name, `"r:2_1"`) && strings.Contains(name, `host="3"`)
	}
	w.isOverQuota.Store(&isOverQuota)
	return isOverQuota
}

func TestASlowMendWithdrawsOnlyTheTimeThatFails(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Minute, groupOf("g", `{record: joined, expr: "vector(1) * on () x"}`, `{alert: Joined, expr: "vector(1) * on () x"}`))
		w.set(faults{queryTakes: 11 * time.Second})
		from := w.installed.Add(2 * time.Minute)
		w.sendBacklog("late", from, from.Add(scrapeInterval))
		time.Sleep(15 * mendEvery)
		for _, metric := range []string{"joined", alertsMetric} {
			require.Equal(w.t, map[float64]int{1: 39}, w.recordedIn(metric, w.installed, w.installed.Add(10*time.Minute)), metric)
		}
	})
}

func TestTimesThatCannotBeEvaluatedKeepTheirPointsAndHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(40*time.Minute, groupOf("g", sumRule, `{alert: Two, expr: sum(x) == 2}`))
		minute := func(n int) time.Time { return w.installed.Add(time.Duration(n) * time.Minute) }
		costly := pane.Set(
			pane.Span{From: minute(10).UnixMilli(), To: minute(11).UnixMilli()}, pane.Span{From: minute(20).UnixMilli(), To: minute(21).UnixMilli()})
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if len(costly.Intersect(pane.Spans{{From: request.Start, To: request.End}})) > 0 {
				return nil, errDown
			}
			return w.answer(ctx, request)
		})
		w.sendBacklog("late", minute(1), minute(30))
		time.Sleep(6 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 8, 2: 108}, w.recordedIn("total", minute(1), minute(30)))
		require.Equal(w.t, 108, w.recordedIn(alertsMetric, minute(1), minute(30))[1])
		w.interceptQueries(w.answer)
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 116}, w.recordedIn("total", minute(1), minute(30)))
		require.Equal(w.t, map[float64]int{1: 116}, w.recordedIn(alertsMetric, minute(1), minute(30)))
	})
}

func TestASeriesThatAQuotaRefusesHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.isOverQuota.Store(new(func(name string) bool { return strings.Contains(name, `kind="new"`) }))
		w.scrape(1, "x", one)
		w.install(20*time.Minute, groupOf("g", `{record: total, expr: sum by (kind) (x)}`))
		w.scrape(1, "x", one, "kind", "new")
		time.Sleep(3 * mendEvery)
		from := w.installed.Add(time.Minute)
		w.sendBacklog("late", from, from.Add(5*time.Minute))
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 20}, w.recordedIn("total", from, from.Add(5*time.Minute)))
		require.Contains(w.t, w.status("g").Rules[0].LastError, "refused")
	})
}

func TestAMendGivesEachTimeTheValueOfItsInstantQuery(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Minute, groupOf("g", `{record: total, expr: "sum(x) + step() + range() + end() - start()"}`))
		from := w.installed.Add(time.Minute)
		w.sendBacklog("late", from, from.Add(5*time.Minute))
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 20, 2: 20}, w.recordedIn("total", w.installed, w.installed.Add(10*time.Minute)))
	})
}

func TestAnAlertThatKeepsFailingHoldsUpNoOthersMends(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.scrape(1, "k", oneFor(time.Minute, math.NaN()))
		w.install(20*time.Minute, groupOf("g", `{alert: Failing, expr: "topk(scalar(k), x > 9)"}`, `{alert: Two, expr: sum(x) == 2}`))
		from := w.installed.Add(10 * time.Minute)
		w.sendBacklog("late", from, from.Add(2*time.Minute))
		time.Sleep(3 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 8, -1: 1}, w.recordedIn(alertsMetric, w.installed, time.Now()))
	})
}

func TestARuleWhoseMendsOutlastEachTurnHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if isMend(ctx) && strings.HasPrefix(request.Query, "max") {
				await.Sleep(ctx, 40*time.Second)
			}
			return w.answer(ctx, request)
		})
		w.install(10*time.Minute, groupOf("g", `{record: slow, expr: max(x)}`, sumRule))
		from := w.installed.Add(5 * time.Minute)
		w.sendBacklog("late", from, from.Add(2*time.Minute))
		time.Sleep(4 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 8}, w.recordedIn("total", from, from.Add(2*time.Minute)))
	})
}
