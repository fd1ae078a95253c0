package rig

import (
	"errors"
	"os"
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

// Set returns the cores as the kernel takes them.
func (c Cores) Set() (set unix.CPUSet) {
	for _, core := range c {
		set.Set(core)
	}
	return set
}

func (c Cores) confine(start func() error) error { return StartOn(c.Set(), start) }

// Pin moves every thread of some processes. One that has ended is passed over.
func Pin(set unix.CPUSet, pids ...int) error {
	// The second pass catches threads that began during the first.
	for range 2 {
		for _, pid := range pids {
			threads, err := procfs.AllThreads(pid)
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
			for _, thread := range threads {
				if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
			}
		}
	}
	return nil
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
