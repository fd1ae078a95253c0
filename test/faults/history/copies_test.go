//go:build linux

package history

import (
	"errors"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// copyFaults have a backlog make panes stale that lie on the disks of engines and aggregators, or that engines are copying.
func copyFaults() []fault {
	keep := func(rig.Disk) error { return nil }
	return []fault{
		{name: "restart all engines after a backlog", prepare: func(w *world) harm { return missedBacklog(w, keep, keep) }},
		{name: "wipe all engines after a backlog", prepare: func(w *world) harm { return missedBacklog(w, rig.Disk.Wipe, keep) }},
		{name: "corrupt all engines and aggregators after a backlog", prepare: func(w *world) harm {
			corrupt := func(d rig.Disk) error { return d.Corrupt(w.Random) }
			return missedBacklog(w, corrupt, corrupt)
		}},
		{name: "empty an engine under a backlog", prepare: func(w *world) harm { return underBacklog(w, wiped(w, w.victim("engine"))) }},
		{name: "replace an engine under a backlog", prepare: func(w *world) harm { return underBacklog(w, succeeded(w, "engine")) }},
		{name: "fill an engine's disk under a backlog", prepare: func(w *world) harm { return underBacklog(w, diskFull(w, w.one("engine"))) }},
		{name: "fill an aggregator's disk under a backlog", prepare: func(w *world) harm { return underBacklog(w, diskFull(w, w.one("aggregator"))) }},
	}
}

// missedBacklog stops every engine and aggregator, has a known host send 30 minutes, and starts them on changed disks.
// So no running copy can stand in for what they read back.
func missedBacklog(w *world, ofEngine, ofAggregator func(rig.Disk) error) harm {
	host := w.NewHost(w.one("agent"), time.Now().Add(-30*time.Minute))
	w.Settle()
	engines, aggregators := w.all("engine"), w.all("aggregator")
	return harm{down: engines, noSummaries: true, begin: func() {
		// They stop cleanly, so that their disks have all that they ever save.
		w.Must(errors.Join(w.Stop(syscall.SIGTERM, engines...), w.Stop(syscall.SIGTERM, aggregators...)))
		w.Must(host.Load(time.Now(), cluster.Patience))
		host.GoLive()
		for _, n := range engines {
			w.Must(ofEngine(n.Disk))
		}
		for _, n := range aggregators {
			w.Must(ofAggregator(n.Disk))
		}
		w.Boot(aggregators...)
		w.Boot(engines...)
	}}
}

// underBacklog has a known host send the last 30 minutes, a minute at a time, from the start of a harm in which engines copy
// those panes from each other.
func underBacklog(w *world, h harm) harm {
	from := time.Now().Add(-30 * time.Minute)
	host := w.NewHost(w.one("agent"), from)
	w.Settle()
	begin, during, sent := h.begin, h.during, make(chan error, 1)
	h.begin = func() {
		go func() {
			var err error
			for ; err == nil && from.Before(time.Now()); time.Sleep(300 * time.Millisecond) {
				err, from = host.Load(from, cluster.Patience), from.Add(time.Minute)
			}
			sent <- err
		}()
		begin()
	}
	h.during = func() {
		w.Must(<-sent)
		host.GoLive()
		call(during)
	}
	return h
}
