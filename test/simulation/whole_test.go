package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// One write after another raises two counters to the same value, each time with an old timestamp. Their
// summaries have windows of different classes, so without a bundle different lanes would repair them.
func TestNoAnswerShowsHalfAWrite(t *testing.T) {
	const (
		started, finished = `sum(max_over_time(started[5m]))`, `sum(max_over_time(finished[1h]))`
		difference        = started + " - " + finished
	)
	for name, c := range map[string]struct {
		planned []string
		age     time.Duration
		// remote leaves the asker with no summaries, and no engine to forward the query to.
		remote bool
		// least is the share of queries that summaries must serve while the writes go on.
		least float64
	}{
		"history":           {planned: []string{difference}, age: 10 * time.Minute, least: 1},
		"cached panes":      {planned: []string{difference}, age: time.Minute, least: 1},
		"on another engine": {planned: []string{difference}, age: 10 * time.Minute, remote: true, least: 1},
		"planned apart":     {planned: []string{started, finished}, age: 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, _ := s.twoEngines(c.remote)
				s.meddle(func(m message) fate {
					slow := strings.HasPrefix(m.method, "agent/") || strings.HasPrefix(m.method, "engine/read")
					return fate{loseRequest: strings.HasPrefix(m.method, "engine/answer"), delay: map[bool]time.Duration{true: time.Duration(digest(m.body)%90) * time.Millisecond}[slow]}
				})
				var queries []plan.Query
				for _, expr := range c.planned {
					queries = append(queries, plan.Query{Name: expr, Expr: expr, History: time.Hour.Milliseconds()})
				}
				s.installQueries(s.rng, queries)
				at := time.Now().Add(time.Minute - c.age).Truncate(time.Minute).UnixMilli()
				life, agent, _ := s.process(s.all("agent")[0])
				write := func(n int64) {
					var both []rawclient.Series
					for _, metric := range []string{"started", "finished"} {
						both = append(both, rawclient.Series{Labels: labels.FromStrings("__name__", metric, "host", "h0"), Samples: []rawclient.Sample{{T: at - 120_000 + n, F: float64(n)}}})
					}
					_, err := agent.Write(life.ctx, both)
					require.NoError(s.t, err)
				}
				ask := func() bool {
					_, _, engine := s.process(asker)
					a, err := engine.Queries.Query(s.ctx, query.Request{Query: difference, Start: at, End: at, MaxLag: time.Minute, Origin: query.FromSummary})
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
					if asked++; ask() {
						served++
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
