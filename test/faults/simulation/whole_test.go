package simulation

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// One write after another raises two counters to the same value, each time with an old timestamp. Their
// summaries have windows of different classes, so without a bundle different lanes would repair them.
func TestNoAnswerShowsHalfAWrite(t *testing.T) {
	longtest.Skip(t)
	const (
		started, finished = `sum(max_over_time(started[5m]))`, `sum(max_over_time(finished[1h]))`
		difference        = started + " - " + finished
		shifted           = started + " - sum(max_over_time(finished[1h] offset 20m))"
		spread            = `stddev(sum by (k) (max_over_time(started[5m])))`
		change            = started + " - sum(max_over_time(finished[1h] offset 1m))"
		buckets           = `stddev without (le) (sum by (le, j) (max_over_time(started{le!=""}[5m])))`
		pair              = `sum by (k) (max_over_time(started{k="7"}[5m])) - sum by (k) (max_over_time(finished{k="7"}[1h]))`
	)
	for name, c := range map[string]struct {
		planned []string
		age     time.Duration
		// remote leaves the asker with no summaries, and no engine to forward the query to.
		remote bool
		// emptied has the asker lose its disk every few seconds, and copy the bundle from the other holder.
		emptied bool
		// least is the share of queries that summaries must serve while the writes go on.
		least float64
		// query is difference unless it is set. Samples of finished are older by offset.
		query  string
		offset time.Duration
		// groups is declared, so that the summary comes in parts. A write then has a series for each of 20 groups.
		groups int
		// slower multiplies the delays of calls, so that a write falls between two in nearly every repair.
		slower uint64
	}{
		"history":                            {planned: []string{difference}, age: 10 * time.Minute, least: 1},
		"cached panes":                       {planned: []string{difference}, age: time.Minute, least: 1},
		"on another engine":                  {planned: []string{difference}, age: 10 * time.Minute, remote: true, least: 1},
		"copied":                             {planned: []string{difference}, age: 10 * time.Minute, emptied: true},
		"copied apart":                       {planned: []string{started, finished}, age: 10 * time.Minute, emptied: true},
		"planned apart":                      {planned: []string{started, finished}, age: 10 * time.Minute},
		"across an offset":                   {planned: []string{difference}, query: shifted, offset: 20 * time.Minute, age: time.Minute},
		"across an offset on another engine": {planned: []string{difference}, query: shifted, offset: 20 * time.Minute, age: time.Minute, remote: true},
		"a planned offset":                   {planned: []string{change, difference}, query: change, offset: time.Minute, age: time.Minute, least: 1},
		"buckets in parts":                   {planned: []string{buckets}, query: buckets, groups: 400_000, age: time.Minute, least: 1},
		"two summaries in parts":             {planned: []string{pair}, query: pair, groups: 400_000, age: time.Minute, least: 1},
		"across parts":                       {planned: []string{spread}, query: spread, groups: 400_000, age: 10 * time.Minute},
		"across parts that come far apart":   {planned: []string{spread}, query: spread, groups: 400_000, age: 10 * time.Minute, slower: 10},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, _ := s.twoEngines(c.remote)
				s.meddle(func(m message) fate {
					slow := strings.HasPrefix(m.method, "agent/") || strings.HasPrefix(m.method, "engine/read")
					return fate{loseRequest: strings.HasPrefix(m.method, "engine/answer"), delay: map[bool]time.Duration{true: time.Duration(digest(m.body)%90*max(1, c.slower)) * time.Millisecond}[slow]}
				})
				var queries []plan.Query
				for _, expr := range c.planned {
					queries = append(queries, plan.Query{Name: expr, Expr: expr, History: time.Hour.Milliseconds(), Groups: c.groups, GroupsPerAgent: c.groups})
				}
				s.installQueries(s.rng, queries)
				at := time.Now().Add(time.Minute - c.age).Truncate(time.Minute).UnixMilli()
				life, agent, _ := s.process(s.all("agent")[0])
				write := func(n int64) {
					var both []series.Series
					for _, metric := range []string{"started", "finished"} {
						both = append(both, series.Series{Labels: labels.FromStrings("__name__", metric, "host", "h0"), Samples: []series.Sample{{T: at - 120_000 + n, F: float64(n)}}})
					}
					both[1].Samples[0].T -= c.offset.Milliseconds()
					for k := range min(c.groups, 20) {
						for _, metric := range []string{"started", "finished"} {
							both = append(both, series.Series{Labels: labels.FromStrings("__name__", metric, "host", "h0", "k", fmt.Sprint(k), "le", fmt.Sprint(k)), Samples: both[0].Samples})
						}
					}
					_, err := agent.Write(life.ctx, both)
					require.NoError(s.t, err)
				}
				ask := func() bool {
					_, _, engine := s.process(asker)
					text := cmp.Or(c.query, difference)
					if c.remote { // A result that is recalled reads nothing, so each query is a new one.
						text += fmt.Sprint(" + 0 * ", time.Now().UnixMilli())
					}
					a, err := engine.Queries.Query(s.ctx, query.Request{Query: text, Start: at, End: at, MaxLag: time.Minute, Origin: query.FromSummary})
					if err != nil {
						return false
					}
					defer a.Close()
					require.Equal(s.t, map[point]float64{{"", a.EvaluatedAt}: 0}, points(a))
					return true
				}
				write(1)
				time.Sleep(90 * time.Second)

				writing, stop := context.WithTimeout(s.ctx, time.Minute)
				defer stop()
				s.clients.Go(func() {
					for n := int64(2); writing.Err() == nil; n++ {
						write(n)
						time.Sleep(15 * time.Millisecond)
					}
				})
				var asked, served float64
				for ; writing.Err() == nil; time.Sleep(20 * time.Millisecond) {
					asked++
					if ask() {
						served++
					}
					if c.emptied && int(asked)%400 == 0 {
						s.wipe(asker)
					}
				}
				require.GreaterOrEqual(s.t, served/asked, c.least)
				s.clients.Wait()
				time.Sleep(45 * time.Second)
				require.True(s.t, ask(), "once the writes have ended")
			})
		})
	}
}

