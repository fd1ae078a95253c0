//go:build linux

package history

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/location"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// onBucket is a store of several logs and raw nodes. Its server is never killed, since MinIO can lose objects then.
var onBucket = storeKind{
	start: func(w *world) {
		w.BootBucket()
		w.AwaitShares()
	},
	faults: withBlocksToo(slices.Concat(
		takeoverFaults(), storeFaults(), backupFaults(),
		rollbackFaults("restore a backup", backupRestored), rollbackFaults("restore some logs", someLogsRestored),
		[]fault{
			{name: "kill all raw nodes", prepare: func(w *world) harm { return outage(w, storeKilled(w)) }},
			{name: "pause all raw nodes", prepare: func(w *world) harm { return outage(w, pausedTogether(w, w.all("raw"))) }},
			{name: "stall the bucket", prepare: bucketStalled},
			{name: "slow the bucket", prepare: bucketSlowed},
			{name: "mistreat requests to the bucket", prepare: requestsMistreated},
			{name: "stop an owner", prepare: ownerStopped},
			{name: "add a raw node", prepare: rawAdded},
			{name: "kill an owner under a quota", altered: true, prepare: func(w *world) harm {
				return underQuota(w, func() harm { return w.depose(w.victim("raw"), killed) })
			}},
			{name: "fill an owner's disk", prepare: func(w *world) harm { return diskFull(w, w.victim("raw")) }},
			{name: "restore an owner's disk", prepare: ownersDiskRestored},
		})),
}

// takeoverFaults cost an owner its logs. Most stay up until other nodes serve those.
func takeoverFaults() (all []fault) {
	for _, f := range []namedHarm{
		{"kill", killed}, {"pause", paused}, {"isolate", isolated}, {"deafen", deafened}, {"mute", muted}, {"cut the bucket off from", cutOffFromBucket},
	} {
		all = append(all, fault{name: f.name + " an owner", prepare: func(w *world) harm { return w.depose(w.victim("raw"), f.harm) }})
	}
	for _, f := range []namedHarm{{"wipe", wiped}, {"corrupt", corrupted}} {
		all = append(all, fault{name: f.name + " an owner", prepare: func(w *world) harm { return takeover(w, f.harm(w, w.victim("raw"))) }})
	}
	for _, f := range []namedHarm{{"kill", killed}, {"pause", paused}} {
		all = append(all,
			fault{name: f.name + " the catalog's owner", prepare: func(w *world) harm {
				logs := w.Logs()
				return w.depose(w.OwnerOf(logs[len(logs)-1]), f.harm)
			}},
			fault{name: f.name + " an owner under a stand-in", prepare: func(w *world) harm {
				host := w.liveHost()
				return together(paused(w, host.Agents()[0]), w.depose(w.ownerOf(host), f.harm))
			}},
			fault{name: f.name + " an owner under two writers", prepare: func(w *world) harm {
				host := w.liveHost()
				return together(twoAgents(w, host, w.Random.IntN(2) == 0), w.depose(w.ownerOf(host), f.harm))
			}},
			fault{name: f.name + " the owner of a backlog", prepare: func(w *world) harm {
				host := w.NewHost(w.one("agent"), time.Now().Add(-30*time.Minute))
				w.Settle()
				return together(w.depose(w.ownerOf(host), f.harm), harm{begin: host.GoLive})
			}},
		)
	}
	return append(all, fault{name: "kill two owners", prepare: func(w *world) harm {
		victims := w.all("raw").Without(w.one("raw"))
		return takeover(w, killedTogether(w, victims), victims...)
	}})
}

func (w *world) logOf(host string) int {
	layout, err := w.Store.Layout(w.T.Context())
	w.Must(err)
	return layout.LogOf(layout.SourceLabels.Of(labels.FromStrings("host", host)))
}

func (w *world) ownerOf(host *trial.Host) *rig.Node {
	return w.OwnerOf(w.Logs()[w.logOf(fleet.HostName(host.Number))])
}

func (w *world) depose(owner *rig.Node, how func(*world, *rig.Node) harm) harm {
	return takeover(w, how(w, owner), owner)
}

// takeover lets engines refuse all but graphs until every log has an owner again, which is none of the nodes that are gone.
// Hosts of other logs must write meanwhile. The rest of the harm excuses nothing, and neither does their return.
func takeover(w *world, h harm, gone ...*rig.Node) harm {
	var over func()
	var began time.Time
	begin, during, spared := h.begin, h.during, w.hostsSpared(gone)
	h.begin = func() {
		began = time.Now()
		over = w.Begin(trial.Excuse{Fault: "the takeover", AllEnginesRefuse: true, GraphsGoOn: true})
		begin()
		if len(gone) > 0 {
			w.writeAs(spared)
			assert.Error(w.T, w.ownsNothing(gone), "the hosts of other logs waited for the takeover")
		}
	}
	h.during = func() {
		w.Await("the logs are taken over", func() error { return w.ownsNothing(gone) })
		w.Logs()
		taken := time.Now()
		w.T.Logf("%s every log has an owner, after %v", taken.Format(time.TimeOnly), taken.Sub(began).Round(time.Second))
		w.Must(w.AwaitRounds(w.all("engine"), taken))
		over()
		call(during)
	}
	mend := h.mend
	h.mend = func() {
		call(mend)
		w.AwaitShares()
	}
	return h
}

// hostsSpared makes up a host for each log of samples that none of some nodes owns.
func (w *world) hostsSpared(gone rig.Nodes) (hosts []string) {
	for _, log := range w.Logs() {
		if log.Log == objectlog.Catalog || slices.Contains(gone, w.OwnerOf(log)) {
			continue
		}
		hosts = append(hosts, w.hostInLog("spared", log.Log))
	}
	return hosts
}

