package simulation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// Under a window of hours that is most of a summary, and on a slow link the pull outlasts max_lag.
func TestALateSampleHasOnlyItsOwnShardsPanesPulledAgain(t *testing.T) {
	xfail.Always(t, "an engine keeps only the sum over all shards, and pulls that whole for each pane that a late sample touches")
	inRegion(t, func(s *story, _ *machine) {
		require.Zero(s.t, s.count(func(m message) bool {
			request := pulled(m)
			return strings.HasPrefix(m.from, "engine") && len(request.Floors) > 1 && request.Wants[0].Span.From < s.bursts[0]
		}, func() {
			s.writeOne(s.all("agent")[0], sample{0, s.bursts[0] - 70_000})
			s.reviewBursts(s.sent, s.bursts)
		}))
	})
}
