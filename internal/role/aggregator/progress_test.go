package aggregator

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

func TestARoundDoesNotWaitForASlowCensus(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		a.write(sample("x", "h", w.at-2*minute, 1))
		a.set(func() { a.dead = true })
		w.raw.Net.Wrap(storetest.Host, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, storeapi.ReadMethod) {
					time.Sleep(20 * time.Second)
				}
				next.ServeHTTP(out, r)
			})
		})
		for range 4 {
			began := time.Now()
			require.NotEmpty(w, w.round().Sources)
			require.Less(w, time.Since(began), 3*time.Second)
			time.Sleep(15 * time.Second)
		}
	})
}

func TestASlowAgentThatAnswersPingsIsNotSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		pull.AgentProgress.Handle(a.handlers, func(ctx context.Context, request pull.ProgressRequest) (pull.ProgressReply, error) {
			await.Sleep(ctx, 10*time.Second)
			return a.progress(ctx, request)
		})
		a.write(sample("x", "h", w.at, 1))
		w.round()
		require.Empty(w, w.late())
	})
}
