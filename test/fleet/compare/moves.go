//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// longestMove is when a move is recorded as one that never ends.
const longestMove = 15 * time.Minute

// moves times four changes of the engines, each under the dashboard's load. Two are drained, one after the other. One of
// the two that then hold everything loses its disk. Last, a drained one joins again.
func (b *bench) moves(ctx context.Context, s *system, round int, mix load.Mix) error {
	command := func(args ...string) error {
		_, err := rig.Command(ctx, s.cluster.Config.Binary, append(args, "--url", s.query, "--certs", filepath.Join(b.dir, s.name+"-certs", "admin"))...)
		return err
	}
	id := func(engine int) string { return s.engines[engine].IDs("engine")[0] }
	for _, move := range []struct {
		name   string
		engine int
		// action is a command of terrace node. With none, the engine's disk is wiped.
		action string
	}{{"drain_of_4", 3, "drain"}, {"drain_of_3", 2, "drain"}, {"empty_disk", 1, ""}, {"join_of_3", 2, "undrain"}} {
		during := func(ctx context.Context) error {
			began := time.Now()
			var err error
			if move.action == "" {
				err = s.engines[move.engine].Wipe(ctx, id(move.engine))
				s.serving[move.engine] = pidsOf(s.engines[move.engine], "engine")[0]
			} else {
				err = command("node", move.action, id(move.engine))
			}
			before, failure := s.spent()
			before.at, err = began, errors.Join(err, failure)
			for err == nil && !s.moved(ctx, id(move.engine), move.action != "drain", s.engines[move.engine].Query[0]) {
				if time.Since(before.at) > longestMove || !await.Sleep(ctx, 250*time.Millisecond) {
					return errors.Join(ctx.Err(), b.printSpent(s, move.name+"_never", before))
				}
			}
			return errors.Join(err, b.printSpent(s, move.name+"_took", before))
		}
		if err := b.time(ctx, s, round, phase{name: move.name, rate: calmRate, duration: time.Hour, draw: mix.Draw, during: during}); err != nil {
			return err
		}
		// An engine keeps a copy for a little while after it has moved.
		await.Sleep(ctx, 30*time.Second)
	}
	return errors.Join(command("node", "undrain", id(3)), s.wait(ctx))
}

// moved reports whether all summaries are ready on all their holders, and an engine is among those or is not.
func (s *system) moved(ctx context.Context, id string, holds bool, url string) bool {
	var status admin.Status
	text, err := rig.Command(ctx, s.cluster.Config.Binary, "status", "--json", "--url", s.query)
	if _, unready := get(ctx, url+"/-/ready"); errors.Join(err, unready) != nil || json.Unmarshal(text, &status) != nil {
		return false
	}
	return status.Staged == 0 &&
		slices.ContainsFunc(status.Generations, func(g admin.Generation) bool { return g.Number == status.Active && g.ReadySummaries == g.Summaries }) &&
		slices.ContainsFunc(status.Nodes, func(n admin.Node) bool { return n.ID == id && n.Summaries > 0 == holds })
}
