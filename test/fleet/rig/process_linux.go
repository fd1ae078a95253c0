package rig

import (
	"syscall"

	"github.com/prometheus/procfs"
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
