package aggregator

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// requestMeter adds up the bodies of requests.
type requestMeter struct {
	next  http.RoundTripper
	bytes atomic.Int64
}

func (m *requestMeter) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	m.bytes.Add(int64(len(body)))
	r.Body = io.NopCloser(bytes.NewReader(body))
	return m.next.RoundTrip(r)
}

// As patterns, these names would take many times their size.
func TestAStandInNamesLongSourcesOnlyInItsScope(t *testing.T) {
	inWorld(t, func(w *world) {
		const count, length = 140, 15_000
		var sources []plan.Source
		for i := range count {
			sources = append(sources, plan.Source("host="+inFirstLog(fmt.Sprint(i, ".", strings.Repeat("x", length)))))
		}
		caller := w.raw.Net.Client(wire.Identity{Role: wire.Aggregator, ID: "self"})
		meter := &requestMeter{next: caller.Transport}
		caller.Transport = meter
		client, err := storeapi.NewClient(storeapi.Config{Addresses: []string{storetest.URL}, HTTP: caller})
		require.NoError(w, err)

		of := scope{client, w.plan.SourceLabels, storeapi.ReadOptions{Sources: sources}}
		wants := []pull.Want{{Key: w.plan.Summaries[0].Key, Span: pane.Span{From: w.at, To: w.at}}}
		results := w.standIns.panes(of, samples.Edition{}, w.standIns.evaluator)(w.Context(), w.plan, wants)
		require.Nil(w, results[0].Err)
		require.InEpsilon(w, count*length, meter.bytes.Load(), 0.1)
	})
}
