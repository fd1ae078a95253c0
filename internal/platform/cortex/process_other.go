//go:build !linux

package cortex

import "syscall"

func dieWithParent() *syscall.SysProcAttr { return nil }
