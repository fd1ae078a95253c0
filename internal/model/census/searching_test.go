package census

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestAReportThatIsStillSearchingKeepsTheSilentSourcesOfTheLast(t *testing.T) {
	const stopped = 10 * minute
	regions := map[string]string{"far": "west"}
	reportOf := func(searching bool, names ...string) Report {
		var all []Source
		for _, name := range names {
			all = append(all, Source{Name: name, Silent: StoppedOf(map[pane.Metric]int64{pane.MetricOf("up"): stopped})})
		}
		report := NewRegionalReport(nil, all, regions)
		report.Searching = searching
		return report
	}
	for name, c := range map[string]struct {
		report, last Report
		want         int
	}{
		"it has found none":         {reportOf(true), reportOf(false, "a", "b", "far"), 3},
		"it lacks the region":       {Report{Searching: true}, reportOf(false, "far"), 1},
		"it has found more":         {reportOf(true, "a", "b"), reportOf(false, "a"), 2},
		"its search has ended":      {reportOf(false, "a"), reportOf(false, "a", "b", "far"), 1},
		"there is no earlier round": {reportOf(true, "a"), Report{}, 1},
	} {
		completed := c.report.CompletedBy(c.last)
		assert.NoError(t, completed.Check(), name)
		assert.Equal(t, c.want, New(Shard{Report: completed}).Count(stopped+minute, pane.Selector{}).Silent, name)
	}
}
