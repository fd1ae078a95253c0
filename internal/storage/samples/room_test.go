package samples

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestNewSeriesFindRoomOnceOthersHaveFallenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 100 * (tailBytes + familyBytes)
		s, err := Open(t.TempDir(), plan.DefaultSourceLabels(), nil)
		require.NoError(t, err)
		defer s.Close()
		batch := func(from, to int) (all []series.Series) {
			for i := from; i < to; i++ {
				all = append(all, series.Series{Labels: labels.FromStrings("__name__", fmt.Sprint("m", i)), Samples: []series.Sample{{T: time.Now().UnixMilli(), F: 1}}})
			}
			return all
		}
		first := batch(0, 100)
		require.Equal(t, []int{100}, s.Crowded(batch(0, 101), room))
		require.NoError(t, s.Add(first))
		require.Equal(t, []int{2, 3}, s.Crowded(batch(98, 102), room), "known series go on")

		time.Sleep(time.Hour)
		require.Empty(t, s.Crowded(batch(100, 200), room))
	})
}
