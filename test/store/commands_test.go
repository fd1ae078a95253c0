//go:build linux

package store

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestAnAdminRestoresAStoreAndClearsItsGaps(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	l := &load{began: time.Now().UnixMilli()}
	agent, self := s.agent(0)
	write := func(w storeapi.Write) {
		w.Writer = self
		_, err := agent.Append(t.Context(), w)
		require.NoError(t, err)
	}
	run := func(args ...string) string {
		out, err := s.command(args...)
		require.NoError(t, err)
		return out
	}
	for host := range 3 {
		write(storeapi.Write{Series: l.batch(host, 0, 0)})
	}
	run("retention", "10d")
	folder, backup := filepath.Join(s.dir, s.nodes[0].id, "store"), filepath.Join(s.dir, "backup")
	_, err := rig.Command(t.Context(), binary, "backup", folder, backup)
	require.NoError(t, err)
	write(storeapi.Write{Series: l.batch(0, 0, 1)})
	s.end(syscall.SIGTERM, s.nodes...)
	_, err = rig.Command(t.Context(), binary, "restore", "--replace", backup, folder)
	require.NoError(t, err)
	s.start(s.nodes...)
	write(storeapi.Write{Series: l.batch(0, 0, 1), Mending: true})
	write(storeapi.Write{Series: l.batch(1, 0, 1)})

	assert.Regexp(t, `0 +raw-0 .* 10d\n(.*\n)+Gap \w+ in log 0`, run("status"))
	assert.True(t, wire.Is(agent.SetRetention(t.Context(), 100*time.Hour), wire.Denied))
	listed := run("clear-gap", "--all", "--dry-run")
	assert.Contains(t, listed, `"host=0": mended; 20 samples`)
	assert.Contains(t, listed, `"host=1": has written since`)
	assert.Contains(t, listed, `"host=2": silent since`)
	_, err = s.command("clear-gap", "nonesuch")
	assert.ErrorContains(t, err, "no open gap")
	assert.Contains(t, run("clear-gap", "--all"), "Cleared")
	assert.NotContains(t, run("status"), "Gap")
}
