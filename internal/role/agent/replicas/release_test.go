package replicas

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The other replica's evaluation comes first. It is answered at once, and stored only if the leader's never comes.
func TestARulesSampleWaitsWithoutItsRequest(t *testing.T) {
	const rule = "job:load:sum"
	for name, c := range map[string]struct {
		then func(*bench)
		want float64
	}{
		"the leader's comes": {func(b *bench) { b.sendValue("a", 60, 1, rule) }, 1},
		"the leader is dead": {func(*bench) {}, 2},
		"so is the store, for a while": {func(b *bench) {
			b.storeDown.Store(true)
			time.Sleep(time.Minute)
			b.storeDown.Store(false)
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := evaluatedUntil(t, 60, rule)
				b.sendValue("b", 60, 2, rule)
				require.EqualValues(t, epoch+60_000, time.Now().UnixMilli())
				time.Sleep(2 * time.Second)
				c.then(b)
				time.Sleep(longestHold)
				require.Equal(t, []rawclient.Sample{{T: epoch + 60_000, F: c.want}}, b.read(nameOf(0, rule))[4:])
			})
		})
	}
}

// What waits is only in memory, so the 2xx must not rest on it.
func TestNoRequestIsAnsweredBeforeSomethingStandsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rule = "job:load:sum"
		b := evaluatedUntil(t, 60, rule)
		b.sendValue("b", 60, 2, rule)
		b.sendValue("b", 75, 2, rule)
		require.Contains(t, b.read(nameOf(0, rule)), rawclient.Sample{T: epoch + 75_000, F: 2})
	})
}

func TestALeaderThatDiesWithinAnEvaluationDelaysNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errors, requests := "job:errors:sum", "job:requests:sum"
		b := evaluatedUntil(t, 60, errors, requests)
		b.sendValue("a", 60, 1, errors)
		for second := int64(60); second < 180; second += 15 {
			b.sleepUntil(second)
			b.sendValue("b", second, 2, errors, requests)
			require.LessOrEqual(t, time.Now().UnixMilli(), epoch+(second+11)*1000)
		}
		require.Len(t, b.read(nameOf(0, requests)), 12)
	})
}

func evaluatedUntil(t *testing.T, end int64, names ...string) *bench {
	b := newBench(t)
	b.run()
	for second := int64(0); second < end; second += 15 {
		b.sendValue("a", second, 1, names...)
		b.sendValue("b", second, 2, names...)
		b.sleepUntil(second + 15)
	}
	return b
}

// The exporter has a point each minute, and the other replica's scrape is the first to see it.
func TestAStampedSampleThatNothingStandsForIsStoredAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		b.sendValue("a", 3, 1, "up")
		for second := int64(15); second <= 180; second += 15 {
			b.sleepUntil(second + 7)
			b.sendValue("a", second+3, 1, "up")
			if b.sendValue("b", second+7, 1, "up"); second%60 == 0 {
				b.sendStamped("b", second+5)
				b.sendStamped("a", second+5)
			}
			require.EqualValues(t, epoch+(second+7)*1000, time.Now().UnixMilli())
		}
		require.Len(t, b.read(nameOf(0, "reading")), 3)
	})
}

// All that the new process knows of the leader's last samples is from the store.
func TestNoRuleOrStampHoldsARequestAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, rule := newBench(t), "instance:load:max"
		b.sendValue("a", 3, 1, "up")
		for second := int64(15); second <= 90; second += 15 {
			b.sleepUntil(second + 10)
			b.sendValue("a", second+3, 1, "up")
			b.sendValue("a", second+1, 1, rule)
			if b.sendValue("b", second+1, 2, rule); second < 90 {
				b.sendStamped("a", second-1)
			}
			b.sendValue("b", second+7, 1, "up")
		}
		b.restart()
		b.run()
		b.sleepUntil(115)
		b.sendValue("a", 108, 1, "up")
		b.sendValue("b", 106, 2, rule)
		require.EqualValues(t, epoch+115_000, time.Now().UnixMilli())
		b.sendStamped("b", 110)
		require.EqualValues(t, epoch+115_000, time.Now().UnixMilli())
		require.Len(t, b.read(nameOf(0, "reading")), 6)
		require.Len(t, b.read(nameOf(0, rule)), 6)
	})
}

// sendStamped sends a reading whose stamp is a little off the second, as a clock's would be.
func (b *bench) sendStamped(replica string, second int64) {
	series := labels.NewBuilder(nameOf(0, "reading")).Set("__replica__", replica).Labels()
	_, err := b.Write(b.tb.Context(), []rawclient.Series{{Labels: series, Samples: []rawclient.Sample{{T: epoch + second*1001, F: 1}}}})
	require.NoError(b.tb, err)
}

// The rules have no colon, and are slower than the scrapes. The replicas agree until the target gets traffic.
func TestAPlainRuleOfAnIdleTargetWaitsForTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, errors, requests := newBench(t), "errors_seen", "requests_seen"
		b.run()
		b.sendValue("a", 3, 1, "up")
		for second := int64(15); second <= 150; second += 15 {
			b.sleepUntil(second + 10)
			b.sendValue("a", second+3, 1, "up")
			if b.sendValue("b", second+7, 1, "up"); second%30 == 0 && second < 150 {
				b.sendValue("a", second+9, 0, errors, requests)
				b.sendValue("b", second+9, 0, errors, requests)
			}
		}
		var both sync.WaitGroup
		both.Go(func() { b.sendValue("b", 159, 9, errors) })
		time.Sleep(2 * time.Second)
		b.sendValue("a", 159, 5, errors, requests)
		both.Wait()
		require.Equal(t, b.read(nameOf(0, errors)), b.read(nameOf(0, requests)))
	})
}
