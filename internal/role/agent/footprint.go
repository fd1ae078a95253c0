package agent

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const (
	gcPercent = 50
	// An agent at rest collects once it has made idleGarbage, between requests. During one, the collection
	// would find its buffers live, and tax its every write of a pointer. It is left idleHeadroom to get there.
	idleGarbage, idleHeadroom = 2 << 20, 4 << 20
	// An agent that allocates burstBytes within a loadCheckInterval, and as much as it holds, is doing more than keeping up.
	loadCheckInterval = 10 * time.Second
	burstBytes        = 12 << 20
	// garbageHeadroom is how far past its budget garbage may take an agent.
	garbageHeadroom = 44 << 20
)

// TuneRuntime adjusts the garbage collector and GOMAXPROCS to keep the process small, until ctx ends. The Go runtime's own variables override it.
func TuneRuntime(ctx context.Context, budget, ceiling int64) {
	setProcessors(1)
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate") { // the heap profile's tables only grow
		runtime.MemProfileRate = 0
	}
	paceCollector(budget, ceiling, readHeap().live)
	go followLoad(ctx, budget, ceiling)
}

// heap has the bytes that were live at the last collection, that have been allocated since, and that ever were.
type heap struct{ live, since, allocated int64 }

func readHeap() heap {
	read := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(read)
	bytes := func(i int) int64 { return int64(read[i].Value.Uint64()) }
	return heap{live: bytes(0), since: bytes(1) - bytes(0), allocated: bytes(2)}
}

// paceCollector leaves a small heap idleHeadroom, and has the collector work harder near the budget.
func paceCollector(budget, ceiling, live int64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(max(gcPercent, 100*idleHeadroom/max(live, idleHeadroom))))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(garbageLimit(budget, live), memory.CollectorLimit(ceiling)))
	}
}

// garbageLimit stays above what is live, or the collector would never stop. An agent with very many series holds far more
// than its budget for good, and each of its scrapes adds half as much again. So only gcPercent and the ceiling pace that one.
func garbageLimit(budget, live int64) int64 {
	if live > budget+garbageHeadroom {
		return math.MaxInt64
	}
	return max(budget+garbageHeadroom, live/4*5+16<<20)
}

func setProcessors(n int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(n, runtime.NumCPU()))
	}
}

// followLoad gives a busy agent a second processor, which at rest would only cost memory and wake-ups.
// Once start-up, a backlog or a backfill is over, it returns memory to the system: an agent at rest collects
// so seldom that the runtime would keep it for many minutes.
func followLoad(ctx context.Context, budget, ceiling int64) {
	var before heap
	for wasBusy := true; await.Sleep(ctx, loadCheckInterval); {
		now := readHeap()
		busy := now.allocated-before.allocated >= max(burstBytes, before.live)
		switch {
		case busy:
			setProcessors(2)
		case wasBusy:
			setProcessors(1)
			runtime.GC() // a pool lets go of its buffers only in the second collection
			debug.FreeOSMemory()
			now = readHeap()
		case now.since >= max(idleGarbage, now.live/2) && os.Getenv("GOGC") == "":
			runtime.GC()
			now = readHeap()
		}
		if now.live != before.live {
			paceCollector(budget, ceiling, now.live)
		}
		before, wasBusy = now, busy
	}
}
