package remotewrite

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

func TestDraftsAreStoredOnlyUnderTheMarkOfTheirKey(t *testing.T) {
	inBothVersions(t, func(t *testing.T, version string) {
		var stored []string
		write := func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
			for _, s := range slices.DeleteFunc(slices.Clone(all), func(s series.Series) bool { return len(s.Samples) == 0 }) {
				stored = append(stored, s.Labels.Get(replica.Label))
			}
			return nil, nil
		}
		receiver := Handler(write, Limits{StoreID: func(context.Context) (string, error) { return "own", nil }})
		send := func(to http.Handler, draft string, headers ...string) int {
			stored = nil
			one := sent{pairs: []string{"__name__", "x", replica.Label, draft}, samples: []series.Sample{{T: now}}}
			w := post(to, version, body(t, version, one), headers...)
			require.Equal(t, to == receiver, TakesDrafts(w.Header()))
			return w.Code
		}
		mark := replica.ExportMark("key")
		for _, draft := range []string{"rule:1", ":1", replica.ExportMark("other") + "rule:1"} {
			require.Equal(t, http.StatusNoContent, send(receiver, draft, KeyHeader, "key"))
			require.Equal(t, []string{mark + draft}, stored)
			require.Equal(t, http.StatusBadRequest, send(receiver, draft), "the same labels with no key")
		}
		require.Equal(t, http.StatusBadRequest, send(receiver, "/a", KeyHeader, "key"), "a replica's label")
		require.Equal(t, http.StatusBadRequest, send(Handler(write, Limits{}), "rule:1", KeyHeader, "key"), "a receiver that takes no drafts")

		require.Equal(t, http.StatusNoContent, send(receiver, replica.ExportMark(replica.ExportKey("own"))+"rule:1", KeyHeader, "key"))
		require.Empty(t, stored, "a draft that has come back")

		require.NoError(t, receiver.LoadRelabeling(strings.NewReader("write_relabel_configs: [{action: labelkeep, regex: __name__}]")))
		require.Equal(t, http.StatusNoContent, send(receiver, "rule:1", KeyHeader, "key"))
		require.Equal(t, []string{mark + "rule:1"}, stored, "relabelled")
	})
}
