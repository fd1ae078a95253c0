package simulation

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func isLong(want pull.Want) bool { return want.Span.To-want.Span.From >= 30*60_000 }

// writeHours gives each of some hosts a sample every hour, for the ten hours that graph judges.
func (s *story) writeHours(hosts int) {
	for host := range hosts {
		for ago := time.Hour; ago < 10*time.Hour; ago += time.Hour {
			s.writeOne(s.all("agent")[host], sample{host, time.Now().Add(-ago).Truncate(time.Minute).UnixMilli() - 20_000})
		}
	}
	time.Sleep(time.Minute)
}

// installHours installs some shapes with half a day of history, and returns once they have it.
func (s *story) installHours(of ...shape) {
	var queries []plan.Query
	for _, each := range of {
		queries = append(queries, plan.Query{Name: each.expr, Expr: each.expr, History: 12 * 3600_000})
	}
	s.installQueries(s.rng, queries)
	_, _, engine := s.process(s.all("engine")[0])
	waiting, cancel := context.WithTimeout(s.ctx, 10*time.Minute)
	defer cancel()
	_, err := engine.Wait(waiting)
	require.NoError(s.t, err)
}

func TestAnAgentIsCalledOnceForEachSwath(t *testing.T) {
	tell(t, func(s *story) {
		s.grow("engine", 2)
		s.writeHours(1)
		// An agent refuses calls until it has the plan. So history is held back until a live pane has brought it that.
		s.writeOne(s.all("agent")[0], sample{0, time.Now().Truncate(interval * time.Millisecond).UnixMilli()})
		time.Sleep(20 * time.Second)
		var prepared time.Time
		type pass struct {
			class    pull.Class
			isCoarse bool
		}
		var mu sync.Mutex
		var calls []pull.PanesRequest
		s.meddle(func(m message) fate {
			mu.Lock()
			defer mu.Unlock()
			var request pull.PanesRequest
			var prepare pull.PrepareRequest
			switch {
			case m.method == pull.AgentPrepare.Name && wire.Decoder.Unmarshal(m.body, &prepare) == nil && !prepare.DryRun:
				prepared = time.Now()
			case m.method == pull.ShardBuild.Name || slices.ContainsFunc(pulled(m).Wants, isLong):
				return fate{loseRequest: prepared.IsZero() || time.Since(prepared) < 5*time.Second}
			case m.method == pull.AgentPanes.Name && wire.Decoder.Unmarshal(m.body, &request) == nil && slices.ContainsFunc(request.Wants, isLong):
				calls = append(calls, request)
			}
			return fate{}
		})
		s.installHours(shapes...)
		s.meddle(nil)
		s.graph(shapes[0], 20*time.Second)

		_, _, engine := s.process(s.all("engine")[0])
		p, evaluated := engine.Active(), map[pass]pane.Spans{}
		mu.Lock()
		defer mu.Unlock()
		for _, call := range calls {
			want := call.Wants[slices.IndexFunc(call.Wants, isLong)]
			if summary := p.Summary(want.Key); summary != nil && summary.HasCoarse() {
				of := pass{pull.ClassOf(summary), want.Coarse}
				require.Empty(s.t, evaluated[of].Intersect(pane.Set(want.Span)), "a second call for the same times")
				evaluated[of] = evaluated[of].Union(pane.Set(want.Span))
			}
		}
		for _, isCoarse := range []bool{true, false} {
			require.Greater(s.t, evaluated[pass{pull.Minutes, isCoarse}].Length(), (9 * time.Hour).Milliseconds())
		}
	})
}

// withRoots tells a story of two regions, each with two aggregators and two shards of one host. Two engines hold each summary.
func withRoots(t *testing.T, script func(*story)) {
	const twoRegionsSeed = 4
	tellAs(t, twoRegionsSeed, inFolder, func(s *story) {
		s.grow("aggregator", 4)
		s.grow("agent", 4)
		s.twoEngines(false)
		s.writeHours(4)
		script(s)
	})
}

func spansRegions(request pull.ShardPanesRequest) bool {
	return slices.ContainsFunc(request.Floors, func(floor pull.Floor) bool { return floor.Region != request.Floors[0].Region })
}

// historyFrom tests whether a node of some role asks for a long run of panes, of one region or of both.
func historyFrom(role string, ofBoth bool) func(message) bool {
	return func(m message) bool {
		request := pulled(m)
		return strings.HasPrefix(m.from, role) && slices.ContainsFunc(request.Wants, isLong) && spansRegions(request) == ofBoth
	}
}

func TestEnginesTakeHistoryOnceFromARoot(t *testing.T) {
	withRoots(t, func(s *story) {
		require.Zero(s.t, s.count(historyFrom("engine", false), func() { s.installHours(shapes[0]) }))
		s.graph(shapes[0], 20*time.Second)
		require.Positive(s.t, s.count(historyFrom("engine", true), func() { s.installHours(shapes[1]) }))
		s.graph(shapes[1], 20*time.Second)
	})
}

// The second holder hears of a late write before it asks for the swath that the first has had merged.
func TestARootServesNoMergeThatALateWriteHasTouched(t *testing.T) {
	longtest.Skip(t)
	withRoots(t, func(s *story) {
		first, second := s.all("engine")[0], s.all("engine")[1]
		_, _, engine := s.process(first)
		old := engine.Active().Generation
		isFine := func(want pull.Want) bool { return isLong(want) && !want.Coarse && want.Key.Generation > old }
		// With a copy of the first holder's panes, the second would never ask the root.
		isCopy := func(m message) bool { return m.from == second.id && m.to == first.id }
		s.meddle(func(m message) fate {
			return fate{loseRequest: isCopy(m) || m.from == second.id && slices.ContainsFunc(pulled(m).Wants, isFine)}
		})
		s.installQueries(s.rng, []plan.Query{{Name: "late", Expr: shapes[1].expr, History: 12 * 3600_000}})
		time.Sleep(20 * time.Second)
		// These change no coarse pane, so the second holder has nothing to repair.
		for host, agent := range s.all("agent") {
			s.writeOne(agent, sample{host, time.Now().Add(-150*time.Minute).Truncate(time.Minute).UnixMilli() + interval})
		}
		time.Sleep(30 * time.Second)
		s.meddle(func(m message) fate { return fate{loseRequest: isCopy(m)} })
		_, err := engine.Wait(s.ctx)
		require.NoError(s.t, err)
		time.Sleep(40 * time.Second)
		s.meddle(nil)
		s.graph(shapes[1], 20*time.Second)
	})
}

func TestHistoryIsBuiltThoughRegionsCannotReachEachOther(t *testing.T) {
	withRoots(t, func(s *story) {
		s.meddle(func(m message) fate {
			isBetween := strings.HasPrefix(m.from, "aggregator") && strings.HasPrefix(m.to, "aggregator")
			return fate{loseRequest: isBetween && s.machine(m.from).region != s.machine(m.to).region}
		})
		began := time.Now()
		s.installHours(shapes[0])
		require.Less(s.t, time.Since(began), 2*time.Minute)
		s.graph(shapes[0], 20*time.Second)
	})
}
