package wire

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAReplyIsSentAtTheRateThatItsCallerStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, 4<<20+pacedBurst)
		for rate, want := range map[int64]time.Duration{0: 0, 1 << 20: 4 * time.Second} {
			request, response, began := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder(), time.Now()
			sendRate(WithRate(t.Context(), rate), request.Header)
			writeAtRate(response, request, body)
			require.InDelta(t, want, time.Since(began), float64(time.Millisecond))
			require.Equal(t, len(body), response.Body.Len())
		}
	})
}
