//go:build linux

package ledger

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
)

var (
	seed     = flag.Uint64("seed", 1, "seed of the writes and the faults")
	duration = flag.Duration("for", time.Minute, "how long faults go on")
	hurry    = flag.Bool("hurry", true, "shorten the store's timers in the tests of faults")
	plant    = flag.String("plant", "", "a bug to plant in the tests of faults: fence or judge")
	logsDir  = flag.String("logs", "", "a folder in which the nodes' logs are kept")
)

// program is a build of Terrace, and the flags that set its raw nodes' timers.
type program struct {
	binary string
	timers []string
}

// shorterTimers makes minutes of faults meet hundreds of roll-ups, cuts, merges, deletions and takeovers.
var shorterTimers = []string{"--roll-up-every=700ms", "--cut-every=4s", "--delete-after=3s", "--takeover-after=2s", "--next-takeover-after=2s"}

// smallerConstants go with shorterTimers. They are no settings, since every process that opens a store must agree on the first.
var smallerConstants = []rig.Edit{
	inStorage("objectlog", "sweep.go", "pinLifetime = 15 * time.Minute", "pinLifetime = 15 * time.Second"),
	inStorage("objectlog", "history.go", "pageDigests = 4096", "pageDigests = 64"),
}

// plantedBugs show that the tests of faults can fail.
var plantedBugs = map[string][]rig.Edit{
	"fence": {inStorage("objectlog", "fence.go", "err := l.passFence(&last)", "_, err := last, error(nil)")},
	"judge": {inStorage("samplelog", "transaction.go", "at > t.view.source.latestInBlocks", "true")},
}

func inStorage(pkg, file, from, to string) rig.Edit {
	return rig.Edit{Package: path.Join(rig.Module, "internal/storage", pkg), File: file, Old: from, New: to}
}

// build returns a program with the default timers, and skips the test unless this suite is asked for.
func build(t *testing.T, edits ...rig.Edit) program {
	if os.Getenv("TERRACE_TEST_LEDGER") == "" {
		t.Skip("set TERRACE_TEST_LEDGER=1")
	}
	binary := filepath.Join(t.TempDir(), "terrace")
	require.NoError(t, rig.Build(t.Context(), "terrace", binary, edits...))
	return program{binary: binary}
}

// buildHurried is build with shorterTimers.
func buildHurried(t *testing.T, edits ...rig.Edit) program {
	hurried := build(t, slices.Concat(smallerConstants, edits)...)
	hurried.timers = shorterTimers
	return hurried
}

// cluster is the raw nodes of one store.
type cluster struct {
	t *testing.T
	// program is what a node runs from its next start.
	program
	nodes []*node
}

// node keeps its disk and its address across restarts.
type node struct {
	id, dir, address string
	*rig.Server
	// args are its arguments, but for the timers.
	args []string
	// peak is the most anonymous memory that it was seen to have, in MiB.
	peak atomic.Int64
}

func (n *node) url() string { return "http://" + n.address }

// folder is where its store is, unless it was given a bucket.
func (n *node) folder() string { return filepath.Join(n.dir, "store") }

// newCluster starts a node for each list of flags.
func newCluster(t *testing.T, terrace program, flags ...[]string) *cluster {
	c := &cluster{t: t, program: terrace}
	for i := range flags {
		free, err := port.Free()
		require.NoError(t, err)
		n := &node{id: fmt.Sprint("raw-", i), address: port.Address(free)}
		n.dir = filepath.Join(t.TempDir(), n.id)
		n.Server = rig.NewRawNode(c.binary, n.dir, n.address, append([]string{"--id", n.id}, flags[i]...)...)
		n.args = n.Args
		if *logsDir != "" {
			n.LogFile = filepath.Join(*logsDir, fmt.Sprintf("%s-%s-%d.log", filepath.Base(t.Name()), n.id, free))
		}
		c.nodes = append(c.nodes, n)
		c.start(n)
	}
	t.Cleanup(c.stop)
	for _, n := range c.nodes {
		c.awaitReady(n)
	}
	return c
}

func (c *cluster) start(n *node) {
	n.Binary = c.binary
	n.Args = slices.Concat(n.args, c.timers)
	require.NoError(c.t, n.Start())
	child := n.Child
	go func() {
		for ; child.Running(); time.Sleep(10 * time.Millisecond) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", child.PID()))
			_, rest, _ := strings.Cut(string(status), "RssAnon:")
			var kibibytes int64
			_, _ = fmt.Sscan(rest, &kibibytes)
			n.peak.Store(max(n.peak.Load(), kibibytes>>10))
		}
	}()
}

func (c *cluster) awaitReady(n *node) { require.NoError(c.t, n.AwaitReady(time.Minute)) }

func (c *cluster) kill(n *node) { assert.NoError(c.t, n.Stop(syscall.SIGKILL)) }

func (c *cluster) restart(n *node) {
	c.kill(n)
	c.start(n)
	c.awaitReady(n)
}

func (c *cluster) stop() {
	for _, n := range c.nodes {
		c.kill(n)
		text, _ := os.ReadFile(n.LogFile)
		assert.False(c.t, bytes.Contains(text, []byte("panic")), "%s has panicked", n.id)
		nodelogs.Report(c.t, n.LogFile)
	}
	c.nodes = nil
}

func (c *cluster) client() *storeapi.Client {
	config := storeapi.Config{HTTP: httpClient}
	for _, n := range c.nodes {
		config.Addresses = append(config.Addresses, n.url())
	}
	client, err := storeapi.NewClient(config)
	require.NoError(c.t, err)
	return client
}

func (c *cluster) command(args ...string) (string, error) {
	out, err := rig.Command(c.t.Context(), c.binary, args...)
	return string(out), err
}
