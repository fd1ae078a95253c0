package replicas

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// The other replica still has an alert that the leader has lost or ended. Its sample of it must not wait as for a request that hangs.
func TestNothingWaitsForASeriesThatTheTwinNoLongerHas(t *testing.T) {
	const steady, alert = "job:up:sum", "ALERTS,alertname=old"
	for name, story := range map[string]func(*bench){
		"the leader has restarted": func(b *bench) {
			b.sleepUntil(75)
			b.sendNamed("a", 75, steady)
			b.sendNamed("b", 60, steady, alert)
		},
		"the agent has restarted, and first hears of its end": func(b *bench) {
			b.restart()
			b.sendNamed("a", 60, steady)
			b.sendNamed("b", 60, steady)
			b.sendNamed("a", -60, alert)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t)
				for second := int64(0); second < 60; second += 15 {
					b.sendNamed("a", second, steady, alert)
					b.sendNamed("b", second, steady, alert)
				}
				story(b)
				b.sleepUntil(75)
				b.sendNamed("a", 75, steady)
				began := time.Now()
				b.sendNamed("b", 75, steady, alert)
				require.LessOrEqual(t, time.Since(began), longestHold)
			})
		})
	}
}

// A rule's sample lies past the other replica's first scrape, so the term that the scrape begins does not include it.
func TestAFirstScrapeThatARuleHasOvertakenIsStoredWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, errors, requests := newBench(t), "errors_total", "requests_total"
		b.run()
		b.sendNamed("a", 0, errors, requests)
		b.sendNamed("a", 3, "job:up:sum")
		b.sendNamed("b", 2, errors)
		b.sendNamed("b", 17, errors)
		b.sendNamed("b", 2, requests)
		b.sendNamed("b", 17, requests)
		synctest.Wait()
		require.Equal(t, rawclient.Times(b.read(nameOf(0, errors))), rawclient.Times(b.read(nameOf(0, requests))))
	})
}

// The other replica's bucket comes first, while the leader's is in a slower queue.
func TestARecordedHistogramIsKnownByItsBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, low, high := newBench(t), "route:seconds_bucket:sum,le=1", "route:seconds_bucket:sum,le=+Inf"
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, "job:up:sum")
			b.sendNamed("b", second, "job:up:sum")
		}
		b.sleepUntil(60)
		b.sendValue("a", 60, 5, low)
		var both sync.WaitGroup
		both.Go(func() { b.sendValue("b", 60, 9, low, high) })
		time.Sleep(2 * time.Second)
		b.sendValue("a", 60, 5, high)
		both.Wait()
		require.Equal(t, b.read(nameOf(0, low)), b.read(nameOf(0, high)))
	})
}

func (b *bench) sendValue(replica string, second int64, value float64, names ...string) {
	var request []rawclient.Series
	for _, name := range names {
		series := labels.NewBuilder(nameOf(0, name)).Set("__replica__", replica).Labels()
		request = append(request, rawclient.Series{Labels: series, Samples: []rawclient.Sample{{T: epoch + second*1000, F: value}}})
	}
	_, err := b.Write(b.tb.Context(), request)
	assert.NoError(b.tb, err)
}

// A rule runs every 5 s on scrapes that are 15 s apart. The leader dies just after a scrape that the other has yet to match.
func TestAFailoverPutsNoResetInARecordedCounter(t *testing.T) {
	for name, c := range map[string]struct {
		restartsAt int64
		counter    string
		want       []float64
	}{
		"it goes on":                 {1000, "job:requests_total:sum", []float64{90, 102, 102}},
		"it does restart":            {87, "job:requests_total:sum", []float64{90, 0, 0, 15, 15}},
		"its name does not show it":  {1000, "job:requests:sum", []float64{90, 102, 102}},
		"it turns out to be a gauge": {87, "job:load:sum", []float64{90, 0, 0, 15, 15}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, counter := newBench(t), c.counter
				b.run()
				for second := int64(15); second <= 110; second += 5 {
					b.sleepUntil(second)
					if second <= 90 {
						b.sendValue("a", second, float64(second/15*15), counter)
					}
					if second <= 90 && second%15 == 0 {
						b.sendValue("a", second, 1, "up,job=app")
					}
					seen := (second-12)/15*15 + 12
					if seen >= c.restartsAt && second > 90 {
						seen -= c.restartsAt
					}
					b.sendValue("b", second, float64(seen), counter)
				}
				time.Sleep(2 * patience)
				var got []float64
				for _, s := range b.read(nameOf(0, counter))[15:] {
					got = append(got, s.F)
				}
				require.Equal(t, c.want, got)
			})
		})
	}
}

