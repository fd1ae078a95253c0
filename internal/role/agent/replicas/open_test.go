package replicas

import (
	"testing"
	"testing/synctest"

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

func TestALeaderThatDiesLeavesNoHalfOfAScrape(t *testing.T) {
	xfail.Always(t, "the half of a scrape that a leader sent before it died stays in the store")
	synctest.Test(t, func(t *testing.T) {
		b, low, high := newBench(t), "seconds_bucket,le=1", "seconds_bucket,le=+Inf"
		b.run()
		send := func(replica string, second int64, names ...string) {
			for _, name := range names {
				series := labels.NewBuilder(nameOf(0, name)).Set("__replica__", replica).Labels()
				_, err := b.Write(t.Context(), []rawclient.Series{{Labels: series, Samples: at(second)}})
				require.NoError(t, err)
			}
		}
		for second := int64(0); second < 60; second += 15 {
			send("a", second, low, high)
		}
		send("b", 52, low, high)
		send("a", 60, low)
		send("b", 67, low, high)
		send("b", 82, low, high)
		synctest.Wait()
		require.Equal(t, rawclient.Times(b.read(nameOf(0, low))), rawclient.Times(b.read(nameOf(0, high))))
	})
}
