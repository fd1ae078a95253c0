//go:build linux

package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/cluster"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

// mendWithin is how long the raw store may lack what agents hold, and summaries may lack what only the raw store holds.
const mendWithin = 5 * time.Minute

// lossFaults are those in which acknowledged data could be lost, or the raw store and the agents could disagree, with any store.
func lossFaults() []fault {
	return []fault{
		{name: "fill the leader's disk", prepare: func(w *world) harm { return controllersFull(w, w.victim("controller")) }},
		{name: "fill all controllers' disks", prepare: func(w *world) harm { return controllersFull(w, w.all("controller")...) }},
		{name: "a host writes straight to the store", prepare: func(w *world) harm { return straightToStore(w, 0, nil) }},
		{name: "a known host turns straight to the store", prepare: func(w *world) harm { return straightToStore(w, 0, w.one("agent")) }},
		{name: "load a past straight into the store", prepare: func(w *world) harm { return straightToStore(w, 30*time.Minute, nil) }},
		{name: "scrape through an outage", prepare: scrapesThroughOutage},
	}
}

// rollback takes a raw store, or a part of it, back to an earlier state.
type rollback struct {
	// mark notes the state to go back to, lose ends the processes and goes back, and restart starts them again.
	mark, lose, restart func()
}

// rawRestored takes the embedded store back to a snapshot of its disk.
func rawRestored(w *world, _ *trial.Host) rollback {
	raw := w.one("raw")
	return rollback{
		mark:    func() { w.Must(raw.Paused(raw.Disk.BackUp)) },
		lose:    func() { w.Must(errors.Join(w.Stop(syscall.SIGKILL, raw), raw.Disk.Restore())) },
		restart: func() { w.Boot(raw) },
	}
}

// ringsLosePower loses what Cortex has acknowledged and the kernel has yet to write, which is about its last half minute.
func ringsLosePower(w *world, rings ...*cortextest.Cluster) rollback {
	var cuts []func(replicas ...int)
	return rollback{
		mark: func() {
			for _, ring := range rings {
				cuts = append(cuts, ring.Synced())
			}
		},
		lose: func() {
			for _, cutPower := range cuts {
				cutPower(0, 1, 2)
			}
		},
		restart: func() {
			for _, ring := range rings {
				ring.Restart(0, 1, 2)
			}
		},
	}
}

func allRingsLosePower(w *world, _ *trial.Host) rollback { return ringsLosePower(w, w.Rings...) }

// rollbackFaults lose the newest acknowledged writes of a host, and of others. Meanwhile the host's agent, or whoever else
// could notice the outage, may be away.
func rollbackFaults(name string, of func(*world, *trial.Host) rollback) (all []fault) {
	for _, away := range []struct {
		name string
		harm func(w *world, agent *rig.Node) harm
	}{
		{"", func(*world, *rig.Node) harm { return harm{} }},
		{" under an idle agent", idle},
		{" under a paused agent", paused},
		{" under a killed agent", killed},
		{" under killed controllers", func(w *world, _ *rig.Node) harm { return killedTogether(w, w.all("controller")) }},
	} {
		all = append(all, fault{name: name + away.name, prepare: func(w *world) harm {
			host := w.liveHost()
			return rolledBackStore(w, host, of(w, host), away.harm(w, host.Agents()[0]))
		}})
	}
	return append(all, fault{name: name + " for a moment", prepare: func(w *world) harm {
		host := w.liveHost()
		return restartedAtOnce(w, host, of(w, host))
	}}, fault{name: name + " after an agent's refill", prepare: func(w *world) harm {
		host := w.liveHost()
		return lostAfterRefill(w, host, of(w, host))
	}}, fault{name: name + " after the refill of a host's second agent", prepare: func(w *world) harm {
		host := w.liveHost()
		move := twoAgents(w, host, true)
		move.begin()
		move.during()
		move.mend()
		return lostAfterRefill(w, host, of(w, host))
	}})
}

// powerCutTwice has an agent send lost samples again behind newer ones, so that Cortex takes them out of order.
// The second cut comes when they are too old to be sent for their time alone, and a torn log takes all such samples with it.
func powerCutTwice(w *world) harm {
	host := w.liveHost()
	first := rolledBackStore(w, host, allRingsLosePower(w, host), killed(w, host.Agents()[0]))
	w.faultBegan = time.Now()
	over := w.Begin(trial.Excuse{Fault: "the first cut", AllEnginesRefuse: true})
	first.begin()
	time.Sleep(10 * time.Second)
	first.mend()
	w.awaitWholeStore(time.Now())
	w.awaitWrites(time.Now(), everyHost)
	over()
	time.Sleep(150 * time.Second)
	return rolledBackStore(w, host, allRingsLosePower(w, host), harm{})
}

