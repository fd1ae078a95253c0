package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

// One replica misses a write, and another at once loses its disk. A read that asks those two must not pass for whole.
func TestAReplicaLosesItsDiskJustAfterAnotherMissedAWrite(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"listed", "balanced"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ring := cortextest.Start(t)
			store := ring.Direct
			if name == "balanced" {
				store = ring.Config
			}
			c := cluster.Start(t, rig.Config{Agents: 2, Args: []string{"--raw-url", store.URL, "--raw-write-url", store.WriteURL}})
			at := time.Now().Add(-time.Minute)
			want := writeHosts(c, "on three", at)
			time.Sleep(32 * time.Second) // Agents that have just started look for losses so often that they would mend this one unseen.
			ring.Without(2, func() { want += writeHosts(c, "on two", at) })
			ring.LoseDisk(1)
			ring.Restart(1)
			if name == "balanced" { // The leader hears of it by gossip, a moment after the replica has joined.
				time.Sleep(5 * time.Second)
			}
			for range 100 {
				_ = wholeOrRefused(t, c, "raw", at, want)
			}
			require.NoError(t, cluster.Await("reads go on", func() error { return wholeOrRefused(t, c, "raw", at, want) }))
		})
	}
}
