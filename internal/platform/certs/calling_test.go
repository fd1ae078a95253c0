package certs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestARawNodeThatHasRestartedGivesItsAgentsTimeToCallAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		raw, dir, data := wire.Identity{Role: wire.Raw, ID: "raw"}, t.TempDir(), t.TempDir()
		authority, _, err := OpenAuthority(t.TempDir())
		require.NoError(t, err)
		_, err = authority.Issue(dir, []wire.Identity{raw}, time.Hour, time.Now())
		require.NoError(t, err)
		start := func() *Credential {
			c := load(t, dir, raw)
			c.Remember(data)
			return c
		}
		first := start()
		first.AddGrants([]UsedGrant{{Agent: "web", Granted: 1, Sources: wire.Scope{"host=web"}}})
		require.False(t, first.IsCalling("web"))
		require.NoError(t, first.SaveGrants())

		second := start()
		require.True(t, second.IsCalling("web"))
		require.False(t, second.IsCalling("new"))
		time.Sleep(returnWithin)
		require.False(t, second.IsCalling("web"))
	})
}
