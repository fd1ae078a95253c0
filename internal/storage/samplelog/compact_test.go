package samplelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergedBlocksLeaveTheCache(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		time.Sleep(5 * time.Hour)
		times := []int64{at, at + 1, now()}
		for _, t := range times {
			w.put("a", floats(`cpu{host="h"}`, 1, t))
			w.must(w.Cut)
		}
		cache := w.resources.config.Cache
		read(w.t, w.look(), times[2], times[2])
		ofNewest := cache.Bytes()
		w.requireStored(floats(`cpu{host="h"}`, 1, times...))
		require.Greater(w.t, cache.Bytes(), ofNewest)

		w.must(w.Compact)
		require.Equal(w.t, 2, w.Stats().Blocks)
		require.Equal(w.t, ofNewest, cache.Bytes())
	})
}
