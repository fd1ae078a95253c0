package port

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
)

// lowestPort keeps drawn ports clear of well-known ones.
const lowestPort, highestPort = 10_000, 65_535

// portRange includes both ends.
type portRange struct{ low, high int }

// outgoingPorts are those that the kernel gives to outgoing connections. A node that listened on one could find it
// taken when it starts or restarts.
var outgoingPorts = sync.OnceValue(func() portRange {
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var r portRange
	if err == nil {
		_, err = fmt.Sscan(string(text), &r.low, &r.high)
	}
	if err != nil {
		return portRange{32_768, highestPort} // covers the defaults of other systems
	}
	return r
})

// drawOutside returns a random port, which is outside r unless r leaves too few.
func (r portRange) drawOutside() int {
	below, above := max(0, r.low-lowestPort), highestPort-max(r.high, lowestPort-1)
	if below+above < 1000 {
		return lowestPort + rand.IntN(highestPort-lowestPort+1)
	}
	i := rand.IntN(below + above)
	if i < below {
		return lowestPort + i
	}
	return highestPort - (i - below)
}
