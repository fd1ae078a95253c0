// Package querytest lets a test choose the routes of queries to raw samples.
package querytest

import (
	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/execution/query/raw"
)

// AgentsFirst is a raw.Router.Routes that sends to all agents what a small fleet would leave to the raw nodes.
// It lets a test reach that route without the hundreds of agents and the slow query that it otherwise takes.
func AgentsFirst(q raw.Query) []raw.Route {
	usual := raw.Routes(q)
	if usual[0] == raw.InEngine || usual[0] == raw.FewAgents || fragment.Narrow(q.Expr) {
		return usual
	}
	return []raw.Route{raw.AllAgents, raw.RawNodes, raw.InEngine}
}
