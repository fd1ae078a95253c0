//go:build !linux

package link

func socketState(uintptr) state { return state{} }

func limitUnsent(uintptr, int) {}

func useBBR(uintptr) {}
