package ruler

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

const sumRule = `{record: total, expr: sum(x)}`

// sendBacklog writes what a host would have sent of x for some time, with the value 1, and then ends the series.
func (w *world) sendBacklog(host string, from, to time.Time) {
	late := series.Series{Labels: labels.FromStrings("__name__", "x", "host", host)}
	for at := from; at.Before(to); at = at.Add(scrapeInterval) {
		late.Samples = append(late.Samples, series.Sample{T: at.UnixMilli(), F: 1})
	}
	late.Samples = append(late.Samples, marker(to.UnixMilli()))
	_, _ = w.store.Write(w.t.Context(), []series.Series{late})
}

// recordedIn counts the points of a metric from one time until another, by their value. Markers count as -1.
func (w *world) recordedIn(metric string, from, to time.Time) map[float64]int {
	counts, span := map[float64]int{}, pane.Span{From: from.UnixMilli(), To: to.UnixMilli() - 1}
	w.eachSeries(span.From, span.To, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric), func(s storage.Series) {
		require.NoError(w.t, eachSample(s, span, func(point series.Sample) {
			if point.Stale() {
				point.F = -1
			}
			counts[point.F]++
		}))
	})
	return counts
}

// interceptQueries puts a function between the engines and their queries.
func (w *world) interceptQueries(intercept func(context.Context, query.Request) (*query.Answer, error)) {
	w.intercept.Store(&intercept)
}

// isMend goes by who the query is for.
func isMend(ctx context.Context) bool { return schedule.ClientOf(ctx).Origin == "mends" }

func TestAMendKeepsThePointsWhoseInputsAreLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(w *world, take func()){
		"before the mend": func(_ *world, take func()) { take() },
		"during the mend": func(w *world, take func()) {
			once := sync.OnceFunc(take)
			w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
				if isMend(ctx) && request.Start < time.Now().Add(-5*time.Minute).UnixMilli() {
					once()
				}
				return w.answer(ctx, request)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				lost := pane.Span{To: time.Now().Add(20 * time.Minute).UnixMilli()}
				w.scrape(1, "x", one)
				time.Sleep(15 * time.Minute)
				w.install(25*time.Minute, groupOf("g", `{record: total, expr: "sum(count_over_time(x[10m]))"}`))
				lose(w, func() {
					w.store.lose(func(_ int64, name labels.Labels, point series.Sample) bool {
						return name.Get("host") == "0" && lost.Has(point.T)
					})
					w.store.changeLosses(func(l *Losses) { l.Final = pane.Spans{lost} })
				})
				late := time.Now().Add(-18 * time.Minute)
				w.put(labels.FromStrings("__name__", "x", "host", "late"), late.UnixMilli(), 1)
				time.Sleep(3 * mendEvery)
				whole := time.UnixMilli(lost.To).Add(10 * time.Minute)
				require.Equal(w.t, map[float64]int{40: 32}, w.recordedIn("total", late, whole))
				require.Equal(w.t, map[float64]int{41: 8}, w.recordedIn("total", whole, late.Add(10*time.Minute)))
			})
		})
	}
}

func TestAMendWaitsForAGapAndGoesOnWithLaterTimes(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(2, "x", one)
		w.install(20*time.Minute, groupOf("g", sumRule))
		began := w.installed.Add(time.Minute)
		gap := Gap{ID: "g", Span: pane.Span{From: began.UnixMilli(), To: began.Add(5 * time.Minute).UnixMilli()}, Found: time.Now().UnixMilli()}
		w.interceptQueries(w.answer) // The query does not know of the gap.
		w.store.lose(func(_ int64, name labels.Labels, point series.Sample) bool {
			return name.Get("host") == "0" && gap.Has(point.T)
		})
		w.store.changeLosses(func(l *Losses) { l.Gaps, l.Unmended = []Gap{gap}, pane.Spans{gap.Span} })
		w.sendBacklog("late", began, began.Add(15*time.Minute))
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 40}, w.recordedIn("total", began, began.Add(10*time.Minute)))
		require.Equal(w.t, map[float64]int{3: 20}, w.recordedIn("total", began.Add(10*time.Minute), began.Add(15*time.Minute)))

		for at := began; gap.Has(at.UnixMilli()); at = at.Add(scrapeInterval) {
			w.put(labels.FromStrings("__name__", "x", "host", "0"), at.UnixMilli(), 1)
		}
		w.store.changeLosses(func(l *Losses) { l.Unmended = nil })
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{3: 60}, w.recordedIn("total", began, began.Add(15*time.Minute)))
	})
}

