package agent

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"strings"
	"time"
)

const (
	gcPercent = 50
	// An agent that allocates burstBytes within a settleInterval is doing more than keeping up.
	settleInterval = 20 * time.Second
	burstBytes     = 16 << 20
)

// TuneRuntime makes the process a modest guest on its host. The Go runtime's own variables override it.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" { // each further processor costs memory and wake-ups
		runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") { // the heap profile's tables only grow
		runtime.MemProfileRate = 0
	}
}

// releaseAfterBursts returns memory to the system once start-up, a backlog or a backfill is over.
// An agent at rest collects so seldom that the runtime would keep it for many minutes.
func releaseAfterBursts(ctx context.Context) {
	allocated := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var before uint64
	for wasBusy := true; sleep(ctx, settleInterval, nil) == nil; {
		runtimemetrics.Read(allocated)
		now := allocated[0].Value.Uint64()
		busy := now-before >= burstBytes
		if wasBusy && !busy {
			runtime.GC() // a pool lets go of its buffers only in the second collection
			debug.FreeOSMemory()
		}
		before, wasBusy = now, busy
	}
}
