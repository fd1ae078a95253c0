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
		require.Len(t, b.saved[b.groupOf(nameOf(0, "load"))].Terms, 1, "until a term begins, both replicas' scrapes may be stored")
	})
}

// The leads gather before any target has shown its interval, and the new leader's value rests on an older scrape.
func TestGatheringPutsNoResetInAYoungRecordedCounter(t *testing.T) {
	gatherWithCounter(t, "job:requests_total")
}

func TestGatheringPutsNoResetInARecordedCounterOfAnyName(t *testing.T) {
	xfail.Always(t, "a recorded counter whose name does not show it to be one can fall where the lead passes")
	gatherWithCounter(t, "job:requests")
}

func gatherWithCounter(t *testing.T, counter string) {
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
		require.Len(t, b.saved[b.groupOf(nameOf(0, counter))].Terms, 2)
		require.True(t, slices.IsSortedFunc(b.read(nameOf(0, counter)), func(x, y rawclient.Sample) int { return cmp.Compare(x.F, y.F) }))
	})
}