func TestThePointsThatARestoreHasTakenAreRecordedAgain(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.install(20*time.Minute, groupOf("g", `{record: constant, expr: "1"}`))
		w.store.restore(w.installed.Add(5 * time.Minute))
		w.store.changeLosses(func(l *Losses) { l.Unmended = nil })
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 80}, w.recordedIn("constant", w.installed, w.installed.Add(20*time.Minute)))
	})
}

func TestOnlyTheMendsThatAnAlertNeedsGoOnWhilePanesAreLate(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(20*time.Minute, groupOf("g", sumRule, `{record: first, expr: sum(x)}`), groupOf("h", `{record: watched, expr: first}`, `{alert: None, expr: watched == 0}`))
		w.set(faults{panesLate: true})
		now := time.Now()
		old, recent := now.Add(-15*time.Minute), now.Add(-5*time.Minute)
		w.sendBacklog("late", old, now)
		time.Sleep(3 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 16}, w.recordedIn("watched", recent, now.Add(-time.Minute)))
		require.Equal(w.t, map[float64]int{1: 16}, w.recordedIn("watched", old, old.Add(4*time.Minute)))
		require.Equal(w.t, map[float64]int{1: 56}, w.recordedIn("total", old, now.Add(-time.Minute)))
		w.set(faults{})
		time.Sleep(3 * mendEvery)
		for _, metric := range []string{"total", "watched"} {
			require.Equal(w.t, map[float64]int{2: 60}, w.recordedIn(metric, old, now), metric)
		}
	})
}

func TestAnAlertMendsAllThatItsWindowReads(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.scrape(1, "armed", oneFor(32*time.Minute, 0))
		w.install(30*time.Minute, groupOf("g", sumRule, `{alert: Low, expr: "max_over_time(total[25m]) < 2 and on () armed == 0"}`))
		w.set(faults{panesLate: true})
		w.sendBacklog("late", time.Now().Add(-20*time.Minute), time.Now().Add(-15*time.Minute))
		time.Sleep(6 * time.Minute)
		w.requirePages()
	})
}

func TestTheNextEngineMendsWhatHasChangedSinceTheLastAndNoMore(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(3*time.Hour, groupOf("g, interval: 1m", sumRule))
		w.stop("0").disk = nil
		stopped, late := time.Now(), w.installed.Add(10*time.Minute)
		w.sendBacklog("late", late, late.Add(10*time.Minute))
		time.Sleep(2 * time.Hour)
		var needless atomic.Int64
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if request.End > late.Add(20*time.Minute).UnixMilli() && request.Start < stopped.Add(-20*time.Minute).UnixMilli() {
				needless.Add(1)
			}
			return w.answer(ctx, request)
		})
		w.start("0")
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 290, 2: 10}, w.recordedIn("total", w.installed, stopped.Add(2*time.Hour)))
		require.Zero(w.t, needless.Load())
	})
}

func TestMendsAfterAnOutageTakeTurnsAndDelayNoEvaluation(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		const groups = 20
		var installed []plan.RuleGroup
		for i := range groups {
			installed = append(installed, groupOf(fmt.Sprintf("g%d, interval: 1m", i), fmt.Sprintf(`{record: total, expr: sum(x), labels: {g: "%d"}}`, i)))
		}
		w.scrape(1, "x", one)
		w.install(2*time.Minute, installed...)
		w.stop("0")
		time.Sleep(time.Hour)
		var running, most atomic.Int64
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if isMend(ctx) {
				most.Store(max(most.Load(), running.Add(1)))
				defer running.Add(-1)
				await.Sleep(ctx, time.Duration(request.End-request.Start)*time.Millisecond/200) // An hour takes 18 s.
			}
			return w.answer(ctx, request)
		})
		back := time.Now()
		w.start("0")
		time.Sleep(90 * time.Second)
		require.Equal(w.t, map[float64]int{1: groups}, w.recordedIn("total", back, back.Add(time.Minute)))
		time.Sleep(4 * time.Minute)
		require.Equal(w.t, map[float64]int{1: 62 * groups}, w.recordedIn("total", w.installed, back))
		require.EqualValues(w.t, mendQueries, most.Load())
	})
}

