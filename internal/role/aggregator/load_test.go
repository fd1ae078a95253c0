package aggregator

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// replyMeter adds up the bodies of replies.
type replyMeter struct {
	http.ResponseWriter
	bytes *int64
}

func (m replyMeter) Write(data []byte) (int, error) {
	*m.bytes += int64(len(data))
	return m.ResponseWriter.Write(data)
}

func TestAShardsTableLoadsWithinTheRoomThatItsSourcesCountFor(t *testing.T) {
	inWorld(t, func(w *world) {
		const pods, kinds, metrics = 90, 3, 400
		client, want := w.raw.Client(wire.Agent, "a"), map[plan.Source]pane.Metrics{}
		for pod := range pods {
			var scrape []series.Series
			var names []string
			for n := range metrics {
				names = append(names, fmt.Sprint("m", pod%kinds+n))
				scrape = append(scrape, sample(names[n], fmt.Sprint(pod), w.at, 1))
			}
			appended, err := client.Append(w.Context(), storeapi.Write{Writer: w.agent("a").writer, Series: scrape})
			require.NoError(w, err)
			want[appended.Receipts[0].Source] = pane.MetricsOf(names...)
		}
		var sent int64
		w.raw.Net.Wrap(storetest.Host, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, storeapi.Sources.Name) {
					out = replyMeter{out, &sent}
				}
				next.ServeHTTP(out, r)
			})
		})
		w.round()

		table := w.shards[0].table
		require.Positive(w, sent)
		require.Less(w, sent, table.bytes/2)
		require.Len(w, table.sources, pods)
		for _, src := range table.sources {
			require.Equal(w, want[src.name], src.metrics)
		}
	})
}