// idle has an agent's hosts send nothing until the raw store is whole again, so that no write can tell the agent of a loss.
func idle(w *world, agent *rig.Node) harm {
	hosts := slices.DeleteFunc(w.LiveHosts(), notUsing(agent))
	return harm{
		begin: func() {
			for _, host := range hosts {
				host.Leave()
			}
		},
		mend: func() {
			w.awaitWholeStore(time.Now().Add(-awayLonger))
			for _, host := range hosts {
				host.GoLive()
			}
		},
	}
}

// awayLonger is how long nodes stay away once the raw store is back, and could serve its hole.
const awayLonger = 20 * time.Second

// writeTail gives a store something to lose: live samples, and the backlog of a new host, whose timestamps are far older than the loss.
func (w *world) writeTail(host *trial.Host, store rollback) (backlog *trial.Host) {
	w.lossFrom = time.Now()
	store.mark()
	w.Must(host.AwaitWrite(time.Now()))
	backlog = w.NewHost(host.Agents()[0], time.Now())
	w.Settle()
	return backlog
}

// restartedAtOnce leaves the least time to notice an outage. The dashboard's few raw queries could miss a short hole,
// so each engine is also asked for the lost backlog without a pause.
func restartedAtOnce(w *world, host *trial.Host, store rollback) harm {
	r := load.Instant(fmt.Sprintf("sum(count_over_time(node_load1{host=%q}[1h]))", fleet.HostName(w.writeTail(host, store).Number)), time.Now())
	r.Source = "store"
	whole, err := w.Ask(w.Engines()[0], r)
	w.Must(err)
	return harm{noRaw: true, begin: store.lose, during: func() {
		ctx, stop := context.WithCancel(w.T.Context())
		var askers sync.WaitGroup
		defer askers.Wait()
		defer stop()
		for _, engine := range w.Engines() {
			askers.Go(func() {
				for await.Sleep(ctx, 20*time.Millisecond) {
					answer, err := w.Ask(engine, r)
					if err == nil && len(answer.Warnings) == 0 && !assert.Equal(w.T, whole.Data, answer.Data, "%s passed a hole off as whole", engine) {
						return
					}
				}
			})
		}
		store.restart()
		w.awaitWholeStore(time.Now())
	}}
}

func rolledBackStore(w *world, host *trial.Host, store rollback, away harm) harm {
	w.writeTail(host, store)
	return harm{
		down: away.down, noRaw: true, mayLose: true,
		begin: func() {
			call(away.begin)
			store.lose()
		},
		mend: func() {
			if store.restart(); away.mend != nil {
				time.Sleep(awayLonger)
				away.mend()
			}
		},
	}
}

// awaitWholeStore waits until the raw store has every acknowledged sample, and every engine reads it again without a warning.
func (w *world) awaitWholeStore(back time.Time) {
	w.T.Helper()
	w.Must(cluster.AwaitUntil(back.Add(mendWithin), "the raw store is whole", func() error {
		if _, err := w.Inspect(w.RawQuery); err != nil {
			time.Sleep(3 * time.Second) // An audit is costly.
			return err
		}
		return nil
	}))
	// The store has everything, but Terrace cannot always know that, and must then warn of this loss. An agent that was destroyed
	// looks just like one that is cut off from all but the store, and whose writes were lost with their markers. It is waited for as
	// any other is. Nobody can send direct writes again: those from about the start of the loss on, and on Cortex four hours of late ones.
	doubt, deadline := trial.Doubt{From: w.faultBegan, AgentsGone: w.agentsDestroyed}, back.Add(mendWithin)
	doubt.Unsent = !w.wroteStraight.IsZero() && (len(w.Rings) > 0 || !w.lossFrom.IsZero() && w.lossFrom.Sub(w.wroteStraight) < 70*time.Second)
	if doubt.AgentsGone > 0 {
		deadline = deadline.Add(time.Minute)
	}
	w.Must(cluster.AwaitUntil(deadline, "every engine reads the raw store", func() error {
		doubt.To = time.Now().Add(2 * time.Second)
		w.MayWarn(doubt)
		r := load.Instant("sum(count_over_time(up[1h]))", time.Now())
		r.Source = "store"
		for _, engine := range w.Engines() {
			if answer, err := w.Ask(engine, r); err != nil {
				return err
			} else if slices.ContainsFunc(answer.Warnings, func(text string) bool { return !w.Explains(text) }) {
				return fmt.Errorf("%s warns: %v", engine, answer.Warnings)
			}
		}
		return w.AskStore(w.RawQuery)
	}))
	w.T.Logf("%s the raw store is whole, %v after it was back", time.Now().Format(time.TimeOnly), time.Since(back).Round(time.Second))
}

