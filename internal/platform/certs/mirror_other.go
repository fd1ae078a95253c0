//go:build !linux

package certs

// mirror is the file itself, on a system that has no files in memory.
type mirror struct{}

func (*mirror) set(string) error { return nil }

func (*mirror) path(original string) string { return original }
