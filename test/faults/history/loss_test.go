//go:build linux

package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// rollbackFaults lose the newest acknowledged writes of a host, and of others. Meanwhile the host's agent, or the controllers, may be away.
func rollbackFaults(name string, of func(*world, *trial.Host) rollback) (all []fault) {
	for _, away := range []namedHarm{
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

// backupFaults need a backup that terrace restore can use again.
func backupFaults() []fault {
	return []fault{
		{name: "restore a backup twice", prepare: restoredTwice},
		{name: "restore a backup and leave its gaps", prepare: gapsLeft},
	}
}

// restoredTwice goes back to one backup again once agents have mended the store, so they must still have what they sent again.
func restoredTwice(w *world) harm {
	host := w.liveHost()
	store := backupRestored(w, host)
	first := rolledBackStore(w, host, store, killed(w, host.Agents()[0]))
	w.faultBegan = time.Now()
	over := w.Begin(trial.Excuse{Fault: "the first restore", AllEnginesRefuse: true})
	first.begin()
	time.Sleep(10 * time.Second)
	first.mend()
	w.awaitWrites(time.Now(), everyHost)
	over()
	time.Sleep(150 * time.Second)

	w.ExpectSameLoss()
	w.writeTail(host)
	return lost(w, store, harm{})
}

// gapsLeft has nobody clear the gaps until engines answer everything again. Their warnings must outlast restarts.
func gapsLeft(w *world) harm {
	host := w.liveHost()
	store := backupRestored(w, host)
	h, engine := rolledBackStore(w, host, store, harm{}), w.one("engine")
	h.down = rig.Nodes{engine}
	h.mend = func() {
		store.restart()
		back := time.Now()
		w.awaitWholeStore(back)
		w.storeBack.Wait()
		over := w.Begin(trial.Excuse{Fault: "the restarts", AllEnginesRefuse: true})
		for _, n := range append(w.all("raw"), engine) {
			w.Must(n.Kill(w.T.Context()))
		}
		w.storeBack.Go(w.watchForTheStore)
		r := storeCount()
		r.Draw = len(w.destroyed) > 0 // Nobody has given those up, so the gaps stay unmended.
		w.Must(cluster.AwaitUntil(back.Add(trial.GapHold+time.Minute), "engines answer rules again", func() error { return w.allWarn(r, true) }))
		w.endLoss()
		over()
	}
	return h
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
func (w *world) writeTail(host *trial.Host) (backlog *trial.Host) {
	w.Must(host.AwaitWrite(time.Now()))
	backlog = w.NewHost(host.Agents()[0], time.Now())
	w.Settle()
	return backlog
}

// restartedAtOnce leaves the least time to notice an outage. The dashboard's few raw queries could miss a short hole,
// so each engine is also asked for the lost backlog without a pause.
func restartedAtOnce(w *world, host *trial.Host, store rollback) harm {
	w.expectLoss()
	store.mark()
	r := load.Instant(fmt.Sprintf("sum(count_over_time(node_load1{host=%q}[1h]))", fleet.HostName(w.writeTail(host).Number)), time.Now())
	r.Source = "store"
	whole, err := w.Ask(w.Engines()[0], r)
	w.Must(err)
	return harm{noRaw: true, begin: func() { w.lose(store.lose) }, mend: w.endLoss, during: func() {
		ctx, stop := context.WithCancel(w.T.Context())
		var askers sync.WaitGroup
		defer askers.Wait()
		defer stop()
		for _, engine := range w.Engines() {
			askers.Go(func() {
				for r := r; await.Sleep(ctx, 20*time.Millisecond); r.Draw = !r.Draw {
					answer, err := w.Ask(engine, r)
					if err == nil && len(answer.Warnings) == 0 && !assert.Equal(w.T, whole.Data, answer.Data, "%s passed a hole off as whole", engine) {
						return
					}
					tooMany := func(s check.Series) bool { return s.Value.V > whole.Data.Result[0].Value.V }
					if err == nil && !assert.False(w.T, slices.ContainsFunc(answer.Data.Result, tooMany), "%s counts a sample too many", engine) {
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
	w.expectLoss()
	store.mark()
	w.writeTail(host)
	return lost(w, store, away)
}

// lost takes a store back to its mark, while some nodes are away.
func lost(w *world, store rollback, away harm) harm {
	return harm{
		down: away.down, noRaw: true,
		begin: func() {
			call(away.begin)
			for _, n := range away.down {
				w.killedAtLoss = append(w.killedAtLoss, n.ID)
			}
			w.lose(store.lose)
		},
		during: func() {
			if store.runsOn && away.mend == nil {
				w.awaitWholeStore(time.Now())
			}
		},
		mend: func() {
			store.restart()
			if away.mend != nil {
				time.Sleep(awayLonger)
				away.mend()
			}
			w.awaitWholeStore(time.Now())
			w.endLoss()
		},
	}
}

var refilled = regexp.MustCompile(`(?m)^terrace_agent_(sources_refilling 0|samples_refilled_total [1-9].*)$`)

// lostAfterRefill has an agent lose its disk and copy it from the store, which then loses the newest of those samples.
// The agent did not write them, and has the only copy.
func lostAfterRefill(w *world, host *trial.Host, store rollback) harm {
	agent := host.Agents()[0]
	h := rolledBackStore(w, host, store, harm{})
	over := w.Begin(trial.Excuse{Fault: "the loss of the agent's disk", Fail: rig.Nodes{agent}.URLs()})
	w.Must(agent.Wipe(w.T.Context()))
	w.AwaitReady(agent)
	w.awaitWrites(time.Now(), using(agent))
	// It fetches only what it is asked for, and a new generation asks for everything.
	w.Install(w.Nodes)
	w.Settle()
	w.Await(agent.ID+" is refilled", func() error {
		metrics, err := cluster.Get(agent.URL + "/metrics")
		if lines := refilled.FindAll(metrics, -1); len(lines) < 2 {
			return errors.Join(err, fmt.Errorf("it says only %q", bytes.Join(lines, nil)))
		}
		return nil
	})
	over()
	return h
}