// hostInLog makes up the name of a host of some log.
func (w *world) hostInLog(prefix string, log int) string {
	for number := 0; ; number++ {
		host := fmt.Sprint(prefix, "-", number)
		if w.logOf(host) == log {
			return host
		}
	}
}

// writeAs sends a sample of some hosts, which no query reads, through an agent that is up.
func (w *world) writeAs(hosts []string) {
	var batch []series.Series
	for _, host := range hosts {
		batch = append(batch, series.Series{Labels: labels.FromStrings("__name__", "spared", "host", host), Samples: []series.Sample{{T: time.Now().UnixMilli()}}})
	}
	agent := w.all("agent").Without(w.down...)[0]
	w.Await("the hosts of other logs write", func() error {
		if reply := w.Write(agent, batch...); !reply.Taken() {
			return errors.New(reply.String())
		}
		return nil
	})
}

// ownsNothing fails if the bucket gives a log to one of some nodes. It calls no node, since an owner that is called keeps its logs.
func (w *world) ownsNothing(nodes rig.Nodes) error {
	ctx := w.T.Context()
	objects, err := location.Visit(ctx, w.Location)
	if err != nil {
		return err
	}
	defer objects.Close()
	store, err := objectlog.Open(ctx, objects)
	if err != nil {
		return err
	}
	for log := objectlog.Catalog; log < store.Settings().Logs; log++ {
		status, err := store.Peek(ctx, log)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(nodes, func(n *rig.Node) bool { return n.ID == status.Owner.ID }) {
			time.Sleep(500 * time.Millisecond) // A look is costly.
			return fmt.Errorf("%s still has log %d", status.Owner.ID, log)
		}
	}
	return nil
}

// together makes a second fault just after a first, and mends it first.
func together(a, b harm) harm {
	return harm{
		down: slices.Concat(a.down, b.down), cut: slices.Concat(a.cut, b.cut), cutFromRaw: slices.Concat(a.cutFromRaw, b.cutFromRaw),
		begin:  inOrder(a.begin, b.begin),
		during: inOrder(b.during, a.during),
		mend:   inOrder(b.mend, a.mend),
	}
}

// cutOffFromBucket holds a node's requests. They reach the bucket when the fault ends, long after a takeover.
func cutOffFromBucket(w *world, n *rig.Node) harm {
	return harm{begin: func() { w.Fronts[n].Hold(time.Hour) }, mend: func() { w.Fronts[n].Hold(0) }}
}

func (w *world) holdBucket(length time.Duration) {
	for _, front := range w.Fronts {
		front.Hold(length)
	}
}

// bucketStalled must depose nobody, though every owner falls silent.
func bucketStalled(w *world) harm {
	w.AwaitShares()
	epochs := func() (epochs []uint64) {
		for _, log := range w.Logs() {
			epochs = append(epochs, log.Epoch)
		}
		return epochs
	}
	before := epochs()
	return outage(w, harm{begin: func() { w.holdBucket(time.Hour) }, mend: func() {
		w.holdBucket(0)
		w.awaitWrites(time.Now(), everyHost)
		assert.Equal(w.T, before, epochs(), "a stall of the bucket deposed an owner")
	}})
}

// bucketSlowed delays every request by 1.5 s, and excuses nothing. The simulation has other delays, for each kind of request.
func bucketSlowed(w *world) harm {
	delay := func(each time.Duration) {
		for _, front := range w.Fronts {
			front.Delay(each)
		}
	}
	return harm{
		begin:  func() { delay(1500 * time.Millisecond) },
		during: func() { w.awaitWrites(w.faultBegan, everyHost) },
		mend:   func() { delay(0) },
	}
}

// requestsMistreated loses, delays, repeats or cuts short one request in twenty. Writes and graphs must go on.
func requestsMistreated(w *world) harm {
	mistreat := func(percent int64) {
		for _, front := range w.Fronts {
			front.Mistreat(percent)
		}
	}
	return harm{
		noRaw: true, graphsGoOn: true,
		begin:  func() { mistreat(5) },
		during: func() { w.awaitWrites(w.faultBegan, everyHost) },
		mend: func() {
			mistreat(0)
			assert.Positive(w.T, w.Fronts[w.all("raw")[0]].Mistreated())
		},
	}
}

// ownersDiskRestored excuses only the kill that puts the old disk back, since the backup follows a clean stop.
func ownersDiskRestored(w *world) harm {
	h := restored(w, w.victim("raw"))
	restore := takeover(w, harm{begin: h.mend})
	h.mend = inOrder(restore.begin, restore.during, restore.mend)
	return h
}

// ownerStopped hands its logs over, so no query may fail.
func ownerStopped(w *world) harm {
	n := w.victim("raw")
	return harm{begin: func() { w.Must(w.Stop(syscall.SIGTERM, n)) }, mend: func() {
		w.Boot(n)
		w.AwaitShares()
	}}
}

// rawAdded gives a share of the logs to a node whose address no other was given, and then stops it.
func rawAdded(w *world) harm {
	var n *rig.Node
	return harm{
		begin: func() {
			n = w.MakeRaw()
			w.Boot(n)
		},
		during: w.AwaitShares,
		mend: func() {
			w.Must(w.Stop(syscall.SIGTERM, n))
			w.Logs() // A log that nobody asks for is not taken.
			w.Await("its logs have other owners", func() error { return w.ownsNothing(rig.Nodes{n}) })
			w.Forget(n)
		},
	}
}
