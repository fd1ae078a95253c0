package evaluate_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// No account is charged for a stand-in's selectors, so they must be small beside the 64 MiB that an aggregator has to spare.
func TestSelectorsOfLongNamesTakeLittleMemory(t *testing.T) {
	xfail.Always(t, "a stand-in compiles its sources' names into patterns, which can take an aggregator past its ceiling")
	// These are the 2 MiB of names that one call may have.
	sources := make([]plan.Source, 140)
	for i := range sources {
		sources[i] = plan.Source(fmt.Sprint("host=", i, ".", strings.Repeat("x", 15_000)))
	}

	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	selectors := evaluate.Select(plan.DefaultSourceLabels(), sources)
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(selectors)
	runtime.KeepAlive(sources)

	require.Less(t, int64(after.HeapAlloc)-int64(before.HeapAlloc), int64(16<<20))
}
