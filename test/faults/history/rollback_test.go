//go:build linux

package history

import (
	"context"
	"errors"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// rollback takes a raw store, or a part of it, back to an earlier state.
type rollback struct {
	// mark notes the state to go back to, lose goes back, and restart starts any node that had to end for that.
	mark, lose, restart func()
	// runsOn says that no node ends, so the store is back as soon as it has gone back.
	runsOn bool
}

// rawRestored takes a folder back to a snapshot of its disk.
func rawRestored(w *world, _ *trial.Host) rollback {
	raw := w.one("raw")
	return rollback{
		mark:    func() { w.Must(raw.Paused(raw.Disk.BackUp)) },
		lose:    func() { w.Must(errors.Join(w.Stop(syscall.SIGKILL, raw), raw.Disk.Restore())) },
		restart: func() { w.Boot(raw) },
	}
}

// backupRestored uses terrace backup and terrace restore. A bucket's nodes run on throughout, and a folder's is killed.
func backupRestored(w *world, _ *trial.Host) rollback {
	backup, err := os.MkdirTemp(w.Dir, "backup-")
	w.Must(err)
	run := func(args ...string) {
		ctx, cancel := context.WithTimeout(w.T.Context(), cluster.Patience)
		defer cancel()
		_, err := rig.Command(ctx, w.Binary, args...)
		w.Must(err)
	}
	var stopped rig.Nodes
	if w.Fronts == nil {
		stopped = w.all("raw")
	}
	return rollback{
		runsOn: stopped == nil,
		mark:   func() { run("backup", w.Location, backup) },
		lose: func() {
			w.Must(w.Stop(syscall.SIGKILL, stopped...))
			run("restore", "--replace", backup, w.Location)
		},
		restart: func() { w.Boot(stopped...) },
	}
}

var logOfKey = regexp.MustCompile(`^stores/[^/]+/logs/(\d+)/`)

// someLogsRestored takes the objects of a host's log, and of every second other one, back to a snapshot. The catalog's stay.
func someLogsRestored(w *world, host *trial.Host) rollback {
	// Requests that were under way reach the bucket within this time.
	const landing = 500 * time.Millisecond
	ctx, parity, nodes := w.T.Context(), w.logOf(fleet.HostName(host.Number))%2, w.all("raw")
	objects, err := location.Open(ctx, w.Location)
	w.Must(err)
	w.T.Cleanup(func() { w.Must(objects.Close()) })
	list := func() (keys []string) {
		all, err := bucket.ListAll(ctx, objects, "stores/")
		w.Must(err)
		for _, object := range all {
			match := logOfKey.FindStringSubmatch(object.Key)
			if match == nil {
				continue
			}
			log, _ := strconv.Atoi(match[1])
			if log%2 == parity {
				keys = append(keys, object.Key)
			}
		}
		return keys
	}
	snapshot := map[string][]byte{}
	return rollback{
		mark: func() {
			defer w.Begin(trial.Excuse{Fault: "the snapshot", AllEnginesRefuse: true})()
			w.holdBucket(time.Hour)
			defer w.holdBucket(0)
			time.Sleep(landing)
			for _, key := range list() {
				snapshot[key], err = bucket.ReadAll(ctx, objects, key)
				w.Must(err)
			}
		},
		lose: func() {
			w.Must(w.Stop(syscall.SIGKILL, nodes...))
			time.Sleep(landing)
			w.Must(objects.Delete(ctx, list()...))
			for _, key := range slices.Sorted(maps.Keys(snapshot)) {
				w.Must(bucket.PutBytes(ctx, objects, key, snapshot[key]))
			}
		},
		restart: func() { w.Boot(nodes...) },
	}
}

// coreRestored takes a folder and all controllers back to one moment, as when they share a machine. What they forget
// has a generation, an agent and hosts in it, whose numbers and shards will be given out again.
func coreRestored(w *world) harm {
	core := slices.Concat(w.all("raw"), w.all("controller"))
	each := func(step func(*rig.Node) error) {
		for _, n := range core {
			w.Must(step(n))
		}
	}
	w.Settle()
	over := w.Begin(trial.Excuse{Fault: "the backup", AllEnginesRefuse: true})
	w.expectLoss()
	each((*rig.Node).Pause)
	each(func(n *rig.Node) error { return n.Disk.BackUp() })
	each((*rig.Node).Resume)
	w.awaitWrites(time.Now(), everyHost)
	w.Settle()
	over()

	agent := w.Make("agent", trial.East)
	w.Boot(agent)
	w.Join(agent)
	w.Join(w.another(agent))
	w.Install(w.Nodes)
	w.Settle()
	return harm{
		down: core, noRaw: true,
		begin: func() {
			w.lose(func() {
				w.Must(w.Stop(syscall.SIGKILL, core...))
				each(func(n *rig.Node) error { return n.Disk.Restore() })
			})
		},
		mend: func() {
			w.Boot(core...)
			w.awaitWholeStore(time.Now())
			// Another plan takes the lost one's number.
			w.Install(w.Nodes)
			w.endLoss()
		},
	}
}