func TestABacklogThatDoesNotFitInMemoryIsMendedInParts(t *testing.T) {
	t.Parallel()
	inWorld(t, 0, func(w *world) {
		const hosts = 40
		w.ceiling = 8 << 20
		e := w.start("0")
		w.scrape(hosts, "x", one)
		w.install(30*time.Minute, groupOf("g", `{record: share, expr: "x / scalar(count(x))"}`))
		var most atomic.Int64
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			most.Store(max(most.Load(), e.mends.ordinary.bytes.Load()))
			return w.answer(ctx, request)
		})
		from, to := w.installed.Add(time.Minute), time.Now().Add(-time.Minute)
		w.sendBacklog("late", from, to)
		time.Sleep(5 * mendEvery)
		require.Equal(w.t, map[float64]int{1.0 / (hosts + 1): 112 * (hosts + 1)}, w.recordedIn("share", from, to))
		require.Positive(w.t, most.Load())
		require.LessOrEqual(w.t, most.Load(), w.ceiling/mendShare)
	})
}

func TestRulesWhoseResultsDependOnWhenTheyRunAreWrittenOnce(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Minute,
			groupOf("g", `{record: itself, expr: "sum(x) or itself"}`, `{record: early, expr: "sum(x) or total"}`, sumRule,
				`{record: pinned, expr: "sum(x @ end())"}`, `{record: ahead, expr: "sum(x offset -1s)"}`, `{record: ping, expr: "sum(x) or pong"}`),
			groupOf("h", `{record: pong, expr: "sum(x) or ping"}`))
		from := w.installed.Add(time.Minute)
		w.sendBacklog("late", from, from.Add(5*time.Minute))
		time.Sleep(3 * mendEvery)
		for metric, want := range map[string]float64{"total": 2, "itself": 1, "early": 1, "pinned": 1, "ahead": 1, "ping": 1, "pong": 1} {
			require.Equal(w.t, map[float64]int{want: 20}, w.recordedIn(metric, from, from.Add(5*time.Minute)), metric)
		}
	})
}

func TestARuleThatNeverGivesTheSameResultMakesFewDrafts(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		var asked atomic.Int64
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			request.Query = fmt.Sprintf("vector(%d)", asked.Add(1))
			return w.answer(ctx, request)
		})
		w.install(20*time.Minute, groupOf("g", `{record: tie, expr: vector(0)}`), groupOf("h", `{record: tie, expr: vector(1), labels: {other: x}}`))
		drafts := 0
		querier, _ := w.store.Querier(0, math.MaxInt64)
		for set := querier.Select(w.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "tie")); set.Next(); {
			drafts++
		}
		require.LessOrEqual(w.t, drafts, 2*3)
	})
}

func TestOnlyAFailureThatPrometheusWouldHaveTakesAPointAway(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Minute, groupOf("g", `{record: joined, expr: "vector(1) * on () x"}`, sumRule))
		from := w.installed.Add(2 * time.Minute)
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			if isMend(ctx) && strings.HasPrefix(request.Query, "sum") {
				return nil, errDown
			}
			return w.answer(ctx, request)
		})
		w.sendBacklog("late", from, from.Add(2*time.Minute))
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 32}, w.recordedIn("joined", w.installed, w.installed.Add(10*time.Minute)))
		require.Equal(w.t, map[float64]int{1: 8}, w.recordedIn("total", from, from.Add(2*time.Minute)))
		w.interceptQueries(w.answer)
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 8}, w.recordedIn("total", from, from.Add(2*time.Minute)))
	})
}

