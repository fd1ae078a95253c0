package rawclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestAStoreIsRefusedOnlyWhileTheLeaderUsesAnother(t *testing.T) {
	store, ours := newStandard(t), time.Now().Truncate(time.Millisecond)
	held := plan.Position(ours.UnixMilli())
	require.NoError(t, stampedStore(t, store).Pulse(t.Context(), 0, Verdict{Position: held}))
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", store.server.Listener.Addr().String()
		},
		ModifyResponse: func(resp *http.Response) error {
			resp.Header.Set(RunHeader, ours.Format(time.RFC3339Nano))
			return nil
		},
	})
	defer proxy.Close()
	r, err := Dial(Config{URL: proxy.URL})
	require.NoError(t, err)
	var (
		mu      sync.Mutex
		started int64
		pulse   plan.Position
	)
	bound(r, "ours").Follow(func(context.Context, time.Time) (int64, plan.Position) {
		mu.Lock()
		defer mu.Unlock()
		return started, pulse
	})
	read := func() error {
		_, err := r.LastPulse(t.Context(), 0, held)
		return err
	}
	require.NoError(t, read(), "no controller answers")

	another, lacking := ours.UnixMilli()+5, held+1000
	for _, step := range []struct {
		name    string
		started int64
		pulse   plan.Position
		want    error
	}{
		{"the leader has yet to accept this start", another, held, nil},
		{"it uses another store", another, lacking, ErrFormerStore},
		{"and has fallen silent", 0, 0, ErrFormerStore},
		{"it has come back to this one", ours.UnixMilli(), lacking, nil},
	} {
		mu.Lock()
		started, pulse = step.started, step.pulse
		mu.Unlock()
		c := r.guard.compared
		c.mu.Lock()
		c.due = time.Now().Add(-time.Second)
		c.mu.Unlock()
		_ = read() // it starts the next comparison, and gets the verdict before
		require.Eventually(t, func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return !c.due.IsZero()
		}, time.Minute, time.Millisecond)
		require.ErrorIs(t, read(), step.want, step.name)
	}
}
