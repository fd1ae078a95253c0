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

func TestASearchIsInDoubtIfSourcesMayHaveFallenSilentSinceTheLastReport(t *testing.T) {
	behind := NewReport([]pane.Progress{{Source: "a", Lags: []pane.Lag{{Spans: pane.Spans{{From: 1, To: BehindFor}}}}}}, nil)
	for name, c := range map[string]struct {
		last        Report
		mayBeTooLow bool
	}{
		"a quick failover":         {behind.After(30_000), false},
		"some were behind":         {behind.After(2 * minute), true},
		"all were punctual":        {Report{}.After(2 * minute), false},
		"but that was long ago":    {Report{}.After(6 * minute), true},
		"the engine has no report": {Unknown.After(0), true},
	} {
		assert.Equal(t, c.mayBeTooLow, New(Shard{Report: Report{Searching: true}.CompletedBy(c.last)}).Doubt().MayBeTooLow(), name)
	}
}
