package api

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/link"
)

func TestOnlyFarClientsThatAskGetGzip(t *testing.T) {
	for _, c := range []struct {
		roundTrip  time.Duration
		asks, gets bool
	}{{time.Millisecond, true, false}, {farAway, true, true}, {farAway, false, false}} {
		for _, text := range []string{strings.Repeat("[1,2],", 1000), strings.Repeat("[1,2],", flushAt)} {
			server := httptest.NewUnstartedServer(compressedIfFar(handler(func(w http.ResponseWriter, _ *http.Request) error {
				out := newEncoder(w, http.StatusOK)
				out.raw(text)
				out.spill()
				out.close()
				return nil
			}), func(ctx context.Context) time.Duration {
				assert.Equal(t, runtime.GOOS == "linux", link.RoundTrip(ctx) > 0, "the kernel's figure is known behind TLS too")
				return c.roundTrip
			}))
			server.Config.ConnContext = link.WithConn
			server.StartTLS()
			t.Cleanup(server.Close)
			server.Client().Transport.(*http.Transport).DisableCompression = !c.asks
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
			require.NoError(t, err)
			response, err := server.Client().Do(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, c.gets, response.Uncompressed)
			require.Equal(t, text, string(body))
		}
	}
}