func TestAMendKeepsTheStepsThatAnAnswerLeavesOut(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.interceptQueries(func(ctx context.Context, request query.Request) (*query.Answer, error) {
			request.End -= request.Step
			return w.answer(ctx, request)
		})
		w.scrape(1, "x", one)
		w.install(5*time.Minute, groupOf("g", sumRule))
		require.Equal(w.t, map[float64]int{1: 16}, w.recordedIn("total", w.installed, w.installed.Add(4*time.Minute)))
	})
}

func TestARuleThatASenderOverridesFails(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		time.Sleep(time.Until(time.Now().Truncate(scrapeInterval).Add(scrapeInterval)))
		w.scrape(1, "x", one)
		w.scrape(1, "copy", oneFor(3*time.Minute, 2))
		w.install(3*time.Minute, groupOf("g", `{record: copy, expr: 2 * x}`))
		require.Contains(w.t, w.status("g").Rules[0].LastError, "a different value")
		time.Sleep(3 * time.Minute)
		require.Empty(w.t, w.status("g").Rules[0].LastError)
	})
}

func TestThePointsOfAnotherDefaultIntervalAreMendedAtTheirOwnTimes(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Minute, 20 * time.Second} {
		inWorld(t, 1, func(w *world) {
			w.scrape(1, "x", one)
			w.install(10*time.Minute, groupOf("g", sumRule))
			w.stop("0")
			w.settings.Interval = interval
			w.start("0")
			from := w.installed.Add(time.Minute)
			w.sendBacklog("late", from, from.Add(5*time.Minute))
			time.Sleep(3 * mendEvery)
			require.Equal(w.t, map[float64]int{2: 20}, w.recordedIn("total", from, from.Add(5*time.Minute)))
		})
	}
}

func TestEachTimeIsMendedByItsOwnVersion(t *testing.T) {
	t.Parallel()
	for name, edited := range map[string][]plan.RuleGroup{
		"edited":  {groupOf("g", `{record: total, expr: 10 * sum(x)}`)},
		"renamed": {groupOf("renamed", `{record: total, expr: 10 * sum(x)}`)},
		"removed": nil,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				w.scrape(1, "x", one)
				time.Sleep(7 * time.Second)
				w.install(5*time.Minute, groupOf("g", sumRule))
				from := w.installed
				w.stop("0").disk = nil
				w.stop("1").disk = nil
				time.Sleep(time.Minute)
				w.install(4*time.Minute, edited...)
				w.start("0")
				w.sendBacklog("late", from, time.Now())
				time.Sleep(2 * mendEvery)
				require.Equal(w.t, map[float64]int{2: 24}, w.recordedIn("total", from, w.installed.Add(-4*time.Second)))
				after := map[float64]int{20: 16}
				if edited == nil {
					after = map[float64]int{-1: 1}
				}
				require.Equal(w.t, after, w.recordedIn("total", w.installed.Add(-4*time.Second), from.Add(10*time.Minute)))
			})
		})
	}
}

func TestAnEditWithADateInTheFutureRewritesNothing(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(5*time.Minute, groupOf("g", sumRule))
		edited := time.Now().Add(30 * time.Second)
		w.groups = rulegroup.Revise(w.groups, []plan.RuleGroup{groupOf("g", `{record: total, expr: 10 * sum(x)}`)}, time.Now().Add(time.Hour).UnixMilli())
		w.announce()
		time.Sleep(5 * time.Minute)
		w.restartAfter("0", time.Second)
		time.Sleep(3 * mendEvery)
		require.Equal(w.t, map[float64]int{10: 16}, w.recordedIn("total", edited, edited.Add(4*time.Minute)))
	})
}

func TestARuleIsMendedFromItsFirstTimeThoughItsFirstVersionNeverRan(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		w.install(10*time.Second, groupOf("g, interval: 1d", sumRule))
		w.install(5*time.Minute, groupOf("g", sumRule))
		from := w.installed.Add(time.Minute)
		w.sendBacklog("late", from, from.Add(2*time.Minute))
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 8}, w.recordedIn("total", from, from.Add(2*time.Minute)))
	})
}

