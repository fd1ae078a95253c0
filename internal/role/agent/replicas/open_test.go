package replicas

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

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
