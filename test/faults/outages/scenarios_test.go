//go:build linux

package outages

import (
	"syscall"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// size is how large and long a scenario is.
type size struct {
	agents          int
	history, outage time.Duration
	// thinned hosts have one route of each pod, and a scrape every 30 seconds. With rollout, one begins with each fault.
	thinned, rollout bool
	// cores is how many are divided among the roles.
	cores int
	// rate is in queries a second. They begin rest before the fault.
	rate float64
	rest time.Duration
}

// scenario is one large failure.
type scenario struct {
	name string
	// fault returns once the failure is over. If it is for good, that is once it has happened.
	fault func(*world)
	// stopsPanes means that no pane can be built meanwhile.
	stopsPanes bool
	// watch is the least time for which the cluster is watched after that.
	watch time.Duration
	// pages has the alerts that must begin, each with the time after the fault's start that the manual allows it.
	// mayPage is one that may. Any other is a false page.
	pages   map[string]time.Duration
	mayPage string
}

// The manual's times are "about a minute", "within about 80 s", and the patience after the minute that hostsMissing looks back.
// Each limit here is one interval of the rules longer.
const (
	storeDownPage    = time.Minute + ruleInterval
	dataMissingPage  = 80*time.Second + ruleInterval
	hostsMissingPage = time.Minute + 2*time.Minute + ruleInterval
)

// farthest is the region that fails.
const farthest = 0

var (
	bucketDown = scenario{
		name: "bucket", fault: (*world).stopBucket, stopsPanes: true, watch: time.Minute, pages: map[string]time.Duration{"TerraceRawStoreDown": storeDownPage},
	}
	regionCutOff = scenario{
		name: "cut", fault: (*world).cutRegion, watch: time.Minute, pages: map[string]time.Duration{"TerraceDataMissing": dataMissingPage}, mayPage: hostsMissing,
	}
)

var scenarios = []scenario{
	bucketDown,
	regionCutOff,
	{name: "region", fault: (*world).loseRegion, watch: 4 * time.Minute, pages: map[string]time.Duration{"TerraceDataMissing": dataMissingPage, hostsMissing: hostsMissingPage}},
	{name: "servers", fault: (*world).loseAThird, watch: 90 * time.Second},
	{name: "emptied", fault: (*world).emptyAgents, watch: 2 * time.Minute},
	{name: "deploy", fault: (*world).replacePods, watch: time.Minute},
}

// play has one cluster meet some failures in turn.
func play(t *testing.T, size size, scenarios ...scenario) {
	w := newWorld(t, size)
	w.startSenders()
	w.install()
	w.divideCores()
	var all []*observed
	for _, s := range scenarios {
		w.awaitOnlyRealAlerts()
		all = append(all, w.observe(s, w.suffer))
	}
	w.judge(all)
}

// suffer plays a scenario's fault, and returns once the cluster has recovered.
func (w *world) suffer(seen *observed) {
	time.Sleep(w.rest)
	if w.rollout {
		w.install("--rebuild")
	}
	seen.began = time.Now()
	w.logf("the fault %q begins", seen.name)
	seen.fault(w)
	seen.ended = time.Now()
	w.logf("the fault has ended")
	time.Sleep(seen.watch)
	w.awaitFresh(seen.ended)
	if w.rollout {
		w.awaitBuilt()
	}
	seen.recovered = time.Now()
}

// stopBucket has every request to the bucket fail.
func (w *world) stopBucket() {
	w.bucket.Refuse(true)
	time.Sleep(w.outage)
	w.bucket.Refuse(false)
}

// cutRegion cuts a region's link. Its senders still reach their agents.
func (w *world) cutRegion() {
	w.wan.Cut(w.wan.Regions[farthest])
	time.Sleep(w.outage)
	w.wan.Heal()
}

// loseRegion ends a region's nodes behind a cut link, so that calls to them meet silence and no refusal.
func (w *world) loseRegion() {
	w.wan.Cut(w.wan.Regions[farthest])
	w.senders.hold(farthest)
	w.kill(w.Nodes.Where(func(n *rig.Node) bool { return n.Region == fleet.Regions[farthest] })...)
}

// loseAThird kills every third node of each role but the agents, for good.
func (w *world) loseAThird() {
	for _, role := range []string{"raw", "controller", "aggregator", "engine"} {
		for i, n := range w.Nodes.Of(role) {
			if i%3 == 1 {
				w.kill(n)
			}
		}
	}
}

// emptyAgents restarts all agents at once, on empty disks.
func (w *world) emptyAgents() {
	agents := w.Nodes.Of("agent")
	w.kill(agents...)
	for _, n := range agents {
		w.must(n.Disk.Wipe())
	}
	w.start(agents...)
}

// replacePods has a deploy replace every pod of every host, and so nearly every series.
func (w *world) replacePods() {
	w.senders.deploy()
	time.Sleep(fleet.DeployLength)
}

func (w *world) kill(nodes ...*rig.Node) {
	w.must(w.Stop(syscall.SIGKILL, nodes...))
	w.running.Store(new(w.Processes()))
}
