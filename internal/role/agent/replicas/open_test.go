package replicas

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestTwoPairsThatDifferInAnyLabelMayUseTwoAgents(t *testing.T) {
	xfail.Always(t, "pairs that differ only in a label that names no group share the group of their sourceless series")
	recorded := func(region string) labels.Labels {
		return labels.FromStrings("__name__", "job:up:sum", "region", region)
	}
	b := newBench(t)
	require.NotEqual(t, b.groupOf(recorded("eu")), b.groupOf(recorded("us")))
}

const low, high = "seconds_bucket,le=1", "seconds_bucket,le=+Inf"

func TestALeaderThatDiesLeavesNoHalfOfAScrape(t *testing.T) {
	xfail.Always(t, "the half of a scrape that a leader sent before it died stays in the store")
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, low, high)
		}
		b.sendNamed("b", 52, low, high)
		b.sendNamed("a", 60, low)
		b.sendNamed("b", 67, low, high)
		b.sendNamed("b", 82, low, high)
		synctest.Wait()
		require.Equal(t, rawclient.Times(b.read(nameOf(0, low))), rawclient.Times(b.read(nameOf(0, high))))
	})
}

// sendNamed sends one sample of each of some series of one target.
func (b *bench) sendNamed(replica string, second int64, names ...string) {
	var request []rawclient.Series
	for _, name := range names {
		series := labels.NewBuilder(nameOf(0, name)).Set("__replica__", replica).Labels()
		request = append(request, rawclient.Series{Labels: series, Samples: at(second)})
	}
	_, err := b.Write(b.tb.Context(), request)
	require.NoError(b.tb, err)
}

func TestAShortStateNeverCountsBesideTheNext(t *testing.T) {
	xfail.Always(t, "if a sender drops some of a scrape's series, a label value that one replica alone saw counts beside the next for 10 s")
	synctest.Test(t, func(t *testing.T) {
		b, running, draining := newBench(t), "state,is=running", "state,is=draining"
		b.run()
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, running)
		}
		b.sendNamed("b", 37, running)
		b.sendNamed("b", 52, draining)
		b.sendNamed("b", -52, running)
		b.sendNamed("a", 60, running)
		synctest.Wait()
		require.Equal(t, []int64{epoch + 52_000, epoch + 60_000}, rawclient.Times(b.read(nameOf(0, draining))))
	})
}

// The old agent's write has the half of a scrape whose sender then died. The successor has filled in from the other replica.
func TestABatchInDoubtAddsNothingAfterATakeover(t *testing.T) {
	xfail.Always(t, "an agent that was taken over stores its batch in doubt when it returns")
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, low, high)
		}
		var inDoubt []rawclient.Series
		b.write = func(series []rawclient.Series) error { inDoubt = series; return errDown }
		half := labels.NewBuilder(nameOf(0, low)).Set("__replica__", "a").Labels()
		_, err := b.Write(t.Context(), []rawclient.Series{{Labels: half, Samples: at(60)}})
		require.ErrorIs(t, err, errDown)
		b.write = nil
		b.takeOver()
		b.sendNamed("b", 67, low, high)
		b.late = inDoubt
		b.sendNamed("b", 82, low, high)
		require.Equal(t, rawclient.Times(b.read(nameOf(0, low))), rawclient.Times(b.read(nameOf(0, high))))
	})
}

// The leader hangs with half of a scrape sent, so a part of the other's is dropped before the rest has to be stored.
func TestAPartThatWasDroppedOutlastsARestart(t *testing.T) {
	xfail.Always(t, "the samples that were dropped are only in memory, so a scrape that has to be stored after a restart lacks them")
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, low, high)
		}
		b.sendNamed("b", 52, low, high)
		b.sendNamed("a", 60, low)
		b.sendNamed("b", 67, low)
		b.restart()
		b.run()
		b.sendNamed("b", 67, high)
		b.sendNamed("a", 60, high)
		synctest.Wait()
		require.Equal(t, rawclient.Times(b.read(nameOf(0, low))), rawclient.Times(b.read(nameOf(0, high))))
	})
}

func TestAnUpgradeStoresNoScrapeOfBothReplicas(t *testing.T) {
	xfail.Always(t, "if the leader is gone as its agent is upgraded from a release that kept no leaders, one scrape of each replica may be stored")
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.sendOnTime("a", 0, 15, 30, 45)
		b.upgrade()
		b.sendOnTime("b", 52, 67)
		b.requireStored(0, 15, 30, 45, 67)
	})
}

