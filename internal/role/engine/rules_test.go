package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

func TestASourceWithNoUpIsAHostUnlessOnlyRulesWriteIt(t *testing.T) {
	row := header.Source{Source: "pusher", Metrics: pane.MetricsOf("work")}
	_, isHost := hostOf(row, "eu")
	require.False(t, isHost)

	row.Hints = []header.Writer{{Region: "eu"}}
	host, isHost := hostOf(row, "eu")
	require.True(t, isHost)
	require.Equal(t, ruler.Host{Source: "pusher", Region: "eu", LacksUp: true}, host)
}

// No sender owes a rule's points, so an alert must not wait for one, whatever its selector matches.
func TestTheRulerLooksForLateSamplesOnlyInWhatSendersWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		raw, now := storetest.Start(t, store.Config{}), time.Now()
		name := func(metric, host string) labels.Labels { return labels.FromStrings("__name__", metric, "host", host) }
		sent := []labels.Labels{name("by_host", "b"), name("sent", "a")}
		for _, stored := range append(sent, replica.Draft(name("by_host", "a"), "rule", 0)) {
			raw.Write(series.Series{Labels: stored, Samples: []series.Sample{{T: now.UnixMilli(), F: 1}}})
		}
		selector := pane.Selector{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "by_host|sent")}
		var read []string
		fleet := rulerFleet{&Engine{raw: raw.Client(wire.Engine, "engine")}}
		err := fleet.Read(t.Context(), ruler.Read{Selector: selector, From: now.Add(-time.Minute), To: now}, func(_ plan.Source, s storage.Series) error {
			read = append(read, s.Labels().String())
			return nil
		})
		require.NoError(t, err)
		require.ElementsMatch(t, []string{sent[0].String(), sent[1].String()}, read)
	})
}
