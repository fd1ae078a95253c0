package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

func TestAnEarlierReleaseIsRefusedOnlyTheReadsThatMayMeetDrafts(t *testing.T) {
	inWorld(t, 1, oneNode, func(t *testing.T, w *world) {
		sent, recorded := point("sent", now(), 1), point("recorded", now(), 1)
		recorded.Labels = replica.Draft(recorded.Labels, "rule", 0)
		require.Empty(t, w.agent("agent").write(sent, recorded, scrapeOf("a", "m", now(), 1)).Refusals)
		layout, err := w.admin().Layout(t.Context())
		require.NoError(t, err)

		readAs := func(format int, of labels.Labels) error {
			scope := storeapi.Scope{Sources: []plan.Source{layout.SourceLabels.Of(of)}, ReplicasFormat: format}
			preface, err := storeapi.Preface(storeapi.Envelope[storeapi.Scope]{Store: layout.Store, Request: scope})
			require.NoError(t, err)
			message, err := (&prompb.ReadRequest{Queries: []*prompb.Query{remoteread.NewQuery(0, now(), []*labels.Matcher{everything})}}).Marshal()
			require.NoError(t, err)
			transport := wire.HTTPTransport{Client: w.net.Client(wire.Identity{Role: wire.Engine, ID: "old"})}
			body := bytes.NewReader(slices.Concat(preface, snappy.Encode(nil, message)))
			response, err := transport.Open(t.Context(), wire.Peer{URL: "http://a"}, storeapi.ReadMethod, "", body)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
		require.ErrorContains(t, readAs(0, recorded.Labels), "upgrade the node or program")
		require.NoError(t, readAs(replica.FormatVersion, recorded.Labels))
		require.NoError(t, readAs(0, sent.Labels))
		require.NoError(t, readAs(0, scrapeOf("a", "m", now(), 1).Labels))
	})
}
