package replicas

import (
	"testing"
	"testing/synctest"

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

func TestASuccessorKnowsWhoseTheLastSamplesAre(t *testing.T) {
	xfail.Always(t, "an agent that takes a group over may store a few scrapes of both replicas")
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.send("a", 0, 15, 30, 45)
		b.send("b", 7, 22)
		b.held, b.saved = nil, nil
		b.restart()
		b.send("b", 37, 52, 67)
		b.requireStored(0, 15, 30, 45, 67)
	})
}