// A host that stays late has the newest panes replaced in every round. That must not keep a query from joining them with older ones.
func TestALateHostLeavesOffsetsOnSummaries(t *testing.T) {
	const (
		level  = `sum(max_over_time(x[5m]))`
		growth = level + ` - sum(max_over_time(x[5m] offset 20m))`
	)
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "level", Expr: level, History: time.Hour.Milliseconds()}})
		life, agent, _ := s.process(s.all("agent")[0])
		write := func(age time.Duration, value float64) {
			_, err := agent.Write(life.ctx, []series.Series{{
				Labels: labels.FromStrings("__name__", "x", "host", "h0"), Samples: []series.Sample{{T: time.Now().Add(-age).UnixMilli(), F: value}},
			}})
			require.NoError(s.t, err)
		}
		write(20*time.Minute, 1)
		waited := 0
		for second := range 180 {
			write(2*time.Minute, 3)
			time.Sleep(time.Second)
			if second < 90 {
				continue
			}
			_, _, engine := s.process(s.all("engine")[0])
			now := time.Now().UnixMilli()
			a, err := engine.Queries.Query(s.ctx, query.Request{Query: growth, Start: now, End: now, MaxLag: time.Minute, Origin: query.FromSummary})
			require.NoError(s.t, err)
			require.Equal(s.t, map[point]float64{{"", a.EvaluatedAt}: 2}, points(a))
			a.Close()
			if time.Now().UnixMilli() > now {
				waited++
			}
		}
		// A repair that lands in the middle of a round may cost one query a wait.
		require.LessOrEqual(s.t, waited, 1, "the last round's panes serve at once")
	})
}

// The series of a graph are chosen at its end, where a host that stays late keeps touching the panes.
func TestALateHostLeavesAGraphOfTheTopSeriesOnSummaries(t *testing.T) {
	q := plan.Query{Expr: `sum by (k) (x) and topk(1, sum by (k) (x @ end()))`}
	t.Run("one late write a second", func(t *testing.T) { servedBesideALateHost(t, q) })
	t.Run("many", func(t *testing.T) { servedBesideManyLateWrites(t, q, 15_000) })
}

// Late writes come faster than a pull ends, as from many hosts, so no round finds the newest panes untouched.
func TestALateHostLeavesAPlannedOffsetOnSummaries(t *testing.T) {
	servedBesideManyLateWrites(t, plan.Query{Expr: `sum(x) - sum(x offset 1m)`}, 0)
}

func TestManyLateWritesLeaveAJoinOfPartsOnSummaries(t *testing.T) {
	xfail.Always(t, "a value that joins groups of different parts needs raw while late writes keep touching them")
	servedBesideManyLateWrites(t, plan.Query{Expr: `stddev(sum by (k) (x))`, Groups: 400_000, GroupsPerAgent: 400_000}, 0)
}

// servedBesideManyLateWrites asks for a graph with some step, or for an instant if that is 0.
func servedBesideManyLateWrites(t *testing.T, q plan.Query, step int64) {
	q.Name, q.History = "late", time.Hour.Milliseconds()
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{q})
		s.meddle(func(m message) fate {
			return fate{delay: map[bool]time.Duration{true: 200 * time.Millisecond}[strings.HasPrefix(m.method, "agent/")]}
		})
		life, agent, _ := s.process(s.all("agent")[0])
		writing, stop := context.WithTimeout(s.ctx, 3*time.Minute)
		defer s.clients.Wait()
		defer stop()
		s.clients.Go(func() {
			for ; writing.Err() == nil; time.Sleep(100 * time.Millisecond) {
				late := []series.Sample{{T: time.Now().Add(-3 * time.Minute).UnixMilli(), F: 1}}
				_, err := agent.Write(life.ctx, []series.Series{{Labels: labels.FromStrings("__name__", "x", "host", "h0"), Samples: late}})
				require.NoError(s.t, err)
			}
		})
		for time.Sleep(2 * time.Minute); writing.Err() == nil; time.Sleep(time.Second) {
			_, _, engine := s.process(s.all("engine")[0])
			now := time.Now().UnixMilli()
			end := time.Now().Add(-10 * time.Second).Truncate(time.Duration(step) * time.Millisecond).UnixMilli()
			if step == 0 {
				end = now
			}
			a, err := engine.Queries.Query(s.ctx, query.Request{Query: q.Expr, Start: end - 40*step, End: end, Step: step, MaxLag: time.Minute, Origin: query.FromSummary})
			require.NoError(s.t, err)
			a.Close()
			require.Less(s.t, time.Since(time.UnixMilli(now)), time.Second)
		}
	})
}

