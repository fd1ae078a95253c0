package remotewrite

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

func compress(t *testing.T, name string, message []byte) []byte {
	var out bytes.Buffer
	var w io.WriteCloser = gzip.NewWriter(&out)
	if name == "zstd" {
		w, _ = zstd.NewWriter(&out)
	}
	_, err := w.Write(message)
	require.NoError(t, err)
	require.NoError(t, w.Close())
	return out.Bytes()
}

func TestOtherEncodings(t *testing.T) {
	message, err := snappy.Decode(nil, body(t, typeV2, on("a", series.Sample{T: now, F: 7})))
	require.NoError(t, err)
	for _, name := range []string{"gzip", "zstd"} {
		f, whole := newFixture(Limits{DecodedBytes: 1 << 20}), compress(t, name, message)
		w := post(f, typeV2, whole, "Content-Encoding", name)
		require.Equal(t, http.StatusNoContent, w.Code, w.Body)
		require.Equal(t, "1", written(w)[0])
		for _, bad := range [][]byte{whole[:len(whole)-1], message, nil} {
			require.Equal(t, http.StatusBadRequest, post(f, typeV2, bad, "Content-Encoding", name).Code, name)
		}
		bomb := compress(t, name, make([]byte, 2<<20))
		require.Equal(t, http.StatusRequestEntityTooLarge, post(f, typeV2, bomb, "Content-Encoding", name).Code, name)
	}
}

func TestA415NamesWhatIsTaken(t *testing.T) {
	w := post(newFixture(Limits{}), typeV2+";mode=sideways", nil)
	require.Equal(t, http.StatusUnsupportedMediaType, w.Code)
	require.Contains(t, w.Header().Get("Accept"), v2.name)
	require.Contains(t, w.Header().Get("Accept-Encoding"), "zstd")
}

func TestZstdFramesThatStateTheirSizes(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithSingleSegment(true))
	require.NoError(t, err)
	part := bytes.Repeat([]byte("series "), 50_000)
	var frames []byte
	for count := 1; count <= 3; count++ {
		frames = encoder.EncodeAll(part, frames)
		size, err := measureZstd(frames, 8<<20, nil)
		require.NoError(t, err)
		message, err := expandZstd(make([]byte, size), frames)
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat(part, count), message)
	}
}
