//go:build !linux

package cortextest

import "syscall"

func dieWithParent() *syscall.SysProcAttr { return nil }
