package samples

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestAScanLeapsOverRunsAndMissesNoSeries(t *testing.T) {
	// Each series is in another mix of two segments and the head, and may lack any of its labels.
	s, rng := open(t, t.TempDir()), rand.New(rand.NewPCG(1, 2))
	all := map[string]labels.Labels{}
	for round := range int64(3) {
		require.NoError(t, s.Sync(nil))
		for range 8000 {
			builder := labels.NewBuilder(labels.FromStrings("__name__", "x", "host", "h"))
			for i, values := range []int{12, 12, 400} {
				if rng.IntN(10) > 0 {
					builder.Set([]string{"a", "lane", "shipper"}[i], fmt.Sprint(rng.IntN(values)))
				}
			}
			ls := builder.Labels()
			all[ls.String()] = ls
			require.NoError(t, s.Add([]series.Series{{Labels: ls, Samples: []series.Sample{{T: start + round*hour, F: 1}}}}))
		}
	}
	span := pane.Span{From: start, To: start + 3*hour}
	querier, err := s.Querier(span.From, span.To)
	require.NoError(t, err)
	defer querier.Close()

	for _, name := range []string{"a", "lane", "shipper"} {
		for _, value := range []string{"", "1", "11"} {
			var want, got []string
			for text, ls := range all {
				if ls.Get(name) == value {
					want = append(want, text)
				}
			}
			var builder labels.ScratchBuilder
			asked := 0
			match := func(key Key) (bool, string) {
				asked++
				return key.Labels(&builder).Get(name) == value, name
			}
			err := querier.(*Snapshot).ScanMatching(t.Context(), "x", span, match, func(series *Series) error {
				got = append(got, series.Key().Labels(&builder).String())
				return nil
			})
			require.NoError(t, err)
			slices.Sort(want)
			slices.Sort(got)
			require.Equal(t, want, got, "%s=%q", name, value)
			if name != "shipper" {
				require.Less(t, asked, len(all)/3, "%s=%q", name, value)
			}
		}
	}
}
