package remotewrite

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// unsent is a body that never arrives. It notes the room that was made for it.
type unsent struct{ room int }

func (u *unsent) Read(into []byte) (int, error) {
	u.room = max(u.room, len(into))
	return 0, io.ErrUnexpectedEOF
}

func TestABodyGetsNoRoomBeforeItArrives(t *testing.T) {
	body := &unsent{}
	req := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body)
	req.ContentLength = smallBody
	Handler(nil, Limits{}).ServeHTTP(httptest.NewRecorder(), req)
	require.Positive(t, body.room)
	require.LessOrEqual(t, body.room, 16<<10)
}
