package scraper

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

func TestAScrapeWithoutRoomFails(t *testing.T) {
	var many strings.Builder
	for i := range 30_000 {
		fmt.Fprintf(&many, "m{i=\"%d\"} 1\n", i)
	}
	for name, c := range map[string]struct {
		page string
		// taken is what other requests hold of 32 MiB.
		taken int64
	}{
		"a page past an eighth of the ceiling": {page: strings.Repeat("# comment\n", 500_000)},
		"a page while others have the memory":  {page: strings.Repeat("# comment\n", 300_000), taken: 18 << 20},
		"many series":                          {page: many.String(), taken: 10 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			var large atomic.Bool
			b := newBench(t, func(int64) string {
				if large.Load() {
					return c.page + "n 2"
				}
				return "n 1"
			})
			b.account = memory.New(32 << 20)
			for range c.taken >> 20 {
				require.NoError(t, b.account.Open(memory.Upkeep, func(error) {}).Add(1<<20))
			}
			s, _ := b.start(t.TempDir())
			require.EqualValues(t, 4<<20, s.inForce.ScrapeConfigs[0].BodySizeLimit)
			b.awaitScrapes(1)
			large.Store(true)
			b.await(func() bool {
				return b.hasEnded(counter) && b.account.Usage().Refusals >= min(c.taken, 1) || slices.Contains(b.values(counter), 2)
			})
			require.NotContains(t, b.values(counter), 2.0)
			large.Store(false)
			b.awaitScrapes(2)
			b.await(func() bool { return b.account.Usage().Held < c.taken+1<<20 })
		})
	}
}

func TestEachPageOfATargetThatOffersHTTP2GivesBackItsCharge(t *testing.T) {
	b := newBench(t, func(int64) string { return "" })
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintln(w, strings.Repeat("# comment\n", 1000)+"n 1")
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	b.target, b.account = strings.TrimPrefix(server.URL, "https://"), memory.New(32<<20)
	b.configure("scheme: https, tls_config: {insecure_skip_verify: true}", "")
	b.start(t.TempDir())
	b.awaitScrapes(20)
	require.Less(t, b.account.Usage().Held, int64(300<<10))
}
