package remoteread

import (
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func TestPrometheusGetsALongSeriesInOneFrame(t *testing.T) {
	random, samples := rand.New(rand.NewPCG(9, 3)), make([]series.Sample, 300_000)
	for i := range samples {
		samples[i] = series.Sample{T: int64(i), F: random.Float64()}
	}
	long := &storage.SeriesEntry{
		Lset:             labels.FromStrings("__name__", "m"),
		SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return series.NewIterator(samples, nil) },
	}
	request := Request{Selections: []Selection{{To: int64(len(samples))}}, streamed: true, sorted: true}
	answer := httptest.NewRecorder()
	server := &Server{Log: slog.New(slog.DiscardHandler)}
	require.NoError(t, server.AnswerWith(t.Context(), answer, request, [][]storage.Series{{long}}))
	const checksumBytes = 4
	first, prefix := protowire.ConsumeVarint(answer.Body.Bytes())
	require.Greater(t, int(first), frameBytes)
	require.Equal(t, answer.Body.Len(), prefix+checksumBytes+int(first))
}
