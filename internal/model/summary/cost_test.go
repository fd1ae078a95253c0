package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestWireBytesAreThoseOfTheMergeBenchmark(t *testing.T) {
	s := newSummary(plan.Sum)
	b := hostBlock(t, s, oneTime, 0, 0, 60)
	require.InEpsilon(t, len(encode(t, b)), WireBytes(s, plan.Agent, Shape{Groups: 60, KeyBytes: b.Size("").KeyBytes}), 0.1)
}

func TestCensusSamplesTheSameGroupsEverywhere(t *testing.T) {
	var a, b Census
	for hash := range uint64(1000) {
		a = append(a, GroupCount{hash, 1})
		if hash%2 == 0 {
			b = append(b, GroupCount{hash, 5})
		}
	}
	merged := a.merge(nil).merge(b.merge(nil))
	require.Len(t, merged, censusGroups)
	require.InDelta(t, (1+3)/2.0, merged.Kept(3), 0)
	require.Zero(t, Census{}.Kept(3))
}
