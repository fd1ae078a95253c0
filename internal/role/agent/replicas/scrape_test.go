package replicas

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

var moreSeeds = flag.Uint64("seeds", 0, "how many seeds to run beyond the usual ones")

// site is a fleet whose targets have two histograms and a state, and can be out of reach of either server.
// Its servers' requests end in the middle of scrapes.
type site struct {
	*fleet
	interval time.Duration
	began    time.Time
	blind    [2]atomic.Bool
}

func newSite(t *testing.T, seed uint64, state func(*site, time.Time) string) *site {
	s := &site{fleet: emptyFleet(t, 2, rand.NewPCG(seed, 2)), began: time.Now()}
	s.interval = []time.Duration{5 * time.Second, 15 * time.Second, time.Minute}[s.rng.IntN(3)]
	s.startAgent()
	for i := range s.servers {
		server := &server{
			name: fmt.Sprint(i), interval: s.interval, queues: 1 + s.rng.IntN(4), batch: 3 + s.rng.IntN(20), send: s.send,
			acknowledged: map[string][]rawclient.Sample{},
		}
		for range targets {
			server.phases = append(server.phases, time.Duration(s.rng.Int64N(s.interval.Milliseconds()))*time.Millisecond)
		}
		server.page = func(_ int, at time.Time) map[string]float64 {
			if s.blind[i].Load() {
				return map[string]float64{"up": 0}
			}
			page := map[string]float64{"up": 1, "state,is=" + state(s, at): 1, "free_bytes": float64(1e6 - at.Sub(s.began)/time.Millisecond/10)}
			for b := range buckets {
				page[fmt.Sprint("old_bucket,le=", b)], page[fmt.Sprint("twin_bucket,le=", b)] = at.Sub(s.began).Seconds(), at.Sub(s.began).Seconds()
				if at.Sub(s.began) > 200*time.Second {
					page[fmt.Sprint("new_bucket,le=", b)] = at.Sub(s.began).Seconds()
				}
			}
			return page
		}
		s.servers[i] = server
		s.start(i)
	}
	return s
}

func steadyState(*site, time.Time) string { return "running" }

// some is a random time of up to a number of intervals.
func (s *site) some(intervals int64) time.Duration {
	return time.Duration(s.rng.Int64N(intervals*s.interval.Milliseconds())) * time.Millisecond
}

// stop ends the story, and returns the time up to which everything has been sent.
func (s *site) stop() (end int64) {
	end = time.Now().UnixMilli()
	time.Sleep(4 * time.Minute)
	s.kill[0]()
	s.kill[1]()
	s.killAgent()
	s.tb.Log("leaders:", s.saved, s.interval, s.servers[0].phases, s.servers[1].phases)
	return end
}

// requireWhole checks that the buckets of some histograms have the same times, and that each acknowledged sample has one to stand for it.
// It returns how many scrapes are stored.
func (s *site) requireWhole(target int, end int64, histograms ...string) int {
	scrapes := map[int64]int{}
	for _, name := range histograms {
		for b := range buckets {
			series := nameOf(target, fmt.Sprint(name, "_bucket,le=", b))
			run := slices.DeleteFunc(s.read(series), rawclient.Sample.Stale)
			for _, sample := range run {
				scrapes[sample.T]++
			}
			for _, server := range s.servers {
				for _, sent := range server.acknowledged[series.String()] {
					near := func(o rawclient.Sample) bool { return max(o.T-sent.T, sent.T-o.T) < s.interval.Milliseconds() }
					if !sent.Stale() && !slices.ContainsFunc(run, near) {
						s.tb.Fatalf("nothing stands for %v of %v", sent, series)
					}
				}
			}
		}
	}
	maps.DeleteFunc(scrapes, func(at int64, _ int) bool { return at > end })
	for _, at := range slices.Sorted(maps.Keys(scrapes)) {
		require.Equal(s.tb, buckets*len(histograms), scrapes[at], "target %d has a part of %v at %d", target, histograms, at)
	}
	return len(scrapes)
}

