package remoteread

import (
	"bytes"
	"io"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

func chunked(t testing.TB, name string, chunks ...[]int64) *prompb.ChunkedSeries {
	series := &prompb.ChunkedSeries{Labels: []prompb.Label{{Name: model.MetricNameLabel, Value: name}}}
	for _, times := range chunks {
		c := chunkenc.NewXORChunk()
		app, err := c.Appender()
		require.NoError(t, err)
		for _, at := range times {
			app.Append(0, at, 1)
		}
		series.Chunks = append(series.Chunks, prompb.Chunk{MinTimeMs: times[0], MaxTimeMs: times[len(times)-1], Type: prompb.Chunk_XOR, Data: c.Bytes()})
	}
	return series
}

func frame(t testing.TB, series ...*prompb.ChunkedSeries) []byte {
	message, err := (&prompb.ChunkedReadResponse{ChunkedSeries: series}).Marshal()
	require.NoError(t, err)
	return message
}

func drain(set storage.SeriesSet) (map[string][]int64, error) {
	times := map[string][]int64{}
	var it chunkenc.Iterator
	for set.Next() {
		var own []int64
		for it = set.At().Iterator(it); it.Next() != chunkenc.ValNone; {
			own = append(own, it.AtT())
		}
		if it.Err() != nil {
			return nil, it.Err()
		}
		times[set.At().Labels().Get(model.MetricNameLabel)] = own
	}
	return times, set.Err()
}

func TestStream(t *testing.T) {
	first := appendFrame(nil, frame(t, chunked(t, "a", []int64{1, 2, 3}), chunked(t, "b", []int64{2, 4})))
	body := appendFrame(first, frame(t, chunked(t, "b", []int64{3, 4, 5}, []int64{8, 9}), chunked(t, "c", []int64{9})))
	got, err := drain(newStream(bytes.NewReader(body), 2, 8))
	require.NoError(t, err)
	require.Equal(t, map[string][]int64{"a": {2, 3}, "b": {2, 3, 4, 5, 8}, "c": nil}, got)

	for cut := len(first) + 1; cut < len(body); cut++ {
		_, err := drain(newStream(bytes.NewReader(body[:cut]), 2, 8))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
	body[len(body)-1]++
	_, err = drain(newStream(bytes.NewReader(body), 2, 8))
	require.ErrorContains(t, err, "checksum")
}

func FuzzStream(f *testing.F) {
	f.Add(frame(f, chunked(f, "a", []int64{1, 2, 3}, []int64{2, 5})))
	f.Fuzz(func(t *testing.T, message []byte) {
		// The contents of chunks are the TSDB's to decode.
		for set := newStream(bytes.NewReader(appendFrame(nil, message)), 0, 10); set.Next(); {
			require.NotNil(t, set.At())
		}
	})
}
