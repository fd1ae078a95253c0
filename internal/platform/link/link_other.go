//go:build !linux

package link

func socketState(uintptr) state { return state{} }

func useBBR(uintptr) {}
