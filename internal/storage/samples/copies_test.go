package samples

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

func TestCopiesStayTogetherAndKeepTheirBeatsWhenThinned(t *testing.T) {
	var batch []series.Series
	for _, pairs := range [][]string{
		{"__name__", "x"}, {"__name__", "x", "a", "1"}, {"__name__", "x", replica.Label, "/a"}, {"__name__", "x", replica.Label, "/b"},
		{"__name__", "up"}, {"__name__", "up", replica.Label, "/a"}, {"__name__", "other", replica.Label, "/a"},
	} {
		batch = append(batch, series.Series{Labels: labels.FromStrings(pairs...), Samples: []series.Sample{{T: start, F: 1}}})
	}
	dir := t.TempDir()
	s := open(t, dir)
	require.NoError(t, s.Add(append(batch, replica.Beats(batch)...)))
	require.NoError(t, s.Sync(nil))
	require.NoError(t, s.Thin(start+3*hour, []string{"x"}))
	require.NoError(t, s.Sync(nil))
	require.NoError(t, s.Close())

	snapshot, err := open(t, dir).snapshot(allTime)
	require.NoError(t, err)
	defer snapshot.Close()
	require.True(t, snapshot.MayHaveCopies(start))
	require.False(t, snapshot.MayHaveCopies(start+1))
	var groups [][]string
	require.NoError(t, snapshot.ScanCopies(t.Context(), "", allTime, func(Key) (bool, string) { return true, "" }, func(group []*Series) error {
		var names []string
		for _, series := range group {
			stored := series.Stored(new(labels.ScratchBuilder), allTime).Labels()
			names = append(names, stored.Get("__name__")+stored.Get("a")+stored.Get(replica.Label))
		}
		groups = append(groups, names)
		return nil
	}))
	require.Equal(t, [][]string{{"x", "x/a", "x/b"}, {"x1"}, {"up/a"}, {replica.BeatName + "/a", replica.BeatName + "/b"}}, groups)
}

func TestAReplicasSampleChangesTheEditionOfEveryMetricAroundIt(t *testing.T) {
	s := open(t, t.TempDir())
	before := s.Edition()
	require.NoError(t, s.Add([]series.Series{{Labels: labels.FromStrings("__name__", "x", replica.Label, "/a"), Samples: []series.Sample{{T: start}}}}))
	for at, same := range map[int64]bool{start - 60_000: false, start + 600_000: false, start - hour: true} {
		require.Equal(t, same, before.Agrees(s.Edition(), pane.Span{From: at, To: at}, pane.MetricsOf("y")), at-start)
	}
}

func TestOnlyAStoreThatHasHadADraftIsClosedToEarlierReleases(t *testing.T) {
	dir := t.TempDir()
	versionAfter := func(name labels.Labels) int {
		s, err := Open(dir, plan.DefaultSourceLabels(), nil)
		require.NoError(t, err)
		require.NoError(t, s.Add([]series.Series{{Labels: name, Samples: []series.Sample{{T: start}}}}))
		require.NoError(t, s.Sync(nil))
		require.NoError(t, s.Close())
		m, err := readManifest(dir)
		require.NoError(t, err)
		return m.Version
	}
	sent := labels.FromStrings("__name__", "x", "host", "h")
	require.Equal(t, 2, versionAfter(sent))
	require.Equal(t, 3, versionAfter(replica.Draft(sent, "rule", 0)))
	require.Equal(t, 3, versionAfter(sent))
}
