package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// tooManyGroups do not fit an engine, which must then keep only their leaders.
const tooManyGroups = 20_000_000

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func upTo(rng *rand.Rand, d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }

// fault starts one fault. It returns its description, and how to end it.
func (w *world) fault(rng *rand.Rand, backups map[*machine]disk) (what string, undo func()) {
	m := pick(rng, w.machines)
	link := func(cut bool, links [][2]string) {
		w.net.change(func() {
			for _, l := range links {
				w.net.cut[l] = cut
			}
		})
	}
	switch rng.IntN(16) {
	case 0, 1:
		w.crash(m, rng)
		return "crash " + m.id, func() { w.start(m) }
	case 2:
		w.crash(m, rng)
		m.disk = newDisk()
		return "wipe " + m.id, func() { w.start(m) }
	case 3:
		old, ok := backups[m]
		if !ok {
			old = m.disk.snapshot()
		}
		w.crash(m, rng)
		m.disk = old.snapshot()
		return "restore an old disk on " + m.id, func() { w.start(m) }
	case 4:
		w.pause(true, m)
		return "pause " + m.id, func() { w.pause(false, m) }
	case 5, 6:
		// One node, or one region, loses some of the others, in one direction or both.
		side, oneWay := map[*machine]bool{m: true}, rng.IntN(2) == 0
		for range rng.IntN(2) * 3 {
			side[pick(rng, w.machines)] = true
		}
		var links [][2]string
		for _, far := range w.machines {
			if side[far] || rng.IntN(4) == 0 || far.role == "raw" && rng.IntN(2) == 0 {
				continue
			}
			for _, near := range w.machines {
				if side[near] {
					links = append(links, [2]string{near.id, far.id})
					if !oneWay {
						links = append(links, [2]string{far.id, near.id})
					}
				}
			}
		}
		link(true, links)
		return fmt.Sprint("cut ", links), func() { link(false, links) }
	case 7:
		rough := 0.2 * rng.Float64()
		w.net.change(func() { w.net.rough = rough })
		return fmt.Sprintf("lose, repeat and delay %.0f%% of messages", 100*rough), func() { w.net.change(func() { w.net.rough = 0 }) }
	case 8:
		skew := upTo(rng, 10*time.Minute) - 5*time.Minute
		// Engines correct their clocks by vote, so only one clock at a time is wrong.
		if w.wrongClock != nil {
			return "nothing", func() {}
		}
		w.wrongClock = m
		m.setSkew(skew)
		return fmt.Sprint("step the clock of ", m.id, " by ", skew), func() { m.setSkew(0); w.wrongClock = nil }
	case 9:
		// A leader that cannot write its record is replaced, and goes on taking calls.
		var links [][2]string
		leader := pick(rng, w.all("controller"))
		for _, raw := range w.all("raw") {
			links = append(links, [2]string{leader.id, raw.id})
		}
		link(true, links)
		return "depose " + leader.id, func() { link(false, links) }
	case 15:
		m = pick(rng, w.all("agent"))
		w.crash(m, rng)
		m.disk = m.disk.snapshot() // The oracle then no longer counts on it.
		m.disk.agent.CorruptSamples()
		return "damage the samples of " + m.id, func() { w.start(m) }
	case 14:
		original, clone := pick(rng, w.all("agent")), pick(rng, w.all("agent"))
		if original == clone {
			return "nothing", func() {}
		}
		w.clone(original, clone, rng)
		return "clone " + original.id + " onto " + clone.id, func() {}
	case 10:
		if m.role != "aggregator" && m.role != "engine" {
			w.ask(func(ctx context.Context, c *controlapi.Client) {
				_, _ = controlapi.Ask(ctx, c, admin.AbortMethod, admin.AbortRequest{})
			})
			return "abort the rollout", func() {}
		}
		drain := func(action admin.Action) {
			w.ask(func(ctx context.Context, c *controlapi.Client) {
				_, _ = controlapi.Ask(ctx, c, admin.DrainMethod, admin.DrainRequest{Node: m.id, Action: action})
			})
		}
		drain(admin.Drain)
		return "drain " + m.id, func() { drain(admin.Undrain) }
	case 11, 12:
		// One node, all agents, the raw store, or both, are alive and slow.
		victims := pick(rng, [][]*machine{{m}, w.all("agent"), w.all("raw"), append(w.all("agent"), w.all("raw")...)})
		slow := slowness{most: time.Second + upTo(rng, pick(rng, []time.Duration{5 * time.Second, 40 * time.Second})), pings: rng.IntN(2) == 0}
		w.slow(victims, slow)
		return fmt.Sprintf("slow %d nodes from %s on by %+v", len(victims), victims[0].id, slow), func() { w.slow(victims, slowness{}) }
	default:
		request := admin.PlanRequest{Queries: w.someQueries(rng, 1+rng.IntN(len(shapes))), Token: fmt.Sprint(rng.Uint64())}
		w.ask(func(ctx context.Context, c *controlapi.Client) {
			_, _ = controlapi.Ask(ctx, c, admin.InstallMethod, request)
		})
		return fmt.Sprint("install ", len(request.Queries), " queries"), func() {}
	}
}

// clone starts a second agent with the id and the disk of a first, at another address.
func (w *world) clone(original, onto *machine, rng *rand.Rand) {
	w.crash(onto, rng)
	onto.disk, onto.name = original.disk.snapshot(), original.name
	w.start(onto)
}

func (w *world) slow(victims []*machine, by slowness) {
	w.net.change(func() {
		for _, m := range victims {
			w.net.slow[m.address()] = by
		}
	})
}

// ask sends an operator's request in the background. Under faults it may well fail.
func (w *world) ask(send func(context.Context, *controlapi.Client)) {
	w.clients.Go(func() {
		ctx, cancel := context.WithTimeout(w.ctx, 30*time.Second)
		defer cancel()
		send(ctx, w.controllers(w.client))
	})
}

// someQueries come in a random order, so that one summary number means different things in different generations.
func (w *world) someQueries(rng *rand.Rand, n int) (queries []plan.Query) {
	for _, i := range rng.Perm(len(shapes))[:n] {
		q := plan.Query{Name: fmt.Sprint("q", i), Expr: shapes[i].expr, History: planHistory.Milliseconds(), Groups: w.groups, GroupsPerAgent: cmp.Or(w.groupsPerAgent, w.groups)}
		if shapes[i].top && w.leaders {
			q.Groups, q.GroupsPerAgent = tooManyGroups, 100
		}
		queries = append(queries, q)
	}
	return queries
}
