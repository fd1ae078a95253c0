package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

var kindsOfRequest = map[string]func(buckettest.Request) bool{
	"all":      func(buckettest.Request) bool { return true },
	"writes":   buckettest.Request.Writes,
	"reads":    func(r buckettest.Request) bool { return r.Op == buckettest.Get },
	"listings": func(r buckettest.Request) bool { return r.Op == buckettest.List },
}

// slowDown delays every node's requests of one kind.
func (w *world) slowDown(kind string, delay time.Duration) {
	for _, n := range w.nodes {
		n.path.SetPlan(func(r buckettest.Request) buckettest.Fault {
			if kindsOfRequest[kind](r) {
				return buckettest.Fault{Before: delay}
			}
			return buckettest.Latency(putTakes)(r)
		})
	}
}

// onSlowBuckets runs a test under writes, for each kind of request and several steady delays.
func onSlowBuckets(t *testing.T, nodes []string, test func(t *testing.T, w *world, delay time.Duration)) {
	for kind := range kindsOfRequest {
		for _, delay := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond, 2500 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(kind, " ", delay), func(t *testing.T) {
				inWorld(t, len(nodes), nodes, func(t *testing.T, w *world) {
					finish := w.startWriters()
					w.slowDown(kind, delay)
					time.Sleep(time.Minute)
					test(t, w, delay)
					finish()
				})
			})
		}
	}
}

func TestOnASlowBucketOnlyADeadOwnerLosesItsLog(t *testing.T) {
	longtest.Skip(t)
	onSlowBuckets(t, threeNodes, func(t *testing.T, w *world, delay time.Duration) {
		time.Sleep(20 * delay)
		for log := range 3 {
			assert.Zero(t, w.status(log).Takeovers)
		}
		before := w.status(0)
		w.nodes[before.Owner.ID].kill()
		assert.Less(t, w.outage(), 15*time.Second+30*delay)
		assert.Equal(t, before.Epoch+1, w.status(0).Epoch)

		// The catalog's log moves only once someone asks for it.
		assert.Eventually(t, func() bool {
			_, err := w.admin().Status(t.Context())
			return err == nil
		}, 15*time.Second+30*delay, time.Second)
	})
}

func TestOnASlowBucketAStoppingNodeHandsItsLogOver(t *testing.T) {
	onSlowBuckets(t, twoNodes, func(t *testing.T, w *world, _ time.Duration) {
		owner := w.status(0).Owner
		w.nodes[owner.ID].Leave()
		w.nodes[owner.ID].kill()
		assert.NotEqual(t, owner, w.status(0).Owner)
		assert.Zero(t, w.status(0).Takeovers)
	})
}

func TestOnASlowBucketANewNodeGetsItsShare(t *testing.T) {
	for _, delay := range []time.Duration{1100 * time.Millisecond, 5 * time.Second} {
		inWorld(t, 2, oneNode, func(t *testing.T, w *world) {
			finish := w.startWriters()
			w.slowDown("all", delay)
			time.Sleep(time.Minute)
			w.start("b")
			w.slowDown("all", delay)
			time.Sleep(time.Minute + 60*delay)
			assert.Equal(t, map[string]int{"a": 1, "b": 1}, w.shares())
			finish()
		})
	}
}

func TestSlowListingsDelayOnlyTheFirstWritesAfterAPause(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 5 * time.Second, 20 * time.Second} {
		inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
			a := w.agent("agent")
			timeWrite := func() time.Duration {
				began := time.Now()
				a.write(point("h", now(), 1))
				return time.Since(began)
			}
			timeWrite()
			w.slowDown("listings", delay)
			time.AfterFunc(6*time.Second, w.pause("a"))
			timeWrite()
			timeWrite()
			for range 10 {
				assert.Less(t, timeWrite(), time.Second)
			}
		})
	}
}
