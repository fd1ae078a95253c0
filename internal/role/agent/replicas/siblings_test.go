package replicas

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// scrapeAtTwoIntervals has both replicas scrape a fast and a slow target of one group for five minutes.
// slow returns the series of a replica's scrape of the slow one, whose own labels are in the suffix.
func (b *bench) scrapeAtTwoIntervals(fast, suffix string, slow func(replica string, second int64) []string) {
	var all sync.WaitGroup
	for replica, phase := range map[string]int64{"a": 0, "b": 1} {
		all.Go(func() {
			for second := 2 + phase; second < 300; second += 2 {
				b.sleepUntil(second)
				b.sendValue(replica, second, 1, "load"+fast, "up"+fast)
			}
		})
		all.Go(func() {
			var last []string
			for second := 10 + 7*phase; second < 300; second += 10 {
				b.sleepUntil(second)
				names := append(slow(replica, second), "load", "up")
				for _, name := range last {
					if !slices.Contains(names, name) {
						b.sendNamed(replica, -second, name+suffix)
					}
				}
				last = slices.Clone(names)
				for i := range names {
					names[i] += suffix
				}
				b.sendValue(replica, second, 1, names...)
			}
		})
	}
	all.Wait()
	time.Sleep(3 * patience)
}

func TestTargetsOfAnInstanceHaveTheirOwnIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		b.scrapeAtTwoIntervals(",path=fast", ",path=slow", func(_ string, second int64) []string {
			return []string{fmt.Sprint("pod_total,pod=", (second+5)/10), fmt.Sprint("pod_total,pod=", (second+5)/10+1), fmt.Sprint("pod_total,pod=", (second+5)/10+2)}
		})
		require.LessOrEqual(t, len(b.read(nameOf(0, "load,path=slow"))), 31, "both servers' scrapes are stored")
	})
}

func TestAShortStateEndsBesideAFasterTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		b.scrapeAtTwoIntervals(",path=fast", ",path=slow", func(replica string, second int64) []string {
			if replica == "b" && second == 107 || replica == "a" && second == 200 {
				return []string{draining}
			}
			return []string{running}
		})
		require.Equal(t, rawclient.Times(at(107, 110, 117, 200, 207, 210)), rawclient.Times(b.read(nameOf(0, draining+",path=slow"))))
	})
}

func TestATargetWhoseLabelsChangeIsOneAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		for second := int64(0); second < 600; second += 15 {
			b.sleepUntil(second)
			b.sendNamed("a", second, fmt.Sprint("up,pod=", min(second/60, 1)), "owned,pod=other")
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		up, owned := nameOf(0, "up,pod=1"), nameOf(0, "owned,pod=other")
		g := b.groups[b.groupOf(up)]
		require.Same(t, g.targetOf(up), g.targetOf(owned))
	})
}

// The restarted agent has a young series of the slow target from both replicas before it has that target's `up`.
func TestARestartStoresNoScrapeOfBothForASlowSibling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, young := newBench(t), "pod_total,path=slow"
		for second := int64(0); second < 100; second += 2 {
			if b.sleepUntil(second); second == 86 {
				b.restart()
			}
			b.sendValue("a", second, 1, "up,path=fast")
			b.sendValue("b", second, 1, "up,path=fast")
			replica := map[int64]string{0: "a", 6: "b"}[second%10]
			if replica != "" && second >= 70 {
				b.sendValue(replica, second, 1, young)
			}
			if replica != "" {
				b.sendValue(replica, second, 1, "up,path=slow")
			}
		}
		require.Equal(t, rawclient.Times(at(70, 80, 90)), rawclient.Times(b.read(nameOf(0, young))))
	})
}

func TestARestartTearsNoScrapeOfASlowSibling(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) { restartAmongSiblings(t, seed, ",path=slow") })
}

// restartAmongSiblings kills the agent of two servers that scrape a fast and a slow path of some instances, and checks one path.
func restartAmongSiblings(t *testing.T, seed uint64, path string) {
	const instances = 3
	paths := []string{",path=fast", ",path=slow"}
	m := &estate{fleet: emptyFleet(t, 4, rand.NewPCG(seed, 7)), seed: seed, began: time.Now(), interval: 5 * time.Second}
	m.write = func([]rawclient.Series) error { time.Sleep(3 * time.Millisecond); return nil }
	m.startAgent()
	for i := range m.servers {
		s := &server{name: fmt.Sprint(i % 2), interval: time.Duration(3+6*(i/2)) * time.Second, queues: 4, batch: 40, send: m.send, acknowledged: map[string][]rawclient.Sample{}}
		for range instances {
			s.phases = append(s.phases, m.some(s.interval))
		}
		s.page = func(target int, at time.Time) map[string]float64 {
			page := map[string]float64{}
			for name, v := range m.page(target, at) {
				page[name+paths[i/2]] = v
			}
			return page
		}
		m.servers[i] = s
		m.start(i)
	}
	time.Sleep(70*time.Second + m.some(9*time.Second))
	killed := time.Now().UnixMilli()
	m.killAgent()
	time.Sleep(m.some(3 * time.Second))
	m.startAgent()
	time.Sleep(100 * time.Second)
	for _, kill := range m.kill {
		kill()
	}
	m.killAgent()
	isFar := func(s rawclient.Sample) bool { return s.Stale() || s.T < killed-20_000 || s.T > killed+50_000 }
	for target := range instances {
		times := func(name string) []int64 {
			return rawclient.Times(slices.DeleteFunc(m.read(nameOf(target, name+path)), isFar))
		}
		for route := range routes {
			for _, name := range histogram(route)[1:] {
				require.Equal(t, times(histogram(route)[0]), times(name), "%s%s of target %d", name, path, target)
			}
		}
	}
}

// The other replica's first scrape of it is further from the leader's than the group's interval.
func TestASlowTargetsFirstScrapeWaitsForNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		for second := int64(0); second <= 30; second += 2 {
			if b.sleepUntil(second); second == 20 {
				b.sendValue("a", second, 1, "up,path=slow")
			}
			if b.sendValue("a", second, 1, "up,path=fast"); second > 2 {
				b.sendValue("b", second-1, 1, "up,path=fast")
			}
		}
		b.sendValue("b", 27, 1, "up,path=slow")
		require.EqualValues(t, epoch+30_000, time.Now().UnixMilli())
		require.Equal(t, rawclient.Times(at(20, 27)), rawclient.Times(b.read(nameOf(0, "up,path=slow"))))
	})
}