func TestARuleIsMendedThoughNoRangeOfItsTimesIsWithinTheLimits(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.set(faults{refusesRanges: true})
		w.scrape(1, "x", one)
		w.install(10*time.Minute, groupOf("g", sumRule))
		from := w.installed.Add(time.Minute)
		w.sendBacklog("late", from, from.Add(5*time.Minute))
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{2: 20}, w.recordedIn("total", from, from.Add(5*time.Minute)))
	})
}

func TestAGroupThatWasInACycleIsMendedAtTheTimesThatItHadThen(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.scrape(1, "x", one)
		a := groupOf("a", `{record: a, expr: sum(x)}`, `{record: of_b, expr: b}`)
		w.install(10*time.Minute, a, groupOf("b", `{record: b, expr: sum(x)}`, `{record: of_a, expr: a}`))
		from, to := w.installed.Add(time.Minute), w.installed.Add(5*time.Minute)
		before := w.pointsBetween(from, to, func(name string) bool { return name == `{__name__="a"}` || name == `{__name__="b"}` })
		w.install(time.Minute, a, groupOf("b", `{record: b, expr: sum(x)}`))
		w.sendBacklog("late", from, to.Add(time.Minute))
		time.Sleep(3 * mendEvery)
		for _, metric := range []string{"a", "b"} {
			require.Equal(w.t, map[float64]int{2: 16}, w.recordedIn(metric, from, to), metric)
		}
		after := w.pointsBetween(from, to, func(name string) bool { return name == `{__name__="a"}` || name == `{__name__="b"}` })
		require.Contains(w.t, before, "001 1\n")
		require.Equal(w.t, before, strings.ReplaceAll(after, " 2\n", " 1\n"))
	})
}

func TestASeriesThatALateSampleAddsToARemovedRuleIsEnded(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		w.install(5*time.Minute, groupOf("g", `{record: copy, expr: "last_over_time(x[10s])"}`))
		last := w.engines["0"].definitions()[0].due(time.Now())
		w.install(5*time.Minute, groupOf("renamed, interval: 2m", `{record: copy, expr: "last_over_time(x[10s])"}`))
		w.put(labels.FromStrings("__name__", "x"), last.UnixMilli(), 1)
		time.Sleep(2 * mendEvery)
		require.Equal(w.t, map[float64]int{1: 1, -1: 1}, w.recordedIn("copy", last, time.Now()))
	})
}

func TestASeriesEndsOnceBothOfItsRulesAreRemoved(t *testing.T) {
	t.Parallel()
	for _, between := range []time.Duration{0, 2 * time.Minute} {
		t.Run(between.String(), func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				first, second := groupOf("first", `{record: shared, expr: "1"}`), groupOf("second", `{record: shared, expr: "1"}`)
				w.install(5*time.Minute, first, second)
				if between > 0 {
					w.install(between, second)
				}
				w.install(2 * mendEvery)
				require.Equal(w.t, 1, w.recordedIn("shared", w.installed.Add(-10*time.Minute), time.Now())[-1])
			})
		})
	}
}

func TestARemovedRuleEndsASeriesThatALateSampleTakesFromItsRival(t *testing.T) {
	t.Parallel()
	inWorld(t, 1, func(w *world) {
		began, rival := time.Now(), groupOf("rival", `{record: shared, expr: "absent(x)"}`)
		w.install(5*time.Minute, groupOf("removed, interval: 5s", `{record: shared, expr: "1"}`), rival)
		w.install(5*time.Minute, rival)
		require.Zero(w.t, w.recordedIn("shared", began, time.Now())[-1])

		// The rival's points change at times that lie several of the removed rule's before its marker.
		last := w.installed.Add(-3 * time.Second)
		w.sendBacklog("late", last.Add(-2*time.Minute), last)
		time.Sleep(3 * mendEvery)
		require.Equal(w.t, map[float64]int{-1: 1}, w.recordedIn("shared", last, last.Add(2*time.Millisecond)))
	})
}
