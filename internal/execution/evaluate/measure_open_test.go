package evaluate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestAHostThatIsOverAnHourLateIsMeasured(t *testing.T) {
	xfail.Always(t, "a measurement looks back an hour")
	all := append(podsEvery("", 0, 50*minute, 15_000), steady(hour, 2*hour, "x", "host", "b", "pod", "other"))
	for _, size := range measureBothWays(t, plan.Summary{Kind: plan.Sum, Input: "x"}, 2*hour, all...) {
		require.InDelta(t, 100, size.Groups(), 3)
	}
}

func TestAHostThatWasReplacedWithinTheHourIsNotCounted(t *testing.T) {
	xfail.Always(t, "a host that stopped without staleness markers passes for a late one")
	all := podsEvery("old", 0, 80*minute, 15_000)
	for _, s := range podsEvery("new", 80*minute, 2*hour, 15_000) {
		all = append(all, steady(80*minute, 2*hour, "x", "host", "b", "pod", s.Labels.Get("pod")))
	}
	for _, size := range measureBothWays(t, plan.Summary{Kind: plan.Sum, Input: "x"}, 2*hour, all...) {
		require.InDelta(t, 100, size.Groups(), 3)
	}
}