func TestALateHostLeavesAJoinOfPartsOnSummaries(t *testing.T) {
	servedBesideALateHost(t, plan.Query{Expr: `stddev(sum by (k) (x))`, Groups: 400_000, GroupsPerAgent: 400_000})
}

func servedBesideALateHost(t *testing.T, q plan.Query) {
	q.Name, q.History = "graph", time.Hour.Milliseconds()
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{q})
		life, agent, _ := s.process(s.all("agent")[0])
		for second := range 180 {
			late := []series.Sample{{T: time.Now().Add(-2 * time.Minute).UnixMilli(), F: 1}}
			_, err := agent.Write(life.ctx, []series.Series{{Labels: labels.FromStrings("__name__", "x", "host", "h0"), Samples: late}})
			require.NoError(s.t, err)
			time.Sleep(time.Second)
			if second < 90 {
				continue
			}
			_, _, engine := s.process(s.all("engine")[0])
			end := time.Now().Add(-10 * time.Second).Truncate(15 * time.Second).UnixMilli()
			a, err := engine.Queries.Query(s.ctx, query.Request{Query: q.Expr, Start: end - 600_000, End: end, Step: 15_000, MaxLag: time.Minute, Origin: query.FromSummary})
			require.NoError(s.t, err)
			a.Close()
			require.Equal(s.t, end, a.EvaluatedAt)
		}
	})
}

// A repair of history lands between rounds, and until the next its panes cannot be joined with those of other times.
func TestAGraphAcrossAnOffsetWaitsForARepairToBeConfirmed(t *testing.T) {
	const (
		level  = `sum(max_over_time(x[5m]))`
		growth = level + ` - sum(max_over_time(x[5m] offset 10m))`
	)
	for name, remote := range map[string]bool{"here": false, "on another engine": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, _ := s.twoEngines(remote)
				s.installQueries(s.rng, []plan.Query{{Name: "level", Expr: level, History: time.Hour.Milliseconds()}})
				time.Sleep(90 * time.Second)
				life, agent, _ := s.process(s.all("agent")[0])
				for n := range 120 {
					if n%20 == 0 {
						late := []series.Sample{{T: time.Now().Add(-25 * time.Minute).UnixMilli(), F: 1}}
						_, err := agent.Write(life.ctx, []series.Series{{Labels: labels.FromStrings("__name__", "x", "host", "h0"), Samples: late}})
						require.NoError(s.t, err)
					}
					time.Sleep(time.Second)
					_, _, engine := s.process(asker)
					end := time.Now().Truncate(time.Minute).UnixMilli()
					a, err := engine.Queries.Query(s.ctx, query.Request{Query: growth, Start: end - 30*60_000, End: end, Step: 60_000, MaxLag: time.Minute})
					require.NoError(s.t, err)
					a.Close()
					require.Equal(s.t, query.FromSummary, a.Origin, a.Reason)
				}
			})
		})
	}
}

// Rulers keep rounds running, so the late host's repairs land in the middle of one, which then cannot confirm them.
func TestRulersAndALateHostLeaveOffsetsOnSummaries(t *testing.T) {
	const (
		level  = `sum(max_over_time(x[5m]))`
		growth = level + ` - sum(max_over_time(x[5m] offset 20m))`
	)
	tell(t, func(s *story) {
		s.installQueries(s.rng, []plan.Query{{Name: "level", Expr: level, History: time.Hour.Milliseconds()}})
		life, agent, _ := s.process(s.all("agent")[0])
		_, _, engine := s.process(s.all("engine")[0])
		ask := func(r query.Request) error {
			r.End, r.MaxLag, r.Origin = r.Start, time.Minute, query.FromSummary
			a, err := engine.Queries.Query(s.ctx, r)
			if err == nil {
				a.Close()
			}
			return err
		}
		time.Sleep(90 * time.Second)
		ruling, stop := context.WithCancel(s.ctx)
		defer s.clients.Wait()
		defer stop()
		s.clients.Go(func() {
			for ruling.Err() == nil {
				at := time.Now().Add(-30 * time.Second).Truncate(15 * time.Second).UnixMilli()
				require.NoError(s.t, ask(query.Request{Query: level, Start: at, Punctual: true}))
			}
		})
		for range 60 {
			late := []series.Sample{{T: time.Now().Add(-2 * time.Minute).UnixMilli(), F: 1}}
			_, err := agent.Write(life.ctx, []series.Series{{Labels: labels.FromStrings("__name__", "x", "host", "h0"), Samples: late}})
			require.NoError(s.t, err)
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				require.NoError(s.t, ask(query.Request{Query: growth, Start: time.Now().UnixMilli()}))
			}
		}
	})
}