func TestUpIsOneThoughTheFailedScrapeComesFirst(t *testing.T) {
	xfail.Always(t, "if each replica loses another target of a group, the leader's `up` of 0 is stored when it comes before the other's earlier 1")
	synctest.Test(t, func(t *testing.T) { eachLosesAnotherTarget(t, 3) })
}

// The other replica's first scrape after a failure sees a state that the leader never does.
func TestAStateOfAFirstScrapeEndsTheOneBefore(t *testing.T) {
	xfail.Always(t, "a replica that has just got a target back cannot end the series that it did not know")
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.run()
		for second := int64(0); second <= 60; second += 15 {
			b.scrapeOnTime("a", second, running)
			if second < 60 {
				b.sendValue("b", second+7, 0, "up")
			}
		}
		b.scrapeOnTime("b", 67, draining)
		b.scrapeOnTime("a", 75, running)
		b.scrapeOnTime("b", 82, running, "-"+draining)
		time.Sleep(3 * patience)
		require.Contains(t, rawclient.Times(b.read(nameOf(0, running))), int64(epoch+67_000))
	})
}

func TestTheFirstEvaluationOfNewSeriesIsOneReplicas(t *testing.T) {
	xfail.Always(t, "a rule's new series that is no histogram has its first value from whichever replica sends it first")
	synctest.Test(t, func(t *testing.T) {
		b, errors, requests := newBench(t), "job:errors:sum", "job:requests:sum"
		for second := int64(0); second <= 60; second += 15 {
			b.sendNamed("a", second, "job:up:sum")
			b.sendNamed("b", second, "job:up:sum")
		}
		b.sendValue("a", 60, 5, errors)
		var both sync.WaitGroup
		both.Go(func() { b.sendValue("b", 60, 9, errors, requests) })
		time.Sleep(2 * time.Second)
		b.sendValue("a", 60, 5, requests)
		both.Wait()
		require.Equal(t, b.read(nameOf(0, errors)), b.read(nameOf(0, requests)))
	})
}

func TestTheModelHoldsInItsRareSeeds(t *testing.T) {
	xfail.OnRequest(t, "of 48 seeds of each story, one tears a scrape at an upgrade, as each server waits for the other to show which groups it leads")
	synctest.Test(t, func(t *testing.T) { modelStories()["the agent is upgraded"].run(t, 39) })
}

// The rule runs at every third scrape. A label changes on the other replica an evaluation sooner, and its marker comes first.
func TestASlowRulesLabelAlwaysHasAValue(t *testing.T) {
	xfail.Always(t, "a young series of a rule takes the scrapes' interval, so the other replica's marker does not wait for the leader's sample")
	synctest.Test(t, func(t *testing.T) {
		b, steady, young, next := newBench(t), "instance:load:max", "instance:info:max,v=1", "instance:info:max,v=2"
		b.run()
		for second := int64(0); second < 270; second += 15 {
			if b.sleepUntil(second + 7); second%45 == 0 {
				names := []string{steady, young}[:1+second/225]
				b.sendValue("a", second, 1, names...)
				b.sendValue("b", second, 1, names...)
			}
			b.sendValue("a", second+3, 1, "up")
			if second > 15 {
				b.sendValue("b", second+7, 1, "up")
			}
		}
		b.sleepUntil(270)
		var both sync.WaitGroup
		both.Go(func() {
			b.sendValue("b", 270, 1, next)
			b.sendValue("b", 270, stale, young)
		})
		time.Sleep(2 * time.Second)
		b.sendValue("a", 270, 1, steady, young)
		both.Wait()
		require.False(t, b.read(nameOf(0, young))[1].Stale(), "the next value is cut once the leader has it too, and then none is left")
	})
}

func TestABusyPairKeepsUpInItsRareSeeds(t *testing.T) {
	xfail.OnRequest(t, "a rule's series that the other replica began holds its queue, so with stamps too `up` can be just over 10 s late")
	synctest.Test(t, func(t *testing.T) { busyStories["both"].run(t, 66) })
}

func TestARestartTearsNoScrapeThatALateQueueStillHas(t *testing.T) {
	xfail.OnRequest(t, "the samples that were dropped are only in memory, and a new process can mistake a scrape for one that was taken whole")
	synctest.Test(t, func(t *testing.T) { restartAmongSiblings(t, 44, ",path=fast") })
}

