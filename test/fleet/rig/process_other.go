//go:build !linux

package rig

import "syscall"

// DieWithParent does nothing outside Linux.
func DieWithParent() *syscall.SysProcAttr { return nil }

func withParent(syscall.Signal) *syscall.SysProcAttr { return nil }

// inNamespaces leaves Isolate to fail, as there is no /proc either.
func inNamespaces() *syscall.SysProcAttr { return nil }

// childOf trusts the endpoints file where there is no /proc.
func childOf(pid, _ int) bool { return pid > 0 }

// confine leaves processes on all cores outside Linux.
func (Cores) confine(start func() error) error { return start() }
