//go:build linux

package history

import (
	"flag"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// This file follows "Roll to the next release" of docs/tasks/upgrade.md.

var rollFrom = flag.String("from", "", "A terrace binary from which to roll, in place of the previous release.")

const (
	// thisRelease begins the version of this source. previousRelease is the one that it must roll from.
	thisRelease     = "terrace v0.6."
	previousRelease = peers.SixthRelease

	// These are what -faults knows the tests by.
	rollFromFault = "roll a release from the previous"
	rollToFault   = "roll a release to the next"
)

// renamedCalls makes the most different neighbour that docs/formats/wire.md allows: it shares only the calls that last.
var renamedCalls = []rig.Edit{
	{Package: wirePackage, File: "wire.go", Old: "url+prefix+method", New: "url+prefix+renamed(method)"},
	{Package: wirePackage, File: "wire.go", Old: `"POST "+prefix+method`, New: `"POST "+prefix+renamed(method)`},
	{Package: wirePackage, File: "renamed.go", New: `package wire

import "strings"

func renamed(method string) string {
	isForSummaries := strings.HasPrefix(method, "raw/panes") || strings.Contains(method, "changes")
	if method == "ping" || serverOf(method) == Raw && !isForSummaries {
		return method
	}
	return method + "-next"
}
`},
}

const wirePackage = rig.Module + "/internal/platform/wire"

// A new release would otherwise go out with nothing to roll from.
func TestThePreviousReleaseIsNamed(t *testing.T) {
	longtest.Skip(t)
	version, err := rig.Command(t.Context(), cluster.Binary(t, "terrace"), "--version")
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(version), thisRelease), "this is %s: add the last release to package peers, and set previousRelease and thisRelease", version)
}

func TestRollingFromThePreviousRelease(t *testing.T) {
	skipUnlessChosen(t, rollFromFault)
	from := *rollFrom
	if from == "" {
		from = trial.Released(t, previousRelease)
	}
	roll(t, from, buildCuttingSoon(t))
}

func TestRollingToAReleaseThatRenamesItsCalls(t *testing.T) {
	skipUnlessChosen(t, rollToFault)
	roll(t, cluster.Binary(t, "terrace"), buildCuttingSoon(t, renamedCalls...))
}

func skipUnlessChosen(t *testing.T, name string) {
	longtest.Skip(t)
	isChosen, err := regexp.MatchString(*only, name)
	require.NoError(t, err)
	if !isChosen {
		t.Skip("no fault matches -faults")
	}
	t.Parallel()
}

// buildCuttingSoon builds a release that writes blocks and checkpoints within the test, so that the one before must read them.
func buildCuttingSoon(t *testing.T, edits ...rig.Edit) string {
	binary := filepath.Join(t.TempDir(), "terrace-next")
	require.NoError(t, rig.Build(t.Context(), "terrace", binary, append([]rig.Edit{rig.CutEvery(cutEvery)}, edits...)...))
	return binary
}

// roll upgrades a cluster under load, with a takeover at each step, and then takes it back.
func roll(t *testing.T, old, next string) {
	places() <- struct{}{}
	defer func() { <-places() }()
	w := newWorld(t, *seed, onBucket, old)
	raws, agents := w.all("raw"), w.all("agent")
	earlyAgents, lateAgents := agents[:len(agents)/2], agents[len(agents)/2:]
	step := func(name string, rollout bool, prepare func() harm) {
		w.play(episode{fault{name: name, prepare: func(*world) harm { return prepare() }}, rollout})
	}
	kill := func(owner *rig.Node) {
		step("kill the owner "+owner.ID, false, func() harm { return w.depose(owner, killed) })
	}

	var total trial.Totals
	w.Live(&total, func() {
		step("upgrade one raw node", false, func() harm { return rawsReplaced(w, raws[:1], next) })
		// Each release takes over logs that the other has written.
		kill(raws[0])
		kill(raws[1])
		step("upgrade the other raw nodes", false, func() harm { return rawsReplaced(w, raws[1:], next) })
		step("upgrade half the agents", true, func() harm { return replaced(w, earlyAgents, next) })
		kill(raws[2])
		step("upgrade the core", false, func() harm { return coreReplaced(w, next) })
		kill(raws[0])
		step("upgrade the other agents", true, func() harm { return replaced(w, lateAgents, next) })
		w.Settle()

		step("take half the agents back", false, func() harm { return replaced(w, lateAgents, old) })
		step("take the core back", false, func() harm { return coreReplaced(w, old) })
		step("take the other agents back", false, func() harm { return replaced(w, earlyAgents, old) })
		step("take the raw nodes back", false, func() harm { return rawsReplaced(w, raws, old) })
	})
	t.Logf("seed %d\n%s", *seed, &total)
}

// replace stops some nodes cleanly, and starts them on another binary.
func (w *world) replace(binary string, nodes ...*rig.Node) {
	for _, n := range nodes {
		n.Binary = binary
		w.Must(n.Restart(w.T.Context(), syscall.SIGTERM, nil))
	}
}

// replaced excuses only the nodes themselves. Summaries must stay fresh, though the aggregators may be unable to call them.
func replaced(w *world, nodes rig.Nodes, binary string) harm {
	return harm{down: nodes, begin: func() { w.replace(binary, nodes...) }}
}

// rawsReplaced excuses nothing, since each hands its logs over.
func rawsReplaced(w *world, raws rig.Nodes, binary string) harm {
	return harm{begin: func() {
		for _, n := range raws {
			w.replace(binary, n)
			w.AwaitReady(n)
			w.AwaitShares()
		}
	}}
}

// coreReplaced holds the controllers, aggregators and engines half upgraded. Writes must go on, and engines may refuse until summaries are fresh again.
func coreReplaced(w *world, binary string) harm {
	var first, rest rig.Nodes
	for _, role := range []string{"controller", "aggregator", "engine"} {
		nodes := w.all(role)
		first, rest = append(first, nodes[:2]...), append(rest, nodes[2:]...)
	}
	var over func()
	return harm{
		down: slices.Concat(first, rest), noSummaries: true, noController: true,
		begin: func() {
			over = w.Begin(trial.Excuse{Fault: "two releases in the core", AllEnginesRefuse: true})
			w.replace(binary, first...)
		},
		mend: func() {
			w.replace(binary, rest...)
			w.AwaitReady(w.Nodes...)
			w.Must(w.AwaitSummaries(w.all("engine"), time.Now(), 0))
			over()
		},
	}
}
