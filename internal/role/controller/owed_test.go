package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

func TestASourceIsOwedUntilItsOtherWritersHaveConfirmed(t *testing.T) {
	withLossyRaw(t, func(c *cluster, raw *lossyRaw, _ func()) {
		_, err := controlapi.Ask(c.Context(), c.client, controlapi.Enrol, controlapi.EnrolRequest{Agent: "b", Member: "b", URL: "b", Claim: []plan.Source{"host=a"}})
		require.NoError(c, err)
		ask := func(member string, sources ...plan.Source) controlapi.OwedReply {
			reply, err := controlapi.Ask(c.Context(), c.client, controlapi.Owed, controlapi.OwedRequest{Member: member, Sources: sources, Within: time.Second})
			require.NoError(c, err)
			require.False(c, reply.Unchecked)
			return reply
		}
		before := ask("b", "host=a", "host=b")
		require.Empty(c, before.Owed)

		raw.restart(20 * time.Second)
		require.Equal(c, []plan.Source{"host=a"}, ask("b", "host=a", "host=b").Owed, "from the first moment")
		raw.locked(func() { raw.receipts["a"] = true })
		time.Sleep(3 * time.Second)
		require.Empty(c, ask("b", "host=a", "host=b").Owed, "b does not wait for itself")
		require.NotEmpty(c, ask("a", "host=a").Owed)

		raw.locked(func() { raw.receipts["b"] = true })
		time.Sleep(3 * time.Second)
		after := ask("a", "host=a")
		require.Empty(c, after.Owed)
		require.NotEqual(c, before.Losses, after.Losses, "a slow read must learn of a loss that has been mended")
	})
}