// An alert resolves on the other replica an evaluation sooner, so its marker has the time of the leader's sample.
func TestAnAlertThatHasResolvedEndsThoughTheLeaderDies(t *testing.T) {
	for name, c := range map[string]struct {
		leaders []int64
		want    []int64
	}{"it dies": {nil, []int64{30, 45, 60, -75}}, "it goes on": {[]int64{75, -90}, []int64{30, 45, 60, 75, -90}}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, steady, alert := newBench(t), "job:up:sum", "ALERTS,alertname=old"
				b.run()
				for second := int64(0); second <= 120; second += 15 {
					b.sleepUntil(second)
					if second <= 60 || c.leaders != nil {
						b.sendNamed("a", second, steady)
					}
					for _, s := range slices.Concat([]int64{30, 45, 60}, c.leaders) {
						if max(s, -s) == second {
							b.sendNamed("a", s, alert)
						}
					}
					if b.sendNamed("b", second, steady); second == 30 || second == 45 {
						b.sendNamed("b", second, alert)
					} else if second == 60 {
						b.sendNamed("b", -second, alert)
					}
				}
				require.Equal(t, fmt.Sprint(at(c.want...)), fmt.Sprint(b.read(nameOf(0, alert))))
			})
		})
	}
}

// A rule's histogram begins in a target that is also scraped. The other replica's buckets come first.
func TestANewHistogramOfARuleIsOneReplicasBesideScrapes(t *testing.T) {
	for name, c := range map[string]struct {
		metric string
		every  int64
	}{"the rule is slower": {"route:seconds_bucket", 60}, "its name has no colon": {"seconds_bucket", 15}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, old, low, high := newBench(t), c.metric+",le=1,route=old", c.metric+",le=1", c.metric+",le=+Inf"
				for second := int64(0); second < 300; second += 15 {
					b.sleepUntil(second + 7)
					if second%c.every == 0 {
						b.sendValue("a", second, 5, old)
					}
					b.sendValue("a", second+3, 1, "up")
					if second%c.every == 0 && second > 0 {
						b.sendValue("b", second, 9, old)
					}
					if second > 15 {
						b.sendValue("b", second+7, 1, "up")
					}
				}
				b.sleepUntil(300)
				var both sync.WaitGroup
				both.Go(func() { b.sendValue("b", 300, 9, low) })
				time.Sleep(2 * time.Second)
				b.sendValue("a", 300, 5, low, high)
				both.Wait()
				require.Equal(t, []rawclient.Sample{{T: epoch + 300_000, F: 5}}, b.read(nameOf(0, low)))
			})
		})
	}
}

// The rule runs at every fourth scrape, and one bucket is in a late queue of the leader.
func TestASlowRulesEvaluationIsOneReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, low, high := newBench(t), "route:seconds_bucket,le=1", "route:seconds_bucket,le=+Inf"
		for second := int64(0); second < 300; second += 15 {
			if b.sleepUntil(second + 7); second%60 == 0 {
				b.sendValue("a", second, 5, low, high)
				b.sendValue("b", second, 9, low, high)
			}
			b.sendValue("a", second+3, 1, "up")
			if second > 15 {
				b.sendValue("b", second+7, 1, "up")
			}
		}
		b.sleepUntil(300)
		b.sendValue("a", 300, 5, low)
		var both sync.WaitGroup
		both.Go(func() { b.sendValue("b", 300, 9, low, high) })
		time.Sleep(35 * time.Second)
		b.sendValue("a", 300, 5, high)
		both.Wait()
		require.Equal(t, b.read(nameOf(0, low)), b.read(nameOf(0, high)))
	})
}
