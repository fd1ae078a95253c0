package rig

import (
	"errors"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// DieWithParent stops a child even if this process is killed. Its own process group keeps a terminal's
// interrupt from stopping it before this process has finished with it.
func DieWithParent() *syscall.SysProcAttr { return withParent(syscall.SIGTERM) }

func withParent(end syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: end}
}

func inNamespaces() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
}

func childOf(pid, parent int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.PPID == parent
}

func (c Cores) confine(start func() error) error {
	var set unix.CPUSet
	for _, core := range c {
		set.Set(core)
	}
	return StartOn(set, start)
}

// StartOn calls start, whose child processes inherit a set of cores. Servers size their workers as they start, so moving them later would not do.
func StartOn(set unix.CPUSet, start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var was unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &was), unix.SchedSetaffinity(0, &set)); err != nil {
		return err
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &was))
}