// The other replica's rule gives the label its new value two evaluations sooner.
func TestARulesLabelHasOneValueThoughAReplicaIsAhead(t *testing.T) {
	xfail.Always(t, "only the first sample is cut of a series that the other replica's rule gives sooner")
	synctest.Test(t, func(t *testing.T) {
		old, next := "job:info:max,v=1", "job:info:max,v=2"
		b := evaluatedUntil(t, 60, old)
		b.sendValue("a", 60, 1, old)
		b.sendValue("b", 60, stale, old)
		b.sendValue("b", 60, 1, next)
		b.sleepUntil(75)
		b.sendValue("a", 75, 1, old)
		b.sendValue("b", 75, 1, next)
		b.sleepUntil(90)
		b.sendValue("a", 90, stale, old)
		b.sendValue("a", 90, 1, next)
		b.sendValue("b", 90, 1, next)
		time.Sleep(overtakenHold)
		isLive := func(name string) bool {
			run := b.read(nameOf(0, name))
			i, _ := rawclient.Find(run, epoch+80_000)
			return !run[i-1].Stale()
		}
		require.NotEqual(t, isLive(old), isLive(next))
	})
}

// The other replica reaches fewer of the targets that the rule sums.
func TestALeaderThatReachesMoreGetsTheRulesBack(t *testing.T) {
	xfail.Always(t, "nothing shows which replica's rules have more of their input, so the one that filled in goes on leading")
	synctest.Test(t, func(t *testing.T) {
		b, rule := newBench(t), "job:up:sum"
		b.run()
		for second := int64(0); second <= 600; second += 15 {
			if b.sleepUntil(second); second < 60 || second > 90 {
				b.sendValue("a", second, 3, rule)
			}
			b.sendValue("b", second, 2, rule)
		}
		time.Sleep(overtakenHold)
		require.Contains(t, b.read(nameOf(0, rule)), rawclient.Sample{T: epoch + 600_000, F: 3})
	})
}

func TestAYoungRecordedHistogramOutwaitsALateQueue(t *testing.T) {
	xfail.Always(t, "a histogram that is new to the leader waits 10 s for it, so a later queue leaves its first evaluation with values of both")
	synctest.Test(t, func(t *testing.T) {
		steady, low, high := "job:up:sum", "route:seconds_bucket,le=1", "route:seconds_bucket,le=+Inf"
		b := evaluatedUntil(t, 60, steady)
		b.sendValue("a", 60, 5, steady, low)
		var both sync.WaitGroup
		both.Go(func() { b.sendValue("b", 60, 9, steady, low, high) })
		time.Sleep(patience + 4*time.Second)
		b.sendValue("a", 60, 5, high)
		both.Wait()
		require.Equal(t, b.read(nameOf(0, low)), b.read(nameOf(0, high)))
	})
}

func TestFiveServersStoreNoExtraScrape(t *testing.T) {
	xfail.OnRequest(t, "a gap between five replicas' first scrapes can pass for the interval, and another's scrape is then stored beside the leader's")
	synctest.Test(t, func(t *testing.T) { modelStories()["five servers"].run(t, 61) })
}

func TestATakeoverEndsNoPartOfAHistogram(t *testing.T) {
	xfail.OnRequest(t, "in one seed of 72, the parts of a histogram end at different times after a takeover")
	synctest.Test(t, func(t *testing.T) { modelStories()["another agent takes over"].run(t, 69) })
}

// The leader is dead. The other's evaluation has been answered, and waits for the leader's.
func TestAnEvaluationThatWasAnsweredOutlastsARestart(t *testing.T) {
	xfail.Always(t, "a rule's sample that waits without its request is only in memory")
	synctest.Test(t, func(t *testing.T) {
		b, errors, requests := newBench(t), "job:errors:sum", "job:requests:sum"
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { b.Run(ctx) })
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, errors, requests)
			b.sendNamed("b", second, errors, requests)
			b.sleepUntil(second + 15)
		}
		b.sendNamed("b", 60, errors)
		stop()
		running.Wait()
		b.restart()
		b.run()
		b.sendNamed("b", 60, requests)
		time.Sleep(overtakenHold)
		require.Equal(t, b.read(nameOf(0, errors)), b.read(nameOf(0, requests)))
	})
}

// Each replica leads some hosts, and each host's rule begins a histogram at every other evaluation.
func TestAPairKeepsUpWhileRecordedHistogramsBegin(t *testing.T) {
	xfail.OnRequest(t, "nothing stands for a recorded histogram that begins, so the replicas can hold each other up until the waits run out")
	forSeeds(t, func(t *testing.T, seed uint64) {
		busyStory{ruleGroups: 1, late: longestHold, churn: true}.run(t, seed)
	})
}
