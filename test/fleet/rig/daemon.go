package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Daemon is a process that outlives the one that starts it. The value is the path of the file that names it, by its
// pid and the time of its start. So no signal reaches a stranger who has got that pid since. It needs Linux.
type Daemon string

// identify returns nothing for a process that has ended.
func identify(pid int) string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	stat, err := process.Stat()
	if err != nil || stat.State == "Z" {
		return ""
	}
	return fmt.Sprintln(pid, stat.Starttime)
}

// pid returns 0 unless the process is running.
func (d Daemon) pid() (pid int) {
	text, err := os.ReadFile(string(d))
	if err != nil {
		return 0
	}
	_, err = fmt.Sscan(string(text), &pid)
	if err != nil || identify(pid) != string(text) {
		return 0
	}
	return pid
}

// Running reports whether the process has yet to end.
func (d Daemon) Running() bool { return d.pid() != 0 }

// Start runs a command, unless the daemon is running, and appends its output to a file.
func (d Daemon) Start(ctx context.Context, logFile string, command ...string) error {
	if d.Running() {
		return nil
	}
	process := exec.CommandContext(context.WithoutCancel(ctx), command[0], command[1:]...)
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	child, err := Spawn(process, logFile)
	if err != nil {
		return err
	}
	return os.WriteFile(string(d), []byte(identify(child.PID())), 0o644)
}

// Signal sends a signal, if the process is running.
func (d Daemon) Signal(signal syscall.Signal) error {
	pid := d.pid()
	if pid == 0 {
		return nil
	}
	return syscall.Kill(pid, signal)
}

// SignalNode sends a signal to a node that the daemon supervises.
func (d Daemon) SignalNode(node Process, signal syscall.Signal) error {
	parent := d.pid()
	if parent == 0 || !childOf(node.PID, parent) {
		return fmt.Errorf("%s is not running as pid %d", node.ID, node.PID)
	}
	return syscall.Kill(node.PID, signal)
}

// Wait returns once the process has ended.
func (d Daemon) Wait(ctx context.Context) error {
	for d.Running() {
		if !await.Sleep(ctx, pollEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// Stop ends the process with SIGTERM, even if it is paused.
func (d Daemon) Stop(ctx context.Context) error {
	_, _ = d.Signal(syscall.SIGTERM), d.Signal(syscall.SIGCONT) // They fail only if the process has ended.
	return d.Wait(ctx)
}
