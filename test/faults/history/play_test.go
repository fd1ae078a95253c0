//go:build linux

package history

import (
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// fault is something that goes wrong.
type fault struct {
	name string
	// prepare chooses the victims, before any rollout begins.
	prepare func(*world) harm
	// altered says that it needs the build whose clock can be stepped, and whose logs soon cut blocks.
	altered bool
	// needsEveryAgent says that it needs a cluster that has lost no agent for good.
	needsEveryAgent bool
}

// harm says how to make a fault and mend it, and what may stop working meanwhile. All else must go on.
type harm struct {
	begin func()
	// during runs once the fault and any rollout are under way.
	during func()
	mend   func()
	// after runs once the fault excuses nothing any more.
	after func()
	// down are the nodes that need not answer clients, and cut are those that need not take part in summaries.
	down, cut rig.Nodes
	// cutFromRaw are those of cut that cannot reach the store, and so may refuse queries.
	cutFromRaw rig.Nodes
	// graphsGoOn says that engines keep their summaries despite noRaw.
	graphsGoOn bool
	// noRaw, noWrites, noSummaries and noController name what the whole cluster is without.
	noRaw, noWrites, noSummaries, noController bool
	// keepsPlan says that the fault must make no generation.
	keepsPlan bool
}

func call(step func()) {
	if step != nil {
		step()
	}
}

func inOrder(steps ...func()) func() {
	return func() {
		for _, step := range steps {
			call(step)
		}
	}
}

// play makes one fault, and keeps it up until all that it should spare has been seen to work.
func (w *world) play(e episode) {
	h := e.prepare(w)
	well := w.Nodes.Without(slices.Concat(h.down, h.cut)...)
	if len(well.Of("engine")) == 0 {
		well = w.Nodes // Such a fault has no summaries, so its plan is installed first.
	}
	// The victims either have the new plan and are building it, or never hear of it.
	installFirst := h.noController || h.noRaw || h.noWrites || h.noSummaries || w.Random.IntN(2) == 0
	var wanted uint64
	install := func() {
		w.Install(well)
		status := w.Status(well)
		wanted = max(status.Active, status.Staged)
		if status.Staged != 0 {
			w.rollouts++
		}
	}
	if e.rollout && installFirst {
		install()
	}

	var before uint64
	installs := 0
	if h.keepsPlan {
		before = w.newestGeneration(well)
	}
	began := time.Now()
	w.faultBegan, w.down = began, h.down
	w.T.Logf("%s %s", began.Format(time.TimeOnly), e)
	var roles []string
	for _, n := range slices.Concat(h.down, h.cut) {
		roles = append(roles, n.Role)
	}
	over := w.Begin(trial.Excuse{
		Fault: e.String(), Roles: roles, Fail: h.down.URLs(), Refuse: h.cutFromRaw.URLs(), CutOff: h.cut.URLs(),
		AllEnginesRefuse: h.noRaw, GraphsGoOn: h.graphsGoOn, NoSummaries: h.noSummaries,
	})
	h.begin()
	if e.rollout && !installFirst {
		install()
		installs++
	}
	call(h.during)
	// A fault lasts at least one round and one scrape, and sometimes outlasts max_lag.
	least := time.After(time.Duration([]int{15, 15, 15, 15, 25, 25, 35, 70}[w.Random.IntN(8)]) * time.Second)
	if !h.noRaw && !h.noWrites {
		w.awaitWrites(began, notUsing(h.down...))
	}
	if !h.noRaw && !h.noSummaries {
		if h.noController || h.noWrites {
			wanted = 0
		}
		w.Must(w.AwaitSummaries(w.all("engine").Without(slices.Concat(h.down, h.cut)...), began, wanted))
	}
	<-least

	w.T.Logf("%s mending", time.Now().Format(time.TimeOnly))
	w.NoteMending()
	call(h.mend)
	w.AwaitReady(w.Nodes...)
	mended := time.Now()
	w.awaitWrites(mended.Add(-15*time.Second), everyHost)
	over()
	// The next fault waits until an agent that was down has taken a new write.
	w.awaitWrites(mended, using(h.down...))
	if h.keepsPlan {
		made := w.GenerationsBesideAuto(before, w.newestGeneration(w.Nodes))
		assert.LessOrEqual(w.T, made, installs, "%s made a generation", e)
	}
	call(h.after)
}

func (w *world) newestGeneration(among rig.Nodes) uint64 {
	status := w.Status(among)
	return max(status.Active, status.Staged)
}
