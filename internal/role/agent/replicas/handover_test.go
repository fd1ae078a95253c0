package replicas

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// takeOver replaces the agent with another, as the controller allows once the first has been gone for long enough.
func (b *bench) takeOver() {
	b.outside.Lock()
	for g, note := range b.notes {
		if note.LastHeard = time.Now().UnixMilli(); !b.cutOff.IsZero() {
			note.LastHeard = b.cutOff.UnixMilli()
		}
		b.notes[g] = note
	}
	b.held, b.saved, b.cutOff = nil, nil, time.Time{}
	b.outside.Unlock()
	b.restart()
}

// upgrade replaces an agent that kept no terms.
func (b *bench) upgrade() {
	b.outside.Lock()
	b.saved = nil
	clear(b.notes)
	b.outside.Unlock()
	b.restart()
}

// sendOnTime sends each sample at its own time.
func (b *bench) sendOnTime(replica string, seconds ...int64) {
	for _, second := range seconds {
		b.sleepUntil(second)
		b.send(replica, second)
	}
}

func TestASuccessorKnowsWhoseTheLastSamplesAre(t *testing.T) {
	for name, story := range map[string]func(*testing.T, *bench){
		"the other replica is the first to reach it": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15, 30, 45)
			b.send("b", 7, 22)
			b.takeOver()
			b.send("b", 37, 52, 67)
			b.requireStored(0, 15, 30, 45, 67)
		},
		"no agent has seen the replica that sends a backlog": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15, 30, 45)
			b.takeOver()
			b.send("b", 7, 22, 37, 52, 67)
			b.requireStored(0, 15, 30, 45, 67)
		},
		"the lead had passed just before": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15)
			b.sendOnTime("b", 37)
			b.takeOver()
			b.send("b", 40) // It was held up, and the sample at 37 is its own.
			b.send("a", 30, 45)
			b.requireStored(0, 15, 37, 40)
		},
		"the lead had passed while the controller was out of reach": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15)
			b.cutOffAt(time.Now())
			b.sendOnTime("b", 37, 52, 67)
			b.takeOver()
			b.send("b", 70)
			b.send("a", 30, 45, 60) // Nothing says that it had lost the lead, so it fills the one gap that there is.
			b.requireStored(0, 15, 30, 37, 52, 67, 70)
		},
		"the controller comes back in time to hear of that": func(_ *testing.T, b *bench) {
			b.run()
			b.sendOnTime("a", 0, 15)
			b.cutOffAt(time.Now())
			b.sendOnTime("b", 37, 52, 67)
			b.cutOffAt(time.Time{})
			time.Sleep(2 * renewEvery)
			b.takeOver()
			b.send("a", 75, 90)
			b.requireStored(0, 15, 37, 52, 67, 90)
		},
		"a sender without a partner loses nothing": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15, 30, 45)
			b.takeOver()
			b.send("a", 7, 22, 48)
			b.requireStored(0, 7, 15, 22, 30, 45, 48)
		},
		"the agent's disk is emptied": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15, 30, 45)
			b.saved = nil
			b.restart()
			b.Resume()
			require.NoError(b.tb, b.lease.renew(b.tb.Context()))
			b.send("b", 7, 22, 37, 52)
			b.requireStored(0, 15, 30, 45)
		},
		"after an upgrade the replica whose samples go on from the stored ones leads": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15, 30, 45)
			b.upgrade()
			var both sync.WaitGroup
			both.Go(func() { b.sendOnTime("b", 52, 67) })
			b.sendOnTime("a", 60)
			both.Wait()
			b.requireStored(0, 15, 30, 45, 60)
		},
		"after an upgrade a backlog waits for the other replica": func(_ *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15, 30, 45)
			b.upgrade()
			var both sync.WaitGroup
			both.Go(func() { b.send("b", 7, 22, 37) })
			time.Sleep(5 * time.Second)
			b.send("a", 60)
			both.Wait()
			b.requireStored(0, 15, 30, 45, 60)
		},
		"and is stored if there is none": func(t *testing.T, b *bench) {
			b.sendOnTime("a", 0, 15, 30, 45)
			b.upgrade()
			began := time.Now()
			b.send("a", 7, 22, 37)
			b.requireStored(0, 7, 15, 22, 30, 37, 45)
			require.LessOrEqual(t, time.Since(began), longestHold+time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { story(t, newBench(t)) }) })
	}
}

// The old agent has half of a scrape in doubt, and stores it when it returns. Its sender is slow to reach the successor.
func TestABatchInDoubtIsCompletedAfterATakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		for second := int64(0); second < 60; second += 15 {
			b.sleepUntil(second)
			b.sendNamed("a", second, low, high)
		}
		b.sendNamed("b", 52, low, high)
		b.takeOver()
		b.sendNamed("b", 67, low, high)
		b.sendNamed("b", 82, low, high)
		b.sendNamed("a", 60, low)
		b.sendNamed("a", 60, high)
		b.sendNamed("a", 75, low, high)
		b.late = []rawclient.Series{{Labels: nameOf(0, low), Samples: at(60)}}
		b.sendNamed("b", 97, low, high)
		want := rawclient.Times(at(0, 15, 30, 45, 60, 67, 82, 97))
		require.Equal(t, want, rawclient.Times(b.read(nameOf(0, low))))
		require.Equal(t, want, rawclient.Times(b.read(nameOf(0, high))))
	})
}

func TestATakeoverStoresNoScrapeOfBothReplicas(t *testing.T) {
	forSeeds(t, func(t *testing.T, seed uint64) {
		s := newSite(t, seed, steadyState)
		time.Sleep(5*time.Minute + s.some(1))
		s.killAgent()
		time.Sleep(2 * time.Minute)
		s.takeOver()
		s.startAgent()
		time.Sleep(3 * time.Minute)
		end := s.stop()
		for target := range targets {
			s.requireWhole(target, end, "old", "twin")
			times := rawclient.Times(s.read(nameOf(target, "old_bucket,le=0")))
			for i := 1; i < len(times); i++ {
				if times[i-1] > epoch+(4*time.Minute).Milliseconds() && times[i] <= end {
					require.GreaterOrEqual(t, times[i]-times[i-1], s.interval.Milliseconds()*9/10, "two scrapes at %d", times[i])
				}
			}
		}
	})
}

// Both replicas send a successor their backlogs. One has just waited in vain for another group's leader.
func TestABacklogWaitsForALeaderThatIsSendingItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.sleepUntil(300)
		b.send("a", 0, 15, 30, 45)
		for second := int64(0); second < 60; second += 15 {
			b.sendNamed("a", second, low)
		}
		b.sendNamed("b", 67, low)
		b.send("a", 60)
		var both sync.WaitGroup
		both.Go(func() { b.send("b", 67, 82, 97) })
		time.Sleep(time.Second)
		b.send("a", 75, 90, 105)
		both.Wait()
		b.requireStored(0, 15, 30, 45, 60, 75, 90, 105)
	})
}
