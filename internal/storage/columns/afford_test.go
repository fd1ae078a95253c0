package columns

import (
	"errors"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAReadAsksBeforeItAllocates(t *testing.T) {
	allocated := func() uint64 {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return stats.TotalAlloc
	}
	for _, kind := range []plan.Kind{plan.Sum, plan.Quantile} {
		s, st, times := newSummary(kind, by("g", "le")), open(t, t.TempDir()), minutes(1, 60)
		require.NoError(t, put(st, s, blockOf(t, s, times, 0, 3000, constant(1))))
		r, short := plan.Read{Summary: s, Grouping: by("g"), Quantile: 0.5}, errors.New("short")
		r.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "g", "group-000000")} // so that no column is shared
		for _, room := range []int64{0, 1 << 20} {                                                       // for neither its labels nor its columns, and for its labels
			r.Afford = func(bytes int64) error {
				if bytes > room {
					return short
				}
				return nil
			}
			before := allocated()
			_, err := st.Read(r, times)
			require.ErrorIs(t, err, short)
			require.Less(t, allocated()-before, uint64(room)+400<<10)
		}
		r.Afford = nil
		table, err := st.Read(r, times)
		require.NoError(t, err, "a refusal is not remembered")
		require.Len(t, table.Series, 2999)
	}
}
