package store

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// smallOwner refuses calls of over so many bytes, as an owner with little memory does.
type smallOwner struct {
	next  http.RoundTripper
	bytes int64
}

func (s smallOwner) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.ContentLength <= s.bytes {
		return s.next.RoundTrip(r)
	}
	refusal := httptest.NewRecorder()
	refusal.Header().Set("Content-Type", "application/cbor")
	refusal.WriteHeader(http.StatusInternalServerError)
	err := cbor.NewEncoder(refusal).Encode(wire.Errorf(wire.TooLarge, "too large"))
	return refusal.Result(), err
}

func TestAWriteThatIsTooLargeForItsOwnerIsCutOnlyBetweenSources(t *testing.T) {
	inWorld(t, 1, twoNodes, func(t *testing.T, w *world) {
		caller := w.net.Client(wire.Identity{Role: wire.Admin, ID: "admin"})
		caller.Transport = smallOwner{caller.Transport, 20_000}
		client, err := storeapi.NewClient(storeapi.Config{Addresses: w.addresses, HTTP: caller})
		require.NoError(t, err)
		const small = 10
		var all []series.Series
		for n := range 10_000 {
			host := "large"
			if n%100 < small {
				host = fmt.Sprint(n % 100)
			}
			all = append(all, series.Series{Labels: labels.FromStrings("__name__", "m", "host", host, "n", fmt.Sprint(n)), Samples: []series.Sample{{T: now()}}})
		}
		appended, err := client.AppendPieces(t.Context(), storeapi.Write{}, func(visit func([]series.Series) error) error {
			for piece := range slices.Chunk(all, 1000) {
				require.NoError(t, visit(piece))
			}
			return nil
		})
		requireCode(t, wire.TooLarge, err)
		require.Len(t, appended.Receipts, small, "each source that fits has one record")
		found, err := read(t.Context(), client, everything)
		require.NoError(t, err)
		require.Len(t, found, small)
		require.NotContains(t, found, "large")
	})
}
