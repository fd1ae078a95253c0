package samplelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

func TestANewOwnerCountsQuietSeriesTowardsAQuota(t *testing.T) {
	for name, inBlocks := range map[string]bool{"in the tail": false, "in blocks": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				w.limit(cardinality.Limits{SeriesPerTeam: 8})
				w.put("a", numbered(0, 4, now(), alike("host", "quiet", "team", "x"))...)
				w.put("a", numbered(0, 4, now(), alike("host", "busy", "team", "x"))...)
				if inBlocks {
					w.must(w.Cut)
				}
				w.restart()
				w.put("a", numbered(0, 1, now()+1, alike("host", "busy", "team", "x"))...)
				time.Sleep(time.Minute)
				require.Equal(w.t, map[string]int64{"x": 8}, w.Teams())
				require.Len(w.t, w.write(numbered(0, 3, now(), alike("host", "new", "team", "x"))...), 3)
				require.Empty(w.t, w.write(numbered(0, 4, now(), alike("host", "quiet", "team", "x"))...))
			})
		})
	}
}

func TestASilentSourceCountsTowardsAQuotaForAnHour(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerTeam: 4})
		w.put("a", numbered(0, 4, now(), alike("host", "silent", "team", "x"))...)
		w.must(w.Cut)
		for range 2 {
			time.Sleep(25 * time.Minute)
			require.Len(w.t, w.write(numbered(0, 3, now(), alike("host", "new", "team", "x"))...), 3)
			w.restart()
		}
		time.Sleep(12 * time.Minute)
		w.put("a", numbered(0, 4, now(), alike("host", "new", "team", "x"))...)
	})
}
