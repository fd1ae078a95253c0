package census

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestASourceThatIsBehindIsNotAlsoSilent(t *testing.T) {
	xfail.Always(t, "a census does not know which silent sources are the ones that it lists as overdue")
	const now = 60 * minute
	late := pane.Progress{Lags: []pane.Lag{{Metrics: pane.MetricsOf("late"), Spans: pane.Spans{{From: now - minute, To: now + 4*minute}}}}}
	source := Source{Live: true, Silent: map[pane.Metric]int64{pane.MetricsOf("stopped")[0]: now - 10*minute}}
	census := New(Shard{Report: Report{Overdue: NewOverdue([]pane.Progress{late}), Silent: NewSilent([]Source{source})}})
	count := census.Count(now, pane.Selector{labels.MustNewMatcher(labels.MatchEqual, "job", "j")})
	require.Equal(t, Count{Behind: 1}, count)
}
