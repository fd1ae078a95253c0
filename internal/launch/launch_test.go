package launch

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// script is a node that says some lines, and runs until it is told to stop. It then appends its id to a file.
func script(dir string, role wire.Role, says string) *Process {
	const text = `trap 'echo $ID >>"$DIR/stopped"; exit' TERM; printf "$SAYS"; read line`
	return &Process{Role: role, ID: string(role), Log: filepath.Join(dir, "log"), Args: []string{"-c", text}, Env: []string{"DIR=" + dir, "ID=" + string(role), "SAYS=" + says}}
}

func TestNodesAreRestartedAndStoppedInOrder(t *testing.T) {
	dir := t.TempDir()
	agent := script(dir, wire.Agent, `starting\nready\n`)
	cluster := Start("sh", []*Process{script(dir, wire.Raw, `ready\n`), agent}, time.Millisecond, io.Discard)
	require.NoError(t, cluster.AwaitReady(t.Context()))
	path := filepath.Join(dir, "endpoints.json")
	require.NoError(t, cluster.Announce([]string{path}, "http://raw"))
	announced := func() int {
		var e Endpoints
		data, _ := os.ReadFile(path)
		require.NoError(t, json.Unmarshal(data, &e))
		return e.Processes[1].PID
	}

	first := announced()
	require.Positive(t, first)
	agent.said.Store(new(""))
	require.NoError(t, syscall.Kill(first, syscall.SIGKILL))
	require.Eventually(t, func() bool { return announced() != first && *agent.said.Load() == "ready" }, time.Minute, 10*time.Millisecond)

	require.NoError(t, syscall.Kill(announced(), syscall.SIGSTOP))
	cluster.Stop()
	stopped, err := os.ReadFile(filepath.Join(dir, "stopped"))
	require.NoError(t, err)
	require.Equal(t, "agent\nraw\n", string(stopped))
}

func TestTheEndpointsFileWaitsForRoom(t *testing.T) {
	cluster := Start("sh", nil, 0, io.Discard)
	defer cluster.Stop()
	require.ErrorIs(t, cluster.announce(func() error { return syscall.EACCES }), syscall.EACCES)
	var tries atomic.Int64
	require.NoError(t, cluster.announce(func() error {
		if tries.Add(1) == 1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.Eventually(t, func() bool { return tries.Load() == 2 }, time.Minute, 10*time.Millisecond)
}

func TestAWaitSaysWhyANodeIsNotReady(t *testing.T) {
	cluster := Start("sh", []*Process{script(t.TempDir(), wire.Engine, `no controller answers\n`)}, 0, io.Discard)
	defer cluster.Stop()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.Eventually(t, func() bool { return cluster.processes[0].said.Load() != nil }, time.Minute, time.Millisecond)
	require.ErrorContains(t, cluster.AwaitReady(ended), "0 of 1 nodes are ready: engine is not ready (no controller answers)")
}

func TestALocalClusterResumesWithItsCounts(t *testing.T) {
	dir := t.TempDir()
	first, _, err := Local{Dir: dir, Agents: 5}.Processes()
	require.NoError(t, err)
	again, _, err := Local{Dir: dir}.Processes()
	require.NoError(t, err)
	require.Len(t, again, 1+3+2+2+5)
	require.Equal(t, first[1].Args, again[1].Args, "the nodes keep their addresses")
	_, _, err = Local{Dir: dir, Certs: dir}.Processes()
	require.ErrorContains(t, err, "first started with --tls=false")
}

func BenchmarkSupervising1000(b *testing.B) {
	for b.Loop() {
		dir, processes := b.TempDir(), make([]*Process, 1000)
		for i := range processes {
			processes[i] = script(dir, wire.Agent, `ready\n`)
		}
		cluster := Start("sh", processes, time.Millisecond, io.Discard)
		require.NoError(b, cluster.AwaitReady(b.Context()))
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		threads, _ := runtime.ThreadCreateProfile(nil)
		b.ReportMetric(float64(memory.HeapInuse+memory.StackInuse)/(1<<20), "MiB")
		b.ReportMetric(float64(threads), "threads")
		cluster.Stop()
	}
}

func TestARestartNamesTheCause(t *testing.T) {
	dir := t.TempDir()
	out, err := os.Create(filepath.Join(dir, "out"))
	require.NoError(t, err)
	defer out.Close()
	p := &Process{Role: wire.Engine, ID: "e", Args: []string{"-c", "echo '" + node.FailedPrefix + "address already in use'; exit 1"}}
	defer Start("sh", []*Process{p}, 0, out).Stop()
	require.Eventually(t, func() bool {
		text, _ := os.ReadFile(out.Name())
		return strings.Contains(string(text), "e ended (address already in use)")
	}, time.Minute, time.Millisecond)
}

func TestALongLogIsRotatedUnderItsWriter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.log")
	require.NoError(t, rotate(path, 4))
	log, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	defer log.Close()
	for _, line := range []string{"first\n", "b\n", "third\n", "d\n"} {
		_, err = log.WriteString(line)
		require.NoError(t, err)
		require.NoError(t, rotate(path, 4))
	}
	for name, want := range map[string]string{path: "d\n", path + ".1": "b\nthird\n"} {
		text, err := os.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, want, string(text))
	}
}
