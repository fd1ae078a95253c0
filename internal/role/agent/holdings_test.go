package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// FuzzHoldings leaves out the checksum, so that each input reaches the decoder and what a start does with the result.
func FuzzHoldings(f *testing.F) {
	somePosition := objectlog.Position{RecordID: objectlog.RecordID{Seq: 7, Nonce: 8, Time: 9, Digest: 10}, Store: "s"}
	spans := pane.Spans{{From: 1, To: 2}}
	note, err := wire.Marshal(holdings{
		Sources:   map[plan.Source]*holding{"host=a": {Whole: somePosition, Have: spans, Owed: spans, Journal: journal{{Position: somePosition, Spans: spans}}}},
		Retention: retention{From: 1, Thinned: 2, Metrics: []string{"m"}},
	})
	require.NoError(f, err)
	f.Add(note)
	f.Fuzz(func(t *testing.T, body []byte) {
		var saved holdings
		err := wire.Decoder.Unmarshal(body, &saved)
		if err != nil {
			return
		}
		saved.resume(storeapi.Layout{Store: "s", Logs: 2}, 0)
		saved.initNewest()
		saved.expire(1 << 40)
		for _, held := range saved.Sources {
			require.Equal(t, len(held.Journal) > 0, held.Journal.hasUnconfirmed(), "no file can vouch for an entry")
			held.applyVerdicts(map[objectlog.Position]bool{somePosition: false})
		}
		saved.newestOwed(0, 1<<40, hour, nil)
	})
}
