//go:build linux

package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

func (w *world) installAs(among rig.Nodes, owner string, exprs ...string) {
	text := "queries:\n"
	for i, expr := range exprs {
		text += fmt.Sprintf("  - name: q%d\n    expr: %q\n", i, expr)
	}
	file := cluster.File(w.T, "queries.yaml", text)
	w.Await("the edit is admitted", func() error { return w.Terrace(among, "plan", "install", "--owner", owner, file) })
}

// teamsEdit has teams add queries while a node of some role is dead, until a fold has taken some over. All are asked for throughout.
// Once an engine has served one from summaries, it must never again lack a plan for it.
func teamsEdit(w *world, role string) harm {
	var ballast []string // With the dashboard, it is too much for an edit to build again.
	for i := range 60 {
		ballast = append(ballast, fmt.Sprintf("sum(absent_%d)", i))
	}
	w.installAs(w.Nodes, "ballast", ballast...)
	w.Install(w.Nodes)
	w.Settle()
	owners, before := []string{"red", "blue"}, w.Status(w.Nodes).Active
	h := killed(w, w.victim(role))
	well := w.Nodes.Without(h.down...)
	h.during = func() {
		exprs, served, small := map[string][]string{}, map[[2]string]bool{}, false
		for edit, since := 0, 0; since < 3; edit++ {
			owner := owners[edit%len(owners)]
			exprs[owner] = append(exprs[owner], fmt.Sprintf("sum by (service) (rate(http_requests_total[%ds]))", 121+edit*15))
			w.installAs(well, owner, exprs[owner]...)
			for range 3 {
				time.Sleep(time.Second)
				w.askEdits(well, slices.Concat(exprs[owners[0]], exprs[owners[1]]), served)
			}
			status := w.Status(well)
			small = small || slices.ContainsFunc(status.Generations, func(g admin.Generation) bool { return g.Track == plan.Small && g.State == plan.Active })
			if status.Active > before {
				since++
			}
		}
		assert.True(w.T, small, "no small plan became active")
	}
	h.mend = inOrder(h.mend, func() {
		for _, owner := range append(owners, "ballast") {
			w.installAs(w.Nodes, owner)
		}
		w.Settle()
	})
	return h
}

// killedAfterAnEdit is teamsEdit with one more team, whose edit is admitted just before the kill. That edit must come to be served.
func killedAfterAnEdit(w *world, role string) harm {
	const owner, expr = "green", "max by (service) (delta(queue_depth[7m]))"
	h := teamsEdit(w, role)
	h.begin = inOrder(func() { w.installAs(w.Nodes, owner, expr) }, h.begin)
	h.during = inOrder(func() {
		for _, engine := range w.all("engine").Without(h.down...) {
			w.Await(engine.ID+" serves the edit", func() error {
				r := load.Range(expr, time.Now(), 20*time.Minute, time.Minute)
				r.Panel = "edit"
				w.Send(engine, r)
				r.Source = "summary"
				_, err := w.Ask(engine.URL, r)
				return err
			})
		}
	}, h.during)
	h.mend = inOrder(h.mend, func() {
		kept := slices.ContainsFunc(w.Status(w.Nodes).Owners, func(o admin.Owner) bool { return o.Name == owner && o.Queries == 1 })
		assert.True(w.T, kept, "an edit that was admitted is lost")
		w.installAs(w.Nodes, owner)
	})
	return h
}

// askEdits notes in served the engines and expressions that have come from summaries.
func (w *world) askEdits(among rig.Nodes, exprs []string, served map[[2]string]bool) {
	for _, expr := range exprs {
		engine := w.pick(among.Of("engine"))
		r := load.Range(expr, time.Now(), 20*time.Minute, time.Minute)
		r.Panel = "edit"
		w.Send(engine, r)
		r.Source = "summary"
		_, err := w.Ask(engine.URL, r)
		key := [2]string{engine.ID, expr}
		if served[key] && err != nil && strings.Contains(err.Error(), "the plan has no summary") {
			w.T.Errorf("%s has lost the plan for %s: %v", engine.ID, expr, err)
		}
		served[key] = served[key] || err == nil
	}
}
