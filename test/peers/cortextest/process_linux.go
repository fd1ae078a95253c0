package cortextest

import "syscall"

// dieWithParent keeps a test that times out from leaving replicas behind. In the test's own process group,
// a replica that is stopped would get SIGHUP when the shell that started the test ends.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
