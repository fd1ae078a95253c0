package api

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/link"
)

// points serves so many points, and returns their text.
func points(n int) (http.Handler, string) {
	point := func(i int) string { return fmt.Sprintf(`[%d,"0.%d"],`, 1799145600+60*i, i*i%41) }
	var whole strings.Builder
	for i := range n {
		whole.WriteString(point(i))
	}
	return compressed(handler(func(w http.ResponseWriter, _ *http.Request) error {
		out := newEncoder(w, http.StatusOK)
		for i := 0; i < n && out.spill(); i++ {
			out.raw(point(i))
		}
		out.close()
		return nil
	})), whole.String()
}

// line takes a response at some speed.
type line struct {
	*httptest.ResponseRecorder
	mbit int
}

func (l line) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)*8) * time.Microsecond / time.Duration(l.mbit))
	return l.ResponseRecorder.Write(p)
}

// shareSent returns the bytes that went over a line, as a share of the text.
func shareSent(t *testing.T, n, mbit int, change func(*http.Request)) float64 {
	serve, want := points(n)
	request, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), line{httptest.NewRecorder(), mbit}
	request.Header.Set("Accept-Encoding", "gzip")
	if change != nil {
		change(request)
	}
	serve.ServeHTTP(w, request)
	body := w.Body.Bytes()
	if w.Header().Get("Content-Encoding") == "gzip" {
		r, err := gzip.NewReader(bytes.NewReader(body))
		require.NoError(t, err)
		body, err = io.ReadAll(r)
		require.NoError(t, err)
	}
	require.Equal(t, want, string(body))
	require.Equal(t, "Accept-Encoding", w.Header().Get("Vary"))
	return float64(w.Body.Len()) / float64(len(want))
}

func TestCompressionFollowsTheLink(t *testing.T) {
	const small, large, fast, slow = 1000, 100_000, 10_000, 500
	header := func(name, value string) func(*http.Request) {
		return func(r *http.Request) { r.Header.Set(name, value) }
	}
	synctest.Test(t, func(t *testing.T) {
		for _, proxy := range []func(*http.Request){header("X-Forwarded-For", "192.0.2.1"), header("Via", "1.1 edge"), func(r *http.Request) { r.ProtoMinor = 0 }} {
			assert.Less(t, shareSent(t, large, fast, proxy), 0.2, "a proxy hides its client's link")
			assert.Less(t, shareSent(t, small, fast, proxy), 0.2)
		}
		for _, refusal := range []string{"", "br", "gzip;q=0", "deflate, GZIP ; q=0.0", "gzip2"} {
			assert.Equal(t, 1.0, shareSent(t, large, slow, header("Accept-Encoding", refusal)), refusal)
		}

		assert.InDelta(t, 0.27, shareSent(t, large, slow, header("Accept-Encoding", "br, GZip;q=0.5")), 0.06, "the first answer is compressed once the link falls behind")
		assert.Equal(t, 1.0, shareSent(t, small, slow, nil), "one failed trial may be chance")
		for range 8 {
			time.Sleep(time.Minute)
			shareSent(t, large, slow, nil)
		}
		time.Sleep(time.Second)
		assert.Less(t, shareSent(t, large, slow, nil), 0.2, "a link that is known to be slow gets no trial")
		assert.Less(t, shareSent(t, small, slow, nil), 0.2)
		time.Sleep(time.Minute)
		assert.InDelta(t, 1, shareSent(t, large, fast, nil), 0.001, "over a link that has become fast, inflating would take longer than it saves")
		assert.InDelta(t, 1, shareSent(t, large, 1500, nil), 0.001, "and its client may then be slow for a moment")
	})
}

// A tunnel on loopback adds no header. It shows a slow client only by ceasing to read.
func TestASlowReaderOnLoopbackGetsCompression(t *testing.T) {
	serve, want := points(1_000_000)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, runtime.GOOS == "linux", link.RoundTrip(r.Context()) > 0, "the kernel's figure is known behind TLS too")
		serve.ServeHTTP(w, r)
	}))
	server.Config.ConnContext = link.WithConn
	server.StartTLS()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	request.Header.Set("Accept-Encoding", "gzip")
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var sent bytes.Buffer
	for err == nil {
		time.Sleep(5 * time.Millisecond)
		_, err = io.CopyN(&sent, response.Body, 64<<10)
	}
	require.Less(t, sent.Len(), len(want)/2)
	r, err := gzip.NewReader(&sent)
	require.NoError(t, err)
	body, err := io.ReadAll(r)
	require.NoError(t, err)
	require.True(t, want == string(body))
}
