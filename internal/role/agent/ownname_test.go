package agent

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestScrapesKeepTheirNameForAsLongAsTheCertificateAllows(t *testing.T) {
	dir := t.TempDir()
	for _, step := range [][2]string{{"*", "id"}, {"host=web", "web"}, {"*", "web"}, {"host=id", "id"}, {"*", "id"}, {"host=other", "id"}} {
		restarted := newOwnName("id", "web", dir, func() wire.Scope { return wire.Scope{step[0]} }, slog.New(slog.DiscardHandler))
		require.Equal(t, step[1], restarted.under("host"), step[0])
	}
}
