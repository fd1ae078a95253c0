package replicas

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// leadOthers has a replica lead some more groups.
func (b *bench) leadOthers(replica string) {
	for target := 1; target < 4; target++ {
		series := labels.NewBuilder(nameOf(target, "up")).Set("__replica__", replica).Labels()
		_, err := b.Write(b.tb.Context(), []rawclient.Series{{Labels: series, Samples: at(0)}})
		require.NoError(b.tb, err)
	}
}

// Its first evaluations rest on the scrapes from before its break.
func TestAReplicaThatHasHadABreakLeavesTheRulesToTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, rule := newBench(t), "job:load:sum"
		b.leadOthers("a")
		for second := int64(0); second < 120; second += 15 {
			b.sleepUntil(second)
			if b.sendValue("b", second, 2, rule); second <= 60 {
				b.sendValue("a", second, 1, rule)
			}
		}
		b.sleepUntil(120)
		var both sync.WaitGroup
		both.Go(func() { b.sendValue("a", 120, 1, rule) })
		time.Sleep(2 * time.Second)
		b.sendValue("b", 120, 2, rule)
		both.Wait()
		require.Equal(t, rawclient.Sample{T: epoch + 120_000, F: 2}, b.read(nameOf(0, rule))[8])
	})
}

func TestAStampThatLiesAheadPassesNoLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.leadOthers("a")
		var both sync.WaitGroup
		for replica, from := range map[string]int64{"b": 0, "a": 67} {
			both.Go(func() {
				for second := from; second < 240; second += 15 {
					b.sleepUntil(second + map[string]int64{"b": 9}[replica]) // So a's next scrape comes before it.
					b.sendValue(replica, second+91, 1, "reading")
					b.sendValue(replica, second, 1, "up", "load")
				}
			})
		}
		both.Wait()
		require.Len(t, b.onDisk()[b.groupOf(nameOf(0, "load"))].Terms, 1, "until a term begins, both replicas' scrapes may be stored")
	})
}

// The other replica knows less, and its evaluations come first. Each story gives the seconds at which either is away.
func TestALeaderThatIsThereKeepsTheRules(t *testing.T) {
	for name, c := range map[string]struct{ leaderAway, otherAway [2]int64 }{
		"a replica is added after the leader's restart": {[2]int64{30, 40}, [2]int64{0, 55}},
		"both restart in turn":                          {[2]int64{30, 35}, [2]int64{45, 55}},
		"the leader misses an evaluation":               {leaderAway: [2]int64{30, 35}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, rule := newBench(t), "job:up:sum"
				b.run()
				if b.sendValue("a", 0, 3, rule); c.otherAway[0] > 0 {
					time.AfterFunc(40*time.Second, func() { b.leadOthers("b") })
				}
				var both sync.WaitGroup
				evaluate := func(replica string, value float64, away [2]int64, late func(second int64) int64) {
					for second := int64(5); second < 100; second += 5 {
						if b.sleepUntil(second + late(second)); second < away[0] || second >= away[1] {
							b.sendValue(replica, second, value, rule)
						}
					}
				}
				both.Go(func() { evaluate("a", 3, c.leaderAway, func(int64) int64 { return 2 }) })
				both.Go(func() {
					evaluate("b", 2, c.otherAway, func(second int64) int64 { return map[bool]int64{true: 3}[second < 45] })
				})
				both.Wait()
				time.Sleep(overtakenHold)
				stored := slices.DeleteFunc(b.read(nameOf(0, rule)), func(s rawclient.Sample) bool { return s.T < epoch+40_000 })
				require.Len(t, stored, 12)
				for _, s := range stored {
					require.Equal(t, 3.0, s.F, "at %d", s.T-epoch)
				}
			})
		})
	}
}

// The rule keeps `instance` and has no colon, and the stamps are uneven. Each replica in turn is the first to send.
func TestAPlainRuleBesideStampsPassesNoLead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, rule := newBench(t), "requests_seen"
		b.run()
		b.sendValue("a", 3, 1, "up")
		var both sync.WaitGroup
		for i, replica := range []string{"a", "b"} {
			both.Go(func() {
				for second := int64(15 + 30*i); second < 300; second += 15 {
					b.sleepUntil(second + 8 + 2*((second/15+int64(i))%2))
					if b.sendValue(replica, second+3-2*int64(i), 1, "up"); second != 120 || replica == "b" {
						b.sendValue(replica, second-1, 1, "reading")
					}
					b.sendValue(replica, second+8, float64(i), rule)
				}
			})
		}
		both.Wait()
		require.Len(t, b.onDisk()[b.groupOf(nameOf(0, rule))].Terms, 1)
		require.Len(t, b.read(nameOf(0, "reading")), 19)
	})
}

// The leader dies before any target has shown its interval, and the other's value rests on an older scrape.
func TestAFailoverPutsNoResetInAYoungRecordedCounter(t *testing.T) {
	failOverWithCounter(t, "job:requests_total")
}

func TestAFailoverPutsNoResetInAYoungRecordedCounterOfAnyName(t *testing.T) {
	xfail.Always(t, "a recorded counter whose name does not show it to be one can fall where the lead passes, until it has been seen to rise")
	failOverWithCounter(t, "job:requests")
}

func failOverWithCounter(t *testing.T, counter string) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.leadOthers("a")
		for second := int64(0); second < 10; second += 5 {
			b.sleepUntil(second)
			b.sendValue("b", second, 20, counter)
			b.sendValue("a", second, 10, counter)
		}
		b.sleepUntil(10)
		b.sendValue("a", 10, 10, counter)
		b.sendValue("a", 15, 30, counter)
		require.Len(t, b.onDisk()[b.groupOf(nameOf(0, counter))].Terms, 2)
		require.True(t, slices.IsSortedFunc(b.read(nameOf(0, counter)), func(x, y rawclient.Sample) int { return cmp.Compare(x.F, y.F) }))
	})
}
