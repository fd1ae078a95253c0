package summary

import (
	"strconv"
	"testing"

	"github.com/axiomhq/hyperloglog"
	"github.com/stretchr/testify/require"
)

// Distinct comes from agents, and is decoded by aggregators and the controller.
func FuzzSize(f *testing.F) {
	for _, keys := range []int{0, 3, 300, 30_000} {
		distinct := hyperloglog.New()
		for i := range keys {
			distinct.Insert([]byte(strconv.Itoa(i)))
		}
		f.Add(encodeDistinct(distinct))
	}
	f.Fuzz(func(t *testing.T, distinct []byte) {
		size := Size{AgentGroups: 1, Distinct: distinct}
		require.Positive(t, size.Groups())
		require.Positive(t, size.Merge(size).Groups())
	})
}
