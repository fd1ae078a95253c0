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

// limitUnsent makes writes wait while the kernel holds so many bytes that it has not sent. 0 restores the system's limit.
// Without it a trial only takes longer to fail.
func limitUnsent(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}

// useBBR chooses a congestion control that keeps its window through a pause. The kernel may lack it, or not allow it.
func useBBR(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
