package wire

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPeerThatKeepsSendingNeedNotAnswerPings(t *testing.T) {
	for name, sending := range map[string]bool{"sending": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A reply trickles in, as over a slow link, and no ping's reply gets past it.
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !sending || r.URL.Path == prefix+Ping.Name {
					<-r.Context().Done()
					return
				}
				for end := time.Now().Add(pingEvery + pingTimeout + time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
					_, _ = w.Write([]byte{0})
					_ = http.NewResponseController(w).Flush()
				}
			}))
			server.EnableHTTP2 = true
			server.StartTLS()
			defer server.Close()
			transport, _ := server.Client().Transport.(*http.Transport)
			transport.MaxConnsPerHost = 1
			transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				return Watchable(conn), err
			}
			_, err := NewWatcher(HTTPTransport{Client: server.Client()}).RoundTrip(t.Context(), Peer{ID: "a", URL: server.URL}, "history", nil)
			if sending {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "does not answer")
			}
		})
	}
}
