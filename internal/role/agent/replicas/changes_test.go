package replicas

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const running, draining = "state,is=running", "state,is=draining"

// scrapeOnTime sends a whole scrape, as Prometheus reports it. A name that begins with a minus gets a staleness marker.
func (b *bench) scrapeOnTime(replica string, second int64, names ...string) {
	b.sleepUntil(second)
	var request []rawclient.Series
	add := func(name string, value float64) {
		series := labels.NewBuilder(nameOf(0, name)).Set("__replica__", replica).Labels()
		request = append(request, rawclient.Series{Labels: series, Samples: []rawclient.Sample{{T: epoch + second*1000, F: value}}})
	}
	size := 0
	for _, name := range names {
		if name[0] == '-' {
			add(name[1:], stale)
		} else {
			add(name, 1)
			size++
		}
	}
	add("up", 1)
	add("scrape_samples_post_metric_relabeling", float64(size))
	_, err := b.Write(b.tb.Context(), request)
	require.NoError(b.tb, err)
}

// seeDraining has b alone see that state, at second 67.
func (b *bench) seeDraining() {
	for second := int64(0); second < 60; second += 15 {
		b.scrapeOnTime("a", second, running)
		b.scrapeOnTime("b", second+7, running)
	}
	b.scrapeOnTime("a", 60, running)
	b.scrapeOnTime("b", 67, draining, "-"+running)
}

func TestAShortStateEndsAsSoonAsTheNextScrapeIsIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		b.seeDraining()
		b.scrapeOnTime("a", 75, running)
		synctest.Wait()
		require.Equal(t, []int64{epoch + 67_000, epoch + 75_000}, rawclient.Times(b.read(nameOf(0, draining))))
	})
}

func TestAShortStateIsEndedByTheNextProcess(t *testing.T) {
	for name, next := range map[string]func(*bench){"a restart": (*bench).restart, "a takeover": (*bench).takeOver} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t)
				b.seeDraining()
				b.scrapeOnTime("a", 75, running)
				b.scrapeOnTime("b", 82, running, "-"+draining)
				next(b)
				b.run()
				for second := int64(90); second < 150; second += 15 {
					b.scrapeOnTime("a", second, running)
					b.scrapeOnTime("b", second+7, running)
				}
				require.Equal(t, []int64{epoch + 67_000, epoch + 75_000, epoch + 82_000}, rawclient.Times(b.read(nameOf(0, draining))))
			})
		})
	}
}

func TestSeriesThatEachReplicaAloneHasGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		for second := int64(0); second < 600; second += 15 {
			for i, replica := range []string{"a", "b"} {
				names := []string{"both"}
				if second >= 60 {
					names = append(names, "own,of="+replica)
				}
				b.scrapeOnTime(replica, second+7*int64(i), names...)
			}
		}
		time.Sleep(2 * patience)
		for _, replica := range []string{"a", "b"} {
			for _, s := range b.read(nameOf(0, "own,of="+replica)) {
				require.False(t, s.Stale() && s.T > epoch+120_000, fmt.Sprint(replica, "'s series is ended at ", s.T-epoch))
			}
		}
		require.LessOrEqual(t, len(b.read(nameOf(0, "both"))), 41, "both servers' scrapes are stored")
	})
}

// A server that was paused scrapes at once, and then on time. That one short gap is not the interval.
func TestAScrapeOutOfTurnAfterARestartAddsNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		for second := int64(0); second < 300; second += 15 {
			b.scrapeOnTime("a", second, running)
			if second == 120 {
				b.restart()
				b.run()
				b.scrapeOnTime("b", second+4, running)
			}
			if second < 90 || second >= 120 {
				b.scrapeOnTime("b", second+9, running)
			}
		}
		stored := rawclient.Times(b.read(nameOf(0, running)))
		for i := 2; i < len(stored); i++ {
			require.GreaterOrEqual(t, stored[i]-stored[i-1], int64(15_000), "both servers' scrapes are stored: %v", stored)
		}
	})
}

