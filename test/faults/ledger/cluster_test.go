//go:build linux

package ledger

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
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

// shorterTimers makes minutes of faults meet hundreds of roll-ups, cuts, merges, deletions and takeovers. No flag sets these.
var shorterTimers = map[string][][2]string{
	"storage/samplelog/log.go": {
		{"c.RollUpEvery, time.Minute)", "c.RollUpEvery, 700*time.Millisecond)"},
		{"c.CutEvery, 30*time.Minute)", "c.CutEvery, 4*time.Second)"},
	},
	"storage/objectlog/log.go":     {{"o.DeleteAfter, 5*time.Minute)", "o.DeleteAfter, 3*time.Second)"}},
	"storage/objectlog/sweep.go":   {{"pinLifetime = 15 * time.Minute", "pinLifetime = 15 * time.Second"}},
	"storage/objectlog/history.go": {{"pageDigests = 4096", "pageDigests = 64"}},
	"role/store/takeover.go":       {{"takeoverAfter = 10 * time.Second", "takeoverAfter = 2 * time.Second"}, {"mostDoublings = 1", "mostDoublings = 0"}},
}

// plantedBugs show that the tests of faults can fail.
var plantedBugs = map[string]map[string][][2]string{
	"fence": {"storage/objectlog/fence.go": {{"err := l.passFence(&last)", "_, err := last, error(nil)"}}},
	"judge": {"storage/samplelog/transaction.go": {{"at > t.view.source.latestInBlocks", "true"}}},
}

// build returns the binary, and skips the test unless this suite is asked for.
func build(t *testing.T, edits map[string][][2]string) string {
	if os.Getenv("TERRACE_TEST_LEDGER") == "" {
		t.Skip("set TERRACE_TEST_LEDGER=1")
	}
	var all []rig.Edit
	for file, pairs := range edits {
		for _, pair := range pairs {
			all = append(all, rig.Edit{Package: path.Join(rig.Module, "internal", path.Dir(file)), File: path.Base(file), Old: pair[0], New: pair[1]})
		}
	}
	binary := filepath.Join(t.TempDir(), "terrace")
	require.NoError(t, rig.Build(t.Context(), "terrace", binary, all...))
	return binary
}

// cluster is the raw nodes of one store.
type cluster struct {
	t      *testing.T
	binary string
	nodes  []*node
}

// node keeps its disk and its address across restarts.
type node struct {
	id, dir, address string
	*rig.Server
	// peak is the most anonymous memory that it was seen to have, in MiB.
	peak atomic.Int64
}

func (n *node) url() string { return "http://" + n.address }

// folder is where its store is, unless it was given a bucket.
func (n *node) folder() string { return filepath.Join(n.dir, "store") }

// newCluster starts a node for each list of flags.
func newCluster(t *testing.T, binary string, flags ...[]string) *cluster {
	c := &cluster{t: t, binary: binary}
	for i := range flags {
		free, err := port.Free()
		require.NoError(t, err)
		n := &node{id: fmt.Sprint("raw-", i), address: port.Address(free)}
		n.dir = filepath.Join(t.TempDir(), n.id)
		n.Server = rig.NewRawNode(binary, n.dir, n.address, append([]string{"--id", n.id}, flags[i]...)...)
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
