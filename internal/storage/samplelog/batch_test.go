package samplelog

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/segment"
)

func batchOf(all ...series.Series) *Batch {
	batch := new(Batch)
	for _, one := range all {
		for len(one.Samples) > 0 {
			taken := batch.Add(one)
			one.Samples = one.Samples[taken:]
		}
	}
	return batch
}

func mixedSeries() series.Series {
	mixed := floats(`mixed{instance="i"}`, math.Copysign(0, -1), 1)
	h := must(segment.NormalHistogram(tsdbutil.GenerateTestGaugeFloatHistogram(1)))
	mixed.Samples = append(mixed.Samples, series.Sample{T: 2, F: 0.1}, series.Sample{T: 9, H: h}, series.Sample{T: 10, F: 0.1})
	return mixed
}

func TestABatchIsImportedAsItWasGathered(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		long := floats(`long{host="h"}`, 1, every(second, 0, 3*hour)...)
		all := []series.Series{floats(`z`, 1, 5), mixedSeries(), long}
		batch := batchOf(all...)
		variants := []metadata.Metadata{{Help: "new"}, {Help: "old"}}
		batch.Describe("long", variants[1])
		batch.Describe("long", variants[0])
		count := int64(len(long.Samples) + 5)
		for _, want := range []ImportResult{{Added: count}, {Repeated: count}} {
			require.Equal(w.t, want, must(w.ImportBatch(w.ctx, batch.Encode())))
			w.requireStored(all...)
			var stored []metadata.Metadata
			for _, d := range w.look().Metadata("long")["long"] {
				stored = append(stored, d.Metadata)
			}
			require.Equal(w.t, variants, stored)
			time.Sleep(2 * reorderEvery)
		}
	})
}

func FuzzABatchIsImportedWholeOrRefused(f *testing.F) {
	batch := batchOf(mixedSeries(), floats(`m{host="h"}`, 1, 1, 2))
	batch.Describe("m", metadata.Metadata{Help: "help"})
	f.Add(batch.Encode())
	f.Add(batch.Encode()[:60])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		synctest.Test(t, func(t *testing.T) {
			w := &world{t: t, ctx: t.Context(), memory: buckettest.NewMemory(), config: manual}
			w.settings = objectlog.Settings{Logs: 1, SourceLabels: plan.DefaultSourceLabels()}
			w.takeOver()
			result, err := w.ImportBatch(w.ctx, encoded)
			if err != nil {
				result = ImportResult{}
			}
			q := must(w.look().Querier(math.MinInt64, math.MaxInt64))
			defer q.Close()
			var stored []series.Sample
			set := q.Select(w.ctx, true, nil)
			for set.Next() {
				stored = must(blocks.AppendSamples(stored, set.At().Iterator(nil)))
			}
			require.NoError(t, set.Err())
			require.Len(t, stored, int(result.Added))
		})
	})
}