// requireOneState checks that a target shows one state at each sample's time, as it does on each server.
func (s *site) requireOneState(target int, end int64, states ...string) {
	var all []string
	var times []int64
	runs := map[string][]rawclient.Sample{}
	for _, state := range states {
		runs[state] = s.read(nameOf(target, "state,is="+state))
		times, all = append(times, rawclient.Times(runs[state])...), append(all, fmt.Sprint(state, runs[state]))
	}
	for _, at := range slices.Sorted(slices.Values(times)) {
		live := slices.DeleteFunc(slices.Clone(states), func(state string) bool {
			i, _ := rawclient.Find(runs[state], at+1)
			return i == 0 || runs[state][i-1].Stale()
		})
		if at <= end && len(live) != 1 {
			s.tb.Fatalf("target %d is %v at %d:\n%s", target, live, at, strings.Join(all, "\n"))
		}
	}
}

func forSeeds(t *testing.T, story func(*testing.T, uint64)) {
	t.Parallel()
	for seed := range 12 + *moreSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { story(t, seed) }) })
	}
}

// If every part of a scrape is sent in the end, in whatever order, the store has all of it or none.
func TestAScrapeThatIsBegunIsCompleted(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(s *site, server int)
		// extra is how many more scrapes than one server's may be stored, for each fault.
		extra int
	}{
		"a histogram begins": {fault: func(*site, int) {}},
		"one server loses the targets": {extra: 2, fault: func(s *site, server int) {
			s.blind[server].Store(true)
			time.Sleep(s.some(5))
			s.blind[server].Store(false)
		}},
		"the targets are down": {extra: 1, fault: func(s *site, _ int) {
			s.blind[0].Store(true)
			s.blind[1].Store(true)
			time.Sleep(s.some(5))
			s.blind[0].Store(false)
			s.blind[1].Store(false)
		}},
		"a server hangs between two requests": {extra: 3, fault: func(s *site, server int) {
			s.pause(server, time.Duration(s.rng.IntN(120))*time.Second)
		}},
		"one queue of a server hangs": {extra: 20, fault: func(s *site, server int) {
			s.servers[server].mu.Lock()
			defer s.servers[server].mu.Unlock()
			s.servers[server].hungUntil = time.Now().Add(time.Duration(s.rng.IntN(120)) * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, func(t *testing.T, seed uint64) {
				s := newSite(t, seed, steadyState)
				for server := range s.servers {
					time.Sleep(5*time.Minute + s.some(1))
					t.Log("the fault begins at", time.Now().UnixMilli())
					c.fault(s, server)
				}
				time.Sleep(3 * time.Minute)
				end := s.stop()
				for target := range targets {
					s.requireWhole(target, end, "new")
					ones := int((end-epoch)/s.interval.Milliseconds()) + 1
					require.LessOrEqual(t, s.requireWhole(target, end, "old", "twin"), ones+1+2*c.extra, "both servers' scrapes are stored")
				}
			})
		})
	}
}

// States come and go faster than the servers scrape, so each sees some that the other does not. That costs the other series nothing.
func TestAStateThatOneServerSawEndsAtTheOthersScrape(t *testing.T) {
	states := []string{"running", "draining", "starting", "stopped"}
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newSite(t, seed, func(s *site, at time.Time) string {
			tenth := int(at.Sub(s.began) / (s.interval / 10))
			if phase := tenth % 47; phase < 9 && tenth > 47 {
				return states[1+phase/3]
			}
			return states[0]
		})
		time.Sleep(60 * s.interval)
		end := s.stop()
		for target := range targets {
			s.requireOneState(target, end, states...)
			require.LessOrEqual(t, s.requireWhole(target, end, "old", "twin"), 62, "both servers' scrapes are stored")
		}
	})
}

// A gauge that falls between two replicas' scrapes is no false reset. If it were dropped, the next scrape would seem to fill a gap.
func TestOneScrapeThatIsTakenLeadsToNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		series string
		value  func(replica string, second int64) int64
	}{
		"a gauge falls": {"free_bytes", func(_ string, second int64) int64 { return 1e6 - second }},
		"a counter is stamped late": {"late_total", func(replica string, second int64) int64 {
			return second + map[string]int64{"b": 19}[replica]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t)
				var both sync.WaitGroup
				for replica, phase := range map[string]int64{"a": 0, "b": 102} {
					both.Go(func() {
						for second := phase; second < 1800; second += 60 {
							b.sleepUntil(second)
							page := map[string]int64{"up": 1, "steady": 1, c.series: c.value(replica, second)}
							if second == 600 {
								page["up"] = 0
							}
							var scrape []rawclient.Series
							for name, v := range page {
								series := labels.NewBuilder(nameOf(0, name)).Set("__replica__", replica).Labels()
								scrape = append(scrape, rawclient.Series{Labels: series, Samples: []rawclient.Sample{{T: epoch + second*1000, F: float64(v)}}})
							}
							_, err := b.Write(t.Context(), scrape)
							assert.NoError(t, err)
						}
					})
				}
				both.Wait()
				require.LessOrEqual(t, len(b.read(nameOf(0, "steady"))), 32)
			})
		})
	}
}

