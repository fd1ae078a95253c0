package cortextest

import "syscall"

// dieWithParent keeps a test that times out from leaving replicas behind.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
