package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// The agent never sees the write, and nor does any controller.
func TestABriefDirectWriteToAnAgentsSourceReachesSummaries(t *testing.T) {
	longtest.Skip(t)
	t.Parallel()
	c, at := Start(t, rig.Config{Queries: []string{QueryFile(t, "sum(m)")}}), pastMinute()
	for i := range 300 {
		c.Write(0, one(at.Add(-10*time.Minute), at, "host", "a", "n", fmt.Sprint(i)))
	}
	c.Wait()
	for _, id := range c.IDs("controller") {
		c.Pause(id)
	}
	earlier := at.Add(-5 * time.Hour)
	status, text := postOnce(t, c.RawQuery+"/api/v1/write?direct=true", one(earlier, earlier, "host", "a", "n", "direct"))
	require.Equal(t, http.StatusNoContent, status, text)
	require.NoError(t, c.Kill(c.Context(), "raw"))
	require.NoError(t, AwaitUntil(time.Now().Add(Patience/2), "summaries have it", func() error {
		r := load.Instant("sum(m)", earlier)
		r.Source = "summary"
		if _, response := c.Try(c.Query[0], r); len(response.Data.Result) != 1 {
			return fmt.Errorf("the answer is %+v", response)
		}
		return nil
	}))
}