// The series comes back on two replicas that do not lead, while the leader's queue for it is late.
func TestASeriesThatComesBackOnTwoOtherReplicasTakesNoScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, steady, back := newBench(t), "requests_total", "queue_length"
		b.run()
		var leaders []int64
		for second := int64(0); second <= 120; second += 15 {
			b.sleepUntil(second + 10)
			leaders = append(leaders, epoch+second*1000)
			if b.sendNamed("a", second, steady); second >= 45 { // By then the interval is known.
				b.sendNamed("b", second+5, steady)
				b.sendNamed("c", second+10, steady)
			}
			switch second {
			case 0, 15, 30:
				b.sendNamed("a", second, back)
			case 45:
				b.sendNamed("a", -second, back)
			case 90:
				b.sendNamed("b", second+5, back)
				b.sendNamed("c", second+10, back)
			case 105, 120:
				b.sendNamed("b", second+5, back)
			}
		}
		b.sendNamed("a", 105, back)
		b.sendNamed("a", 120, back)
		synctest.Wait()
		require.Equal(t, leaders, rawclient.Times(b.read(nameOf(0, steady))))
	})
}

func TestAStateEndsThoughTheServerThatSawItStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, running, draining := newBench(t), "state,is=running", "state,is=draining"
		b.run()
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, running)
		}
		b.sendNamed("b", 52, running)
		b.sendNamed("a", 60, draining)
		b.sendNamed("a", -60, running)
		b.sendNamed("b", 67, running)
		b.sendNamed("a", -110, draining)
		time.Sleep(2 * patience)
		require.Equal(t, fmt.Sprint(at(60, -67, -110)), fmt.Sprint(b.read(nameOf(0, draining))))
	})
}

// Another series of the metric begins in between, in a scrape that is another target's, or that has this series too.
func TestASeriesThatBothServersHaveEndsNoEarlier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, old := newBench(t), "state,is=old"
		b.run()
		for second := int64(0); second <= 60; second += 15 {
			b.sendNamed("a", second, old)
		}
		b.sendNamed("b", 52, old)
		b.sendNamed("b", 63, "state,is=new")
		b.sendNamed("b", 67, old)
		b.sendNamed("a", -75, old)
		time.Sleep(2 * patience)
		require.Equal(t, fmt.Sprint(at(0, 15, 30, 45, 60, -75)), fmt.Sprint(b.read(nameOf(0, old))))
	})
}

func TestAScrapeIsCompletedAcrossARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, low, high)
		}
		b.sendNamed("a", -60, low, high)
		b.sendNamed("b", 67, low, high)
		b.sendNamed("a", 75, "scrape_duration_seconds")
		b.sendNamed("b", 82, low)
		b.restart()
		b.sendNamed("a", 90, low, high)
		b.sendNamed("b", 82, high)
		require.Equal(t, rawclient.Times(b.read(nameOf(0, low))), rawclient.Times(b.read(nameOf(0, high))))
	})
}

// In this seed both servers fail a scrape, and the leader's marker of one series comes only after the other has the target again.
func TestATargetThatBothServersFailToScrapeEndsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { modelStories()["scrapes fail now and then"].run(t, 36) })
}

func TestUpIsOneIfEitherReplicaReachesTheTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { eachLosesAnotherTarget(t, 1) })
}

// eachLosesAnotherTarget has a group of two targets, of which each server comes to reach only one.
func eachLosesAnotherTarget(t *testing.T, seed uint64) {
	m := newEstate(t, seed, modelStory{targets: 2, fails: func(m *estate, server, target int, at time.Time) bool {
		return server == target && at.Sub(m.began) > 8*m.interval
	}}, true)
	time.Sleep(24 * m.interval)
	require.Empty(t, m.judge(modelStory{extra: 3, steadyUp: true}))
}
