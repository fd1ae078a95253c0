package samplelog

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// pastPods returns a series for each of some pods, which ended days ago.
func pastPods(from, to int) (all []series.Series) {
	for i := from; i < to; i++ {
		name := labels.FromStrings("__name__", fmt.Sprint("m", i%3), "instance", fmt.Sprint("pod-", i))
		all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: now() - 72*hour + int64(i), F: 1}}})
	}
	return all
}

func (w *world) restartWithin(bytes int64) {
	w.config.Resources = NewResources(ResourceConfig{Bytes: bytes})
	w.restart()
}

func TestPastPodsKeepNoLiveHostOut(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, manual, func(w *world) {
		// An upgrade imports with no limit, as release 0.4.0 did. These are twice the room that the owner then has.
		stored := pastPods(0, 20_000)
		must(w.Import(w.ctx, stream(stored...)))
		headers := w.headersAfter(objectlog.Position{})
		w.restartWithin(4 << 20)
		require.Equal(w.t, headers, w.headersAfter(objectlog.Position{}))
		require.Len(w.t, w.look().Head().Shards, 20)

		for _, one := range []series.Series{floats(`up{host="new"}`, 1, now()), floats(`up{instance="pod-7"}`, 1, now())} {
			w.put("a", one)
			stored = append(stored, one)
		}
		past := stored[9]
		w.inEveryForm(func() {
			w.requireStored(stored...)
			require.Len(w.t, w.look().Sources(), 20_001)
			row, _ := w.look().Source("instance=pod-9")
			require.Equal(w.t, spansOf([]int64{past.Samples[0].T}), row.Spans)
		})
		rival := series.Series{Labels: past.Labels, Samples: []series.Sample{{T: past.Samples[0].T, F: 2}}}
		w.send(Write{Writer: agent("a"), Series: []series.Series{rival}, Mending: true, Lost: anyTime})
		w.requireStored(stored...)
	})
}

func TestPastPodsLeaveAShardsRoomToNewHosts(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		writer := header.Writer{ID: "a"} // With no region, it shares its shard with imports.
		first := w.send(Write{Writer: writer, Series: []series.Series{floats(`up{host="first"}`, 1, now())}})
		must(w.Import(w.ctx, stream(pastPods(0, 5000)...)))
		w.SetRoom(header.Room{Shard: first.Receipts[0].Shard, Bytes: 64 << 10})
		require.Empty(w.t, w.send(Write{Writer: writer, Series: []series.Series{floats(`up{host="new"}`, 1, now())}}).Refusals)
	})
}

func TestAnImportOfTooManySourcesIsRefusedWhole(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.restartWithin(4 << 20)
		stored := pastPods(0, 8000)
		must(w.Import(w.ctx, stream(stored...)))
		_, err := w.Import(w.ctx, stream(pastPods(8000, 16_000)...))
		require.ErrorContains(w.t, err, "--max-memory")
		require.EqualValues(w.t, 8000, must(w.Import(w.ctx, stream(stored...))).Repeated)
		w.requireStored(stored...)
		w.put("a", floats(`up{host="new"}`, 1, now()))
	})
}
