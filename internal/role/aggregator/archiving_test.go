package aggregator

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// swathWorld has the summaries sum(x) and sum(y) in one bundle, and a host that wrote 1 and 2 to those every minute of an hour.
type swathWorld struct {
	*world
	host *testAgent
	hour pane.Span
}

func withASwath(t *testing.T, age time.Duration, story func(*swathWorld)) {
	inWorld(t, func(w *world) {
		x := w.plan.Summaries[0]
		x.Bundle, x.Grid = plan.Bundle{Number: 1, Reach: x.Reach}, pane.Grid{minute / 2}
		y := *x
		y.Input, y.Metrics = "y", []string{"y"}
		w.plan.Summaries = append(w.plan.Summaries, &y)
		w.plan.SetGeneration(1)
		w.plan.SetID(7)
		w.env.Follower = followerOf(t, w.env.Follower.Catalog(), w.plan)
		w.restart()
		w.at = pane.Grid{window}.Floor(w.at - 30*minute)
		s := &swathWorld{world: w, host: w.agent("a"), hour: pane.Span{From: w.at - 60*minute + 1, To: w.at}}
		for at := s.hour.From - 1; at <= s.hour.To; at += minute {
			s.host.write(sample("x", "h", at, 1))
			s.host.write(sample("y", "h", at, 2))
		}
		time.Sleep(age)
		w.round()
		story(s)
	})
}

// ask returns a summary's pane so many minutes before the hour's end, in a request for two minutes that names the whole swath.
func (s *swathWorld) ask(summary int, minutesBefore int64, coarse bool) float64 {
	end := s.hour.To - minutesBefore*minute
	request := s.requestFor(pane.Span{From: end - 2*minute + 1, To: end})
	request.Wants[0].Key, request.Wants[0].Coarse = s.plan.Summaries[summary].Key, coarse
	for _, of := range s.plan.Summaries {
		request.Along = append(request.Along, pull.Want{Key: of.Key, Span: s.hour, Coarse: coarse})
	}
	sum, _ := s.pull(schedule.With(s.Context(), schedule.History), request)
	return sum
}

// evaluated returns the times that the host has evaluated since the last call.
func (s *swathWorld) evaluated() (times pane.Spans) {
	s.host.set(func() { times, s.host.evaluated = spansOf(s.host.evaluated), nil })
	return times
}

func TestASwathIsOneCallHoweverItIsAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		age    time.Duration
		coarse bool
	}{"every step": {}, "the coarse steps": {coarse: true}, "older than late samples": {age: 2 * archiveSpan}} {
		t.Run(name, func(t *testing.T) {
			withASwath(t, c.age, func(s *swathWorld) {
				for minutes := int64(0); minutes < 58; minutes += 7 {
					for summary, sum := range []float64{1, 2} {
						require.InDelta(s, sum, s.ask(summary, minutes, c.coarse), 0)
						s.merged.Clear()
						s.archive.evict(time.Now())
					}
				}
				require.Equal(s, 1, s.host.callsOf(pull.AgentPanes.Name)+s.standInRuns())

				s.archive.evict(time.Now().Add(archiveSpan))
				require.Zero(s, s.archive.used)
			})
		})
	}
}

func TestARequestReadsOnlyItsOwnPartOfASwath(t *testing.T) {
	withASwath(t, 0, func(s *swathWorld) {
		s.ask(0, 0, false)
		s.merged.Clear()
		dir := s.env.Panes.(*memdir.Dir)
		before, _ := dir.Traffic()
		s.ask(1, 10, false)
		after, _ := dir.Traffic()
		require.InEpsilon(s, s.archive.used/2, after-before, 0.2)
	})
}

func TestALateSampleHasOnlyItsWindowsEvaluatedAgain(t *testing.T) {
	withASwath(t, 0, func(s *swathWorld) {
		s.ask(0, 0, false)
		s.evaluated()
		s.host.write(sample("x", "h", s.hour.To-22*minute, 10, "n", "2"))
		s.round()
		s.merged.Clear()
		require.InDelta(s, 11, s.ask(0, 20, false), 0)
		require.Equal(s, pane.Spans{{From: s.hour.To - 25*minute + 1, To: s.hour.To - 15*minute}}, s.evaluated())

		s.archiveAll()
		s.restart()
		s.round()
		require.InDelta(s, 11, s.ask(0, 20, false), 0)
		require.InDelta(s, 1, s.ask(0, 40, false), 0)
		require.Empty(s, s.evaluated())
	})
}

