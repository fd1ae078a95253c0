//go:build linux

package history

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/test/faults/diary"
)

// fault is something that goes wrong.
type fault struct {
	name string
	// prepare chooses the victims, before any rollout begins.
	prepare    func(*world) harm
	stepsClock bool
}

// harm says how to make a fault and mend it, and what may stop working meanwhile. All else must go on.
type harm struct {
	begin func()
	// during runs once the fault and any rollout are under way.
	during func()
	mend   func()
	// down are the nodes that need not answer clients, and cut are those that need not take part in summaries.
	down, cut []*node
	// noRaw, noWrites, noSummaries and noController name what the whole cluster is without.
	noRaw, noWrites, noSummaries, noController bool
}

func call(step func()) {
	if step != nil {
		step()
	}
}

// play makes one fault, and keeps it up until all that it should spare has been seen to work.
func (w *world) play(e episode) {
	h := e.prepare(w)
	well := without(w.nodes, slices.Concat(h.down, h.cut)...)
	// The victims either have the new plan and are building it, or never hear of it.
	installFirst := h.noController || h.noRaw || h.noWrites || h.noSummaries || w.random.IntN(2) == 0
	var wanted uint64
	install := func() {
		w.install(well)
		status := w.status(well)
		wanted = max(status.Active, status.Staged)
		if status.Staged != 0 {
			w.rollouts++
		}
	}
	if e.rollout && installFirst {
		install()
	}

	began := time.Now()
	w.t.Logf("%s %s", began.Format(time.TimeOnly), e)
	over := w.diary.Begin(diary.Excuse{Fault: e.String(), Fail: urls(h.down), Refuse: urls(h.cut), AllEnginesRefuse: h.noRaw})
	h.begin()
	if e.rollout && !installFirst {
		install()
	}
	call(h.during)
	// A fault lasts at least one round and one scrape, and sometimes outlasts max_lag.
	least := time.After(time.Duration([]int{15, 15, 15, 15, 25, 25, 35, 70}[w.random.IntN(8)]) * time.Second)
	if !h.noRaw && !h.noWrites {
		for _, host := range w.liveHosts() {
			if !host.uses(h.down...) {
				host.awaitWrite(began)
			}
		}
	}
	if !h.noRaw && !h.noSummaries {
		if h.noController || h.noWrites {
			wanted = 0
		}
		for _, engine := range without(w.all("engine"), slices.Concat(h.down, h.cut)...) {
			w.awaitSummaries(engine, began, wanted)
		}
	}
	<-least

	w.t.Logf("%s mending", time.Now().Format(time.TimeOnly))
	call(h.mend)
	for _, n := range w.nodes {
		n.awaitReady()
	}
	mended := time.Now()
	for _, host := range w.liveHosts() {
		host.awaitWrite(mended.Add(-15 * time.Second))
	}
	over()
	// An agent on an old disk needs the controller for its first write, so the next fault waits for that.
	for _, host := range w.liveHosts() {
		if host.uses(h.down...) {
			host.awaitWrite(mended)
		}
	}
}
