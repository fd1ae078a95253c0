package samples

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestAnEarlierSampleDoesNotReviveASeriesThatHasEnded(t *testing.T) {
	const end = 1_700_000_000_000
	tails := NewTails(plan.SourceLabels{"host"})
	observe := func(pod string, at int64, v float64) {
		tails.Observe(series.Series{Labels: labels.FromStrings("__name__", "x", "host", "h", "pod", pod), Samples: []series.Sample{{T: at, F: v}}})
	}
	observe("ended", end, math.Float64frombits(value.StaleNaN))
	for now := int64(end); now < end+Silence; now += 15_000 {
		observe("live", now, 1)
		tails.forget()
		observe("ended", end-15_000, 1)
		require.Empty(t, pane.Through(tails.Progress(tails.Sources()), now))
	}
	observe("live", end+sourceTime+1, 1)
	tails.forget()
	require.EqualValues(t, 1, tails.len())
}

func TestASeriesStaysEndedAcrossARestart(t *testing.T) {
	const end = 1_700_000_000_000
	dir := t.TempDir()
	s := open(t, dir)
	require.NoError(t, s.Add([]series.Series{one(0, end, math.Float64frombits(value.StaleNaN))}))
	require.NoError(t, s.Sync(nil))
	require.NoError(t, s.Close())

	s = open(t, dir)
	require.NoError(t, s.Add([]series.Series{one(0, end-15_000, 1)}))
	require.Empty(t, s.Progress([]plan.Source{"host=a"}))
}

func TestOnlySoManyEndedSeriesAreRemembered(t *testing.T) {
	tails := NewTails(plan.SourceLabels{"host"})
	for pod := range 2 * maxEnded {
		tails.Observe(one(pod, 1_700_000_000_000, math.Float64frombits(value.StaleNaN)))
	}
	tails.forget()
	require.EqualValues(t, maxEnded, tails.len())
}
