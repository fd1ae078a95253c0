package unplanned

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

var (
	hosts   = flag.Int("hosts", 20, "hosts of 1,500 series, which share up to 20 agents")
	history = flag.Duration("history", 50*time.Minute, "how much data they have")
	binary  = flag.String("terrace", "", "a terrace binary to time in place of this tree's")
)

func TestMain(m *testing.M) { cluster.Main(m) }

func succeed(b *testing.B, method, url string, body []byte) []byte {
	status, answer := call(b.Context(), method, url, body)
	if status/100 != 2 {
		b.Errorf("%s: %d %s", url, status, answer)
	}
	return answer
}

func startTerrace(b *testing.B) *cluster.Cluster {
	c := cluster.Start(b, rig.Config{Binary: *binary, Agents: min(*hosts, 20)})
	c.Wait()
	return c
}

func record(b *testing.B, from, to time.Time) Batch {
	batch, err := Record(b.Context(), fleet.DefaultModel(), *hosts, from, to)
	require.NoError(b, err)
	return batch
}

func (all Batch) send(b *testing.B, urls ...string) {
	require.NoError(b, all.Send(b.Context(), urls...))
}

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

func percentile(times []time.Duration, p int) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)*p/100].Round(10 * time.Microsecond)
}
