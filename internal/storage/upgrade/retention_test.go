package upgrade

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// startedStore returns what a raw node leaves that has started before the upgrade.
func startedStore(t *testing.T) bucket.Bucket {
	b := buckettest.NewMemory()
	_, err := objectlog.OpenOrCreate(t.Context(), b, objectlog.Settings{Logs: 1, SourceLabels: plan.DefaultSourceLabels()})
	require.NoError(t, err)
	stopped, err := blockimport.TakeStopped(t.Context(), b, t.TempDir())
	require.NoError(t, err)
	require.NoError(t, stopped.Logs[0].SetRetention(t.Context(), 35*day))
	require.NoError(t, stopped.Release(t.Context()))
	return b
}

func TestTheEarlierSettingsBeatThoseOfANodeThatStartedTooSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := startedStore(t)
		u := upgradeOf(t, embedded(t, load("a", 0), marker(pulseWriter, 0, 0)), b)
		var catalog oldCatalog
		catalog.Catalog.Retention = (90 * day).Milliseconds()
		catalog.Catalog.SourceLabels = plan.SourceLabels{"pod"}
		require.ErrorContains(t, u.runWith(t.Context(), catalog, nil), "the source labels should be pod")
		u.SourceLabels = plan.DefaultSourceLabels()
		require.NoError(t, u.runWith(t.Context(), catalog, nil))
		require.Equal(t, []time.Duration{90 * day}, contentsOf(t, b).retentions)
	})
}

func TestAnUnrecordedRetentionKeepsAllTheHistory(t *testing.T) {
	for _, from := range []Folders{{Embedded: []string{"raw"}}, {Cortex: []string{"cortex"}}} {
		for history := time.Hour; history < 400*day; history += 7 * time.Hour {
			retention := Upgrade{From: from}.earlierRetention(oldCatalog{}, history)
			require.GreaterOrEqual(t, max(retention, 35*day), history)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		history := []sample{marker(pulseWriter, 0, 0)}
		for age := 40 * day; age >= 0; age -= 10 * time.Minute {
			history = append(history, load("a", age))
		}
		b := startedStore(t)
		require.NoError(t, upgradeOf(t, embedded(t, history...), b).runWith(t.Context(), oldCatalog{}, nil))
		require.Greater(t, contentsOf(t, b).retentions[0], 36*day)
	})
}
