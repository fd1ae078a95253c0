//go:build linux

package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// A loss goes through expectLoss, lose, awaitWholeStore and endLoss, in that order.

// mendWithin is how long the raw store may lack what agents hold.
const mendWithin = 5 * time.Minute

// expectLoss comes before the backup or snapshot that the store will go back to.
func (w *world) expectLoss() {
	w.savedGeneration = w.newestGeneration(w.Nodes)
	w.ExpectLoss()
}

// lose takes the step by which the store goes back.
func (w *world) lose(step func()) {
	w.followed = w.CatalogRestored(w.savedGeneration)
	step()
	w.storeBack.Go(w.watchForTheStore)
	w.T.Cleanup(w.storeBack.Wait)
}

// watchForTheStore notes when the store is back: every log answers, and none is of the store that a restore has replaced.
func (w *world) watchForTheStore() {
	hasGap := func(log storeapi.LogStatus) bool { return len(log.Gaps) > 0 }
	isRestored := func(log storeapi.LogStatus) bool {
		return slices.ContainsFunc(log.Gaps, func(gap objectlog.Gap) bool { return gap.Cause == objectlog.Restored })
	}
	isReplaced := func(log storeapi.LogStatus) bool { return log.Log != objectlog.Catalog && !isRestored(log) }
	for deadline := time.Now().Add(2 * mendWithin); await.Sleep(w.T.Context(), time.Second); {
		ctx, cancel := context.WithTimeout(w.T.Context(), 5*time.Second)
		logs, err := w.Store.Status(ctx)
		cancel()
		partlyRestored := slices.ContainsFunc(logs, isRestored) && slices.ContainsFunc(logs, isReplaced)
		if err == nil && slices.ContainsFunc(logs, hasGap) && !partlyRestored {
			w.NoteStoreBack()
			return
		}
		if time.Now().After(deadline) {
			w.T.Errorf("the store is not back with its gaps: %v, %+v", err, logs)
			return
		}
	}
}

// awaitWholeStore waits until the raw store has every acknowledged sample.
func (w *world) awaitWholeStore(back time.Time) {
	w.T.Helper()
	w.Must(cluster.AwaitUntil(back.Add(mendWithin), "the raw store is whole", func() error {
		_, err := w.Audit(w.RawQuery)
		if err != nil {
			time.Sleep(3 * time.Second) // An audit is costly.
		}
		return err
	}))
	if w.NoteWhole(back) {
		w.T.Logf("%s the raw store is whole, %v after it was back", time.Now().Format(time.TimeOnly), time.Since(back).Round(time.Second))
	}
}

// endLoss does an admin's part once the store is whole: it brings back any plan that was lost, and clears the gaps.
// Every engine must warn until then, from the store and from summaries, and then no more.
func (w *world) endLoss() {
	w.T.Helper()
	w.AwaitReady(w.all("controller")...)
	w.Await("a plan is active", func() error {
		status := w.Status(w.Nodes)
		if status.LostGeneration != 0 && status.Active == 0 && status.Staged == 0 {
			return fmt.Errorf("generation %d was lost, and the rollback gave %w", status.LostGeneration, w.Terrace(w.Nodes, "plan", "rollback"))
		}
		if status.Active == 0 {
			return fmt.Errorf("generation %d is staged", status.Staged)
		}
		graph := fleetGraph()
		graph.Source = "summary"
		return w.allWarn(graph, true)
	})
	for _, engine := range w.Engines() {
		// With no plan every query has gone to the store, so an engine may be overloaded.
		w.Await("an engine reads the store", func() error {
			answer, err := w.Ask(engine, storeCount())
			if err == nil {
				assert.True(w.T, slices.ContainsFunc(answer.Warnings, trial.WarnsOfGap), "%s does not warn of the gap", engine)
			}
			return err
		})
	}

	gaps := w.Gaps()
	require.True(w.T, slices.ContainsFunc(gaps, func(gap objectlog.Gap) bool { return gap.Log != objectlog.Catalog }))
	w.storeBack.Wait()
	for _, gap := range gaps {
		assert.GreaterOrEqual(w.T, gap.Written, w.faultBegan.UnixMilli(), "%+v is older than the loss", gap)
	}
	ctx, cancel := context.WithTimeout(w.T.Context(), mendWithin)
	defer cancel()
	args := []string{"store", "clear-gap", "--all", "--url", w.RawQuery}
	for _, id := range slices.Concat(w.destroyed, w.killedMidWrite(gaps)) {
		args = append(args, "--give-up", id)
		w.gaveUpAt = time.Now()
	}
	_, err := rig.Command(ctx, w.Binary, args...)
	w.Must(err)
	w.Settle()
	w.Await("no engine warns or refuses", func() error {
		count, graph := storeCount(), fleetGraph()
		count.Draw, graph.Draw, graph.Source = false, false, "summary"
		return cmp.Or(w.allWarn(count, false), w.allWarn(graph, false))
	})
	w.NoteCleared(gaps)
	w.followed()
}

// storeCount is a request for drawing that reads every log.
func storeCount() load.Request {
	r := load.Instant("sum(count_over_time(up[1h]))", time.Now())
	r.Source, r.Draw = "store", true
	return r
}

// allWarn fails unless every engine answers a request, with or without the warning of a gap.
func (w *world) allWarn(r load.Request, want bool) error {
	for _, engine := range w.Engines() {
		answer, err := w.Ask(engine, r)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(answer.Warnings, trial.WarnsOfGap) != want {
			return fmt.Errorf("%s answers %s from %s with the warnings %q", engine, r.Expr, answer.Terrace.Source, answer.Warnings)
		}
	}
	return nil
}

// killedMidWrite returns the agents that the store has named as lacking a write, of those that were killed just before its loss.
// The store cannot tell a write that was under way from one that their disks have lost. Any other agent must end the doubt itself.
func (w *world) killedMidWrite(gaps []objectlog.Gap) []string {
	killed := w.killedAtLoss
	w.killedAtLoss = nil
	if len(killed) == 0 {
		return nil
	}
	var short []string
	ctx, cancel := context.WithTimeout(w.T.Context(), mendWithin)
	defer cancel()
	w.Must(w.Store.AwaitMending(ctx, gaps, slices.Concat(w.destroyed, killed), func(header.Mending) {}))
	for _, id := range storeapi.MendingOf(w.Logs(), gaps...).Short {
		if slices.Contains(killed, id) {
			short = append(short, id)
		}
	}
	return short
}
