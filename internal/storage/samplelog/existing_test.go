package samplelog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// A sender repeats a write whose answer it missed, and cannot make it smaller.
func TestARepeatOfManyMetricsDoesNotHoldEveryPageOfItsBlocks(t *testing.T) {
	longtest.Skip(t)
	config := manual
	config.Resources = NewResources(ResourceConfig{Bytes: 64 << 20})
	inWorld(t, config, func(w *world) {
		const metrics, cuts, samples = 8000, 4, 20
		var write Write
		for cut := range int64(cuts) {
			from := now() - hour/2 + cut*samples
			write = Write{Writer: agent("a"), Series: make([]series.Series, metrics)}
			for i := range write.Series {
				write.Series[i] = floats(fmt.Sprintf(`m%d{host="h"}`, i), 0, every(1, from, from+samples-1)...)
				for j := range write.Series[i].Samples {
					write.Series[i].Samples[j].F = 1 / float64(1+i+j)
				}
			}
			w.send(write)
			w.must(w.Cut)
		}
		// The write itself takes 7 MiB, and the chunks that it is compared with 3.
		hold := memory.New(23<<20).Open(memory.Upkeep, func(error) {})
		reply, err := w.Write(memory.With(w.ctx, hold), write)
		require.NoError(w.t, err)
		require.Empty(w.t, reply.Refusals)
		require.EqualValues(w.t, metrics*samples, w.Stats().Repeated)
	})
}
