//go:build linux

package history

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/cluster"
)

// node is one process with an address, a group id and a disk of its own.
type node struct {
	w                *world
	role, id, region string
	// number is both the last part of the address and the offset of the group id.
	number int
	disk   string

	process *os.Process
	exited  chan struct{}
	// doomed says that the test is ending the process. Any other exit is a crash.
	doomed *atomic.Bool
}

func run(t testing.TB, input, name string, args ...string) {
	t.Helper()
	command := exec.Command(name, args...)
	command.Stdin = strings.NewReader(input)
	out, err := command.CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, args, out)
}

// add makes a node, and does not start it.
func (w *world) add(role, region string) *node {
	w.made++
	n := &node{w: w, role: role, id: fmt.Sprintf("%s-%d", role, w.made), region: region, number: w.made}
	n.disk = filepath.Join(w.dir, n.id)
	require.NoError(w.t, os.Mkdir(n.disk, 0o700))
	require.NoError(w.t, syscall.Mount("tmpfs", n.disk, "tmpfs", 0, "size=4g"))
	w.t.Cleanup(func() {
		n.stop(syscall.SIGKILL)
		if w.t.Failed() {
			run(w.t, "", "cp", "-a", n.disk, n.disk+".disk")
		}
		require.NoError(w.t, syscall.Unmount(n.disk, syscall.MNT_DETACH))
	})
	w.nodes = append(w.nodes, n)
	w.connect(n)
	return n
}

// forget takes a stopped node out of the cluster for good.
func (w *world) forget(n *node) { w.nodes = without(w.nodes, n) }

func (w *world) all(role string) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.role != role })
}

func (w *world) one(role string) *node {
	nodes := w.all(role)
	return nodes[w.random.IntN(len(nodes))]
}

// another picks a different node of the same role.
func (w *world) another(n *node) *node {
	others := without(w.all(n.role), n)
	return others[w.random.IntN(len(others))]
}

func without(nodes []*node, these ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(these, n) })
}

func (n *node) address() string { return fmt.Sprintf("127.%d.0.%d", n.w.number, n.number) }
func (n *node) group() int      { return 100_000 + 256*n.w.number + n.number }
func (n *node) url() string     { return "http://" + n.address() + ":9000" }

func (n *node) args() []string {
	args := []string{n.role, "--id", n.id, "--data", n.disk, "--listen", n.address() + ":9000", "--region", n.region}
	var replicas []string
	for _, c := range n.w.all("controller") {
		replicas = append(replicas, c.id+"=http://"+c.address()+":9001")
	}
	switch n.role {
	case "raw":
		return args
	case "controller":
		return slices.Concat(args, n.w.store.flags, []string{"--cluster", strings.Join(replicas, ",")})
	default:
		return slices.Concat(args, n.w.store.flags, []string{"--controllers", strings.Join(urls(n.w.all("controller")), ",")})
	}
}

func (n *node) start() {
	log, err := os.OpenFile(n.disk+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	require.NoError(n.w.t, err)
	defer log.Close()
	command := exec.Command(n.w.binary, n.args()...)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL, Credential: &syscall.Credential{Gid: uint32(n.group())}}
	require.NoError(n.w.t, command.Start())
	exited, doomed := make(chan struct{}), new(atomic.Bool)
	n.process, n.exited, n.doomed = command.Process, exited, doomed
	go func() {
		defer close(exited)
		if err := command.Wait(); !doomed.Load() {
			n.w.t.Errorf("%s ended by itself: %v", n.id, err)
		}
	}()
}

func (n *node) signal(s syscall.Signal) { require.NoError(n.w.t, n.process.Signal(s), n.id) }

func (n *node) stop(s syscall.Signal) {
	if n.process != nil {
		n.doomed.Store(true)
		_ = n.process.Signal(s) // It fails only if the process has ended.
		<-n.exited
	}
}

func (n *node) awaitReady() {
	n.w.await(n.id+" is ready", func() error { return cluster.Ready(n.url()) })
}

func urls(nodes []*node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.url())
	}
	return all
}

func (n *node) wipe() {
	entries, err := os.ReadDir(n.disk)
	require.NoError(n.w.t, err)
	for _, entry := range entries {
		require.NoError(n.w.t, os.RemoveAll(filepath.Join(n.disk, entry.Name())))
	}
}

// backUp copies the disk of a stopped node, and returns what puts the copy back.
func (n *node) backUp() (restore func()) {
	backup := filepath.Join(n.w.t.TempDir(), "disk")
	run(n.w.t, "", "cp", "-a", n.disk, backup)
	return func() {
		n.wipe()
		run(n.w.t, "", "cp", "-a", backup+"/.", n.disk)
	}
}

// corrupt flips bits in, cuts short or deletes about half of the files of a stopped node.
func (n *node) corrupt() {
	random := n.w.random
	require.NoError(n.w.t, filepath.WalkDir(n.disk, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || random.IntN(2) == 0 {
			return err
		}
		data, err := os.ReadFile(path)
		// Preallocated files end in zeros, where damage would do nothing.
		used := len(strings.TrimRight(string(data), "\x00"))
		if err != nil || used == 0 {
			return err
		}
		switch random.IntN(6) {
		case 0:
			return os.Remove(path)
		case 1:
			return os.Truncate(path, int64(random.IntN(used)))
		}
		for range 1 + used/4096 {
			data[random.IntN(used)] ^= 1 << random.IntN(8)
		}
		return os.WriteFile(path, data, 0o600)
	}))
}

// fill shrinks the disk, and takes whatever room is left or freed, until it is undone.
func (n *node) fill() (undo func()) {
	t := n.w.t
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(n.disk, &usage))
	size := int64(usage.Blocks-usage.Bfree)*usage.Bsize + 16<<20
	require.NoError(t, syscall.Mount("", n.disk, "", syscall.MS_REMOUNT, fmt.Sprint("size=", size)))
	filler, err := os.Create(filepath.Join(n.disk, "filler"))
	require.NoError(t, err)
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for block := make([]byte, 1<<20); ; {
			if _, err := filler.Write(block); err != nil {
				select {
				case <-stop:
					return
				case <-t.Context().Done():
					return
				case <-time.After(5 * time.Millisecond):
				}
			}
		}
	}()
	return func() {
		close(stop)
		<-stopped
		require.NoError(t, filler.Close())
		require.NoError(t, os.RemoveAll(filler.Name()))
		require.NoError(t, syscall.Mount("", n.disk, "", syscall.MS_REMOUNT, "size=4g"))
	}
}