func TestARoundDuringAnEvaluationCutsItsFile(t *testing.T) {
	withASwath(t, 0, func(s *swathWorld) {
		late := sync.OnceFunc(func() {
			s.host.write(sample("x", "h", s.hour.To-22*minute, 10, "n", "2"))
			require.NoError(s, s.shards[0].advance(s.Context(), s.head()))
		})
		s.host.set(func() { s.host.afterEvaluating = late })
		require.InDelta(s, 1, s.ask(0, 20, false), 0)
		s.round()
		s.merged.Clear()
		require.InDelta(s, 11, s.ask(0, 20, false), 0)
	})
}

func TestAFullDiskOnlyCostsCalls(t *testing.T) {
	withASwath(t, 0, func(s *swathWorld) {
		s.archive.budget = 1
		for range 2 {
			require.InDelta(s, 1, s.ask(0, 0, false), 0)
			require.Equal(s, pane.Spans{s.hour}, s.evaluated())
			s.merged.Clear()
			s.archive.evict(time.Now())
			files, err := s.env.Panes.List()
			require.NoError(s, err)
			require.Empty(s, files)
		}
	})
}

func TestAFileGivesEachTimeToAllOfABundleOrToNone(t *testing.T) {
	p := new(plan.Plan)
	for _, grid := range []pane.Grid{{10}, {15, 20}, {70}} {
		p.Summaries = append(p.Summaries, &plan.Summary{Grid: grid, Bundle: plan.Bundle{Number: 1}})
	}
	p.SetGeneration(1)
	given := 0
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		drawSpan := func() pane.Span { return pane.Span{From: r.Int64N(200), To: 150 + r.Int64N(250)} }
		drawWants := func() (wants []pull.Want) {
			for range 1 + r.IntN(5) {
				of := p.Summaries[r.IntN(len(p.Summaries))]
				if span := of.Grid.Snap(drawSpan()); !span.Empty() {
					wants = append(wants, pull.Want{Key: of.Key, Span: span})
				}
			}
			return wants
		}
		f := &file{Valid: pane.Set(drawSpan()).Subtract(pane.Set(drawSpan()).Intersect(pane.Set(pane.Span{From: 180, To: 220})))}
		for _, want := range drawWants() {
			f.Contents.Parts = append(f.Contents.Parts, part{Want: want})
		}
		wants := drawWants()
		needs := needsOf(wants)
		offers := f.offers(p, needs)
		for _, o := range offers {
			want := pull.Want{Key: wants[o.need].Key, Span: o.span}
			require.Equal(t, o.span, want.Summary(p).Grid.Snap(o.span), seed)
			require.True(t, needs[o.need].spans.Covers(o.span), seed)
			accept(needs, []offer{o})
			for _, at := range want.Times(p) {
				require.True(t, f.Valid.Has(at) && f.Contents.Parts[o.part].Want.Span.Has(at), seed)
				given++
			}
		}
		isGiven := map[int64]bool{}
		for i, want := range wants {
			for _, at := range want.Times(p) {
				first, isSeen := isGiven[at]
				isGiven[at] = !needs[i].spans.Has(at)
				require.True(t, !isSeen || first == isGiven[at], "seed %d at %d", seed, at)
			}
		}
	}
	require.Greater(t, given, 1000)
}

func TestAShardEvaluatesFewSwathsAtOnceAndRepairsBesideThem(t *testing.T) {
	withASwath(t, 0, func(s *swathWorld) {
		release := make(chan struct{})
		s.host.set(func() { s.host.afterEvaluating = func() { <-release } })
		var asking sync.WaitGroup
		ask := func(priority schedule.Priority, n int64) (calls int) {
			asking.Go(func() { s.pull(schedule.With(s.Context(), priority), s.requestFor(windowSpan(s.hour.To-n*window))) })
			time.Sleep(time.Second)
			return s.host.callsOf(pull.AgentPanes.Name)
		}
		var calls []int
		for n := range int64(swathsAtOnce + 2) {
			calls = append(calls, ask(schedule.History, n))
		}
		calls = append(calls, ask(schedule.Repair, 10))
		close(release)
		asking.Wait()
		require.Equal(s, []int{1, 1, 1, 0, 0, 1}, calls)
		require.Equal(s, 2, s.host.callsOf(pull.AgentPanes.Name))
	})
}