// Each container has a time of its own, as with cAdvisor, and all are replaced at once.
func TestSeriesThatBeginAtManyTimesCostFewCuts(t *testing.T) {
	for name, ups := range map[string][]string{"one target": {"up"}, "two share the instance": {"up", "up,path=other"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const containers = 100
				b := newBench(t)
				for round := range int64(16) {
					replica, second := []string{"a", "b"}[round%2], 15+round*15/2
					b.sleepUntil(second)
					var request []rawclient.Series
					add := func(name string, at int64) {
						series := labels.NewBuilder(nameOf(0, name)).Set("__replica__", replica).Labels()
						request = append(request, rawclient.Series{Labels: series, Samples: []rawclient.Sample{{T: epoch + at, F: 1}}})
					}
					for i := range int64(containers) {
						add(fmt.Sprint("cpu,container=", round/9*containers+i), second*1000-1-i*50)
					}
					for _, up := range ups {
						add(up, second*1000)
					}
					_, err := b.Write(t.Context(), request)
					require.NoError(t, err)
				}
				require.LessOrEqual(t, len(b.postponed), containers)
			})
		})
	}
}

func TestATargetThatIsDownBesideAnotherAddsNoScrapes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		for second := int64(0); second < 300; second += 15 {
			for i, replica := range []string{"a", "b"} {
				at := second + 7*int64(i)
				b.sleepUntil(at)
				down := labels.NewBuilder(nameOf(0, "up,path=other")).Set("__replica__", replica).Labels()
				_, err := b.Write(t.Context(), []rawclient.Series{{Labels: down, Samples: []rawclient.Sample{{T: epoch + at*1000}}}})
				require.NoError(t, err)
				names := []string{"steady", fmt.Sprint("info,v=", (at+40)/37)}
				if last := (at + 25) / 37; last != (at+40)/37 && second > 0 {
					names = append(names, fmt.Sprint("-info,v=", last))
				}
				b.scrapeOnTime(replica, at+1, names...)
			}
		}
		require.LessOrEqual(t, len(b.read(nameOf(0, "steady"))), 22, "both servers' scrapes are stored")
	})
}

// The leader's queue that has the new alert is late, and the rest of its evaluation is not.
func TestAnAlertOfBothReplicasIsNotHidden(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, old, young := newBench(t), "ALERTS,alertname=old", "ALERTS,alertname=young"
		b.run()
		for second := int64(0); second <= 60; second += 15 {
			b.sleepUntil(second)
			b.sendNamed("a", second, old)
			b.sendNamed("b", second, old)
		}
		b.sendNamed("b", 60, young)
		b.sleepUntil(74)
		b.sendNamed("a", 60, young)
		b.sendNamed("a", 75, old, young)
		time.Sleep(2 * patience)
		require.Equal(t, rawclient.Times(at(60, 75)), rawclient.Times(b.read(nameOf(0, young))))
	})
}

// The leader's queue is so late that the alert has fired again by the time that it sends the first firing.
func TestAnAlertThatFiresTwiceKeepsItsFirstFiring(t *testing.T) {
	for name, c := range map[string]struct{ leaders, others []int64 }{
		"for one evaluation":  {[]int64{60, -65, 70}, []int64{60, -65, 70}},
		"for two":             {[]int64{60, 65, -70, 75}, []int64{60, 65, -70, 75}},
		"on the other, alone": {[]int64{70}, []int64{60, -65, 70}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, alert := newBench(t), nameOf(0, "ALERTS,alertname=young")
				b.run()
				send := func(replica string, seconds ...int64) {
					_, err := b.Write(t.Context(), []rawclient.Series{{Labels: labels.NewBuilder(alert).Set("__replica__", replica).Labels(), Samples: at(seconds...)}})
					require.NoError(t, err)
				}
				for second := int64(0); second <= 80; second += 5 {
					b.sleepUntil(second)
					b.sendNamed("a", second, "job:up:sum")
					b.sendNamed("b", second, "job:up:sum")
				}
				for _, second := range c.others {
					send("b", second)
				}
				send("a", c.leaders...)
				time.Sleep(2 * patience)
				require.Equal(t, fmt.Sprint(at(c.others...)), fmt.Sprint(b.read(alert)))
			})
		})
	}
}
