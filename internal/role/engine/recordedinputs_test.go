package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

func TestASelectorOfRecordedSeriesLeadsToJustTheInputsBehindThem(t *testing.T) {
	text := `groups:
- name: g
  rules:
  - {record: "r:all", expr: sum(req), labels: {team: t}}
  - {record: "r:chain", expr: 'sum({__name__=~"r:al.*"})', labels: {team: u}}
  - {record: "r:host", expr: "rate(req[1m])", labels: {team: u}}
`
	for i := range 2 * mostInputs {
		text += fmt.Sprintf("  - {record: 'slo:x', expr: sum(m%d), labels: {team: u, slo: '%[1]d'}}\n", i)
	}
	var recorded recordedInputs
	recorded.set("owner", rulegroup.Outputs(plan.RuleGroup{Text: text}))
	for expr, want := range map[string]string{
		`req`:              `[]`,
		`{team="t"}`:       `[[__name__="req"]]`,
		`r:chain`:          `[[__name__="req"] [__name__=~"r:al.*"]]`,
		`r:host{host="a"}`: `[[__name__="req" host="a"]]`,
		`slo:x{slo="7"}`:   `[[__name__="m7"]]`,
		`slo:x`:            `[[]]`,
	} {
		selector, err := dialect.Parser().ParseMetricSelector(expr)
		require.NoError(t, err)
		require.Equal(t, want, fmt.Sprint(recorded.of([]pane.Selector{selector})), expr)
	}
	recorded.set("owner", nil)
	require.False(t, recorded.mayRead([]pane.Selector{{}}))
}
