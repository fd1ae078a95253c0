package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

func TestLateSamplesThatCanFillAChunkGoToAForeignStoreTwice(t *testing.T) {
	for name, c := range map[string]struct {
		age          time.Duration
		writes, each int64
		again        bool
	}{
		"history":                    {3 * time.Hour, 1, 130, true},
		"history in small writes":    {3 * time.Hour, 13, 10, true},
		"a few late samples":         {3 * time.Hour, 2, 10, false},
		"a backlog that is in order": {10 * time.Minute, 1, 130, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, w *world) {
				w.foreign = true
				h := w.host("a")
				h.steady("one", time.Minute)
				all := point("history", "one", 0, 0)
				all.Samples = nil
				for i := range c.writes * c.each {
					all.Samples = append(all.Samples, rawclient.Sample{T: ago(c.age) + i})
				}
				for i := range c.writes {
					h.write(rawclient.Series{Labels: all.Labels, Samples: all.Samples[i*c.each:][:c.each]})
				}
				w.loseSamples(rawclient.NewMemory()) // as a compaction does, which no marker shows
				calls := w.count(nil)
				pass(3 * time.Minute)
				held, err := rawclient.Compare(t.Context(), w.store(), []rawclient.Series{all}, rawclient.Hull([]rawclient.Series{all}), false)
				require.NoError(t, err)
				require.Equal(t, c.again, len(held[0].Absent) == 0)
				calls()
				pass(10 * time.Minute)
				require.Zero(t, calls()["raw series"], "twice is all")
			})
		})
	}
}
