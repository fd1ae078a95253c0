package controller

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestALeaderThatHasHeardFromNoEngineWaitsForTheirTimeBeforeItDatesRules(t *testing.T) {
	const behind = 45 * time.Second
	serving(t, func(c *cluster) {
		c.stop("e0", "e1")
		for _, each := range c.controllers { // As after a takeover.
			each.reports.mu.Lock()
			delete(each.reports.last, "e0")
			delete(each.reports.last, "e1")
			each.reports.mu.Unlock()
		}
		began, started := time.Now(), make(chan struct{})
		time.AfterFunc(3*time.Second, func() {
			defer close(started)
			c.follow(plan.Node{ID: "e0", URL: urlOf("e0"), Tier: plan.Engine, Budget: 1 << 30}, http.NewServeMux(), func(state catalog.State, r *controlapi.NodeReport) {
				c.generationReports(state, r)
				r.Clock = time.Now().Add(behind).UnixMilli()
			})
		})
		c.admitted(withRules(summing("a", "b"), `{record: "a:sum", expr: sum(a)}`))
		<-started
		state := c.state()
		versions := state.Wanted(state.Catalog().Owner(plan.DefaultOwner).Install.ID).RuleVersions
		require.GreaterOrEqual(c, versions[0].Since, began.Add(behind).UnixMilli())
	})
}
