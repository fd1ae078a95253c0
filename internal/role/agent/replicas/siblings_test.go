package replicas

import (
	"fmt"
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
