package agent

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/await"
)

const (
	gcPercent = 50
	// An agent that allocates burstBytes within a settleInterval is doing more than keeping up.
	settleInterval = 10 * time.Second
	burstBytes     = 12 << 20
	// besidesBudget is how far past its budget garbage may take an agent.
	besidesBudget = 44 << 20
)

// TuneRuntime makes the process a modest guest on its host, until ctx ends. The Go runtime's own variables override it.
func TuneRuntime(ctx context.Context, budget int64) {
	setProcessors(1)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") { // the heap profile's tables only grow
		runtime.MemProfileRate = 0
	}
	limitMemory(budget)
	go followLoad(ctx, budget)
}

// limitMemory has the collector work harder near the budget. An agent with very many series holds more than that
// for good and would collect without end, so the limit stays above what is live.
func limitMemory(budget int64) {
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	if runtimemetrics.Read(live); os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(budget+besidesBudget, int64(live[0].Value.Uint64())/4*5+16<<20))
	}
}

func setProcessors(n int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(n, runtime.NumCPU()))
	}
}

// followLoad gives a busy agent a second processor, which at rest would only cost memory and wake-ups.
// Once start-up, a backlog or a backfill is over, it returns memory to the system: an agent at rest collects
// so seldom that the runtime would keep it for many minutes.
func followLoad(ctx context.Context, budget int64) {
	allocated := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var before uint64
	for wasBusy := true; await.Sleep(ctx, settleInterval); {
		runtimemetrics.Read(allocated)
		now := allocated[0].Value.Uint64()
		busy := now-before >= burstBytes
		if busy {
			setProcessors(2)
		} else if wasBusy {
			setProcessors(1)
			runtime.GC() // a pool lets go of its buffers only in the second collection
			debug.FreeOSMemory()
		}
		limitMemory(budget)
		before, wasBusy = now, busy
	}
}
