package samples

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestThinKeepsSomeMetricsOfOldPartitions(t *testing.T) {
	dir, want := t.TempDir(), contents{}
	s := open(t, dir)
	add := func(metric string, hours int64, kept bool) {
		batch := []series.Series{{Labels: labels.FromStrings("__name__", metric, "host", "a"), Samples: []series.Sample{{T: start + hours*hour, F: 1}}}}
		require.NoError(t, s.Add(batch))
		require.NoError(t, s.Sync(nil))
		if kept {
			want.add(batch)
		}
	}
	check := func() {
		require.NoError(t, s.Thin(start+3*hour+1, []string{"read"}))
		require.NoError(t, s.Sync(nil))
		q, err := s.Querier(0, series.EndOfTime)
		require.NoError(t, err)
		defer q.Close()
		got, err := readQuerier(q)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	add("read", 0, true)
	add("other", 0, false)
	add("other", 1, false)
	add("read", 2, true)
	add("other", 3, true)
	check()
	add("other", 2, false)
	check()
	require.NoError(t, s.Close())
	s = open(t, dir)
	check()
}
