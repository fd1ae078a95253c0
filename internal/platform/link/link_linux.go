package link

import (
	"time"

	"golang.org/x/sys/unix"
)

func socketState(fd uintptr) (s state) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return s
	}
	s.hungUp = info.State != unix.BPF_TCP_ESTABLISHED
	// All ones means that nothing has been measured yet.
	if info.Min_rtt != ^uint32(0) {
		s.roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
	}
	return s
}

// useBBR chooses a congestion control that keeps its window through a pause. The kernel may lack it, or not allow it.
func useBBR(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