// controllersFull fills the disks of controllers while new hosts write, and restarts them on those. They may end for lack of room,
// and are then started again, as by a supervisor. Once there is room, the catalog must be the one that they had.
func controllersFull(w *world, controllers ...*rig.Node) harm {
	before, agent := w.Status(w.Nodes).Active, w.one("agent")
	var disks []harm
	for _, n := range controllers {
		disks = append(disks, diskFull(w, n))
	}
	restart := func(nodes ...*rig.Node) {
		for _, n := range nodes {
			if err := w.Stop(syscall.SIGKILL, n); !errors.Is(err, rig.ErrEnded) {
				w.Must(err)
			}
			w.Must(w.Start(n))
		}
	}
	ended := func() rig.Nodes { return rig.Nodes(controllers).Where(func(n *rig.Node) bool { return !w.Running(n) }) }
	return harm{
		// An agent needs the controller for a new host's first write.
		down: append(rig.Nodes{agent}, controllers...), noController: len(controllers) > 1,
		begin: func() {
			for _, disk := range disks {
				disk.begin()
			}
		},
		during: func() {
			for second := range 12 {
				if second < 2 {
					w.Enlist(time.Now().Add(-time.Minute), agent).GoLive()
				} else if second == 4 {
					restart(controllers...)
				}
				time.Sleep(time.Second)
				restart(ended()...)
			}
		},
		mend: func() {
			for _, disk := range disks {
				disk.mend()
			}
			w.Await("the controllers are ready", func() (err error) {
				restart(ended()...)
				for _, n := range controllers {
					err = errors.Join(err, cluster.Ready(n.URL))
				}
				return err
			})
			status := w.Status(w.Nodes)
			require.GreaterOrEqual(w.T, status.Active, before, "the catalog was lost")
			require.True(w.T, slices.ContainsFunc(status.Generations, func(g admin.Generation) bool { return g.Number == status.Active && g.Queries > 0 }))
		},
	}
}

// straightToStore has a host write ten minutes to the raw store, which end some time ago. If that is now, it goes on live.
// Given an agent, it first sends half of them there.
func straightToStore(w *world, ago time.Duration, agent *rig.Node) harm {
	until := time.Now().Add(-ago)
	host, takenIn := w.EnlistDirect(until.Add(-10*time.Minute), func(name string) *rig.Node {
		switch len(w.Rings) {
		case 0:
			return w.one("raw")
		case 1:
			return &rig.Node{ID: "Cortex", WriteURL: w.Rings[0].Config.WriteURL}
		default:
			return &rig.Node{ID: "Cortex", WriteURL: w.Rings[ringOf(name)].Config.WriteURL}
		}
	})
	require.Zero(w.T, w.Model.Delay(host.Number), "%s would hold back its samples", fleet.HostName(host.Number))
	if store := host.Agents(); agent != nil {
		host.SendTo(agent)
		w.Must(host.Load(until.Add(-5*time.Minute), cluster.Patience))
		w.Settle()
		host.SendTo(store...)
	}
	var began time.Time
	return harm{
		begin: func() {
			began = time.Now()
			if w.Must(host.Load(until, cluster.Patience)); ago == 0 {
				host.GoLive()
			}
		},
		mend: func() {
			host.Leave()
			w.wroteStraight = time.Now()
			total := load.Instant("sum(increase(http_requests_total[1h]))", time.Now().Truncate(15*time.Second))
			w.Must(cluster.AwaitUntil(began.Add(mendWithin), "every answer has the host", func() error { return w.agree(total) }))
			w.T.Logf("%s the host is in, %v after its first write", time.Now().Format(time.TimeOnly), time.Since(began).Round(time.Second))
			w.Settle()
			takenIn()
		},
	}
}

// agree fails unless every engine gives the same one series for a request as it does from raw.
func (w *world) agree(r load.Request) error {
	fromRaw := r
	fromRaw.Source = "store"
	for _, engine := range w.Engines() {
		got, err := w.Ask(engine, r)
		want, rawErr := w.Ask(engine, fromRaw)
		if err = errors.Join(err, rawErr); err != nil {
			return err
		}
		if len(got.Data.Result) != 1 || len(want.Data.Result) != 1 {
			return fmt.Errorf("%s has %d series, and %d from raw", r.Expr, len(got.Data.Result), len(want.Data.Result))
		}
		a, b, bound := *got.Data.Result[0].Value, *want.Data.Result[0].Value, got.Terrace.Error
		if a.T != b.T || *got.Terrace.EvaluatedAt != *want.Terrace.EvaluatedAt || !(math.Abs(a.V-b.V) <= (bound.Relative+1e-9)*math.Abs(b.V)+bound.Absolute) {
			return fmt.Errorf("%s is %v from %s, and %v from raw", r.Expr, a, got.Terrace.Source, b)
		}
	}
	return nil
}
