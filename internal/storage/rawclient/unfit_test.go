package rawclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/peers/cortextest"
)

func TestCortexIsProbed(t *testing.T) {
	for setting, flags := range map[string][]string{
		"":                         nil,
		"enable_native_histograms": {"-blocks-storage.tsdb.enable-native-histograms=false"},
		// This is Mimir's default.
		"query_ingesters_within": {"-querier.query-ingesters-within=13h"},
	} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			store, err := rawclient.Dial(cortextest.Start(t, flags...).Direct)
			require.NoError(t, err)
			store.Bind(func(context.Context, bool) (string, error) { return "ours", nil })
			require.ErrorIs(t, store.Stamped(t.Context(), "ours"), rawclient.ErrOtherStore)
			require.NoError(t, store.Stamp(t.Context(), "ours", plan.Position(time.Now().UnixMilli())))
			require.NoError(t, store.Stamped(t.Context(), "ours"))
			if err := store.Probe(t.Context()); setting == "" {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, rawclient.ErrUnfit)
				require.ErrorContains(t, err, setting)
			}
		})
	}
}
