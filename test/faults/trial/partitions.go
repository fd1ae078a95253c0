package trial

import (
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

var queryName = regexp.MustCompile(`(?m)^  - name: .*\n`)

// partitioned returns a query file whose first panels declare so many groups that their summaries are split: the
// error ratio's bundle by agents, and the p99 by aggregators. The short history lets those groups fit a small disk.
func partitioned(file string) string {
	return queryName.ReplaceAllStringFunc(file, func(line string) string {
		line += "    history: 70m\n"
		switch {
		case strings.Contains(line, "service_error_ratio\n"):
			return line + "    groups: 200000\n    groups_per_agent: 200000\n"
		case strings.Contains(line, "service_p99\n"):
			return line + "    groups: 500000\n    groups_per_agent: 100\n"
		}
		return line
	})
}

// requirePartitions checks that each tier splits some summary, whose partitions no two engines hold alone.
func (w *World) requirePartitions() {
	report := w.activePlan()
	for _, byAgents := range []bool{true, false} {
		require.True(w.T, slices.ContainsFunc(report.Summaries, func(s plan.Summary) bool {
			return len(s.Held()) > 1 && s.SplitByAgents() == byAgents && len(s.Engines) > 2
		}), report.text)
	}
}
