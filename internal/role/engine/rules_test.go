package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/serve/ruler"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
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
