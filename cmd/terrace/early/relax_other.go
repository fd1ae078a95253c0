//go:build !linux

package early

func relax() {}
