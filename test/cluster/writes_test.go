package cluster

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet/rig"
)

func TestWrites(t *testing.T) {
	t.Parallel()
	c, now := Start(t, rig.Config{}), time.Now()
	one := func(at time.Time, name string) prompb.TimeSeries {
		return Steady(at, at, "__name__", name, "host", "a")
	}

	// Any order, back to 26 hours, and sent twice.
	for range 2 {
		for _, age := range []time.Duration{0, 26*time.Hour - 5*time.Minute, time.Hour, -9 * time.Minute} {
			c.Write(0, one(now.Add(-age), "any_order"))
		}
	}
	stored := c.Stored("any_order")
	require.Len(t, stored, 1)
	require.Equal(t, map[string]string{"__name__": "any_order", "host": "a"}, stored[0].Metric)
	require.Len(t, stored[0].Values, 4)

	status, text := c.Send(0, one(now.Add(20*time.Minute), "too_new"), one(now, "beside_too_new"))
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, "too_new")
	require.Empty(t, c.Stored("too_new"))
	require.Len(t, c.Stored("beside_too_new"), 1)

	batch := []prompb.TimeSeries{Steady(now, now, "__name__", "bad", "host", "a", "twice", "1", "twice", "2")}
	for i := range 99 {
		batch = append(batch, Steady(now, now, "__name__", "good", "host", "a", "n", fmt.Sprint(i)))
	}
	status, text = c.Send(0, batch...)
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, text, "bad")
	require.Contains(t, text, "twice")
	require.Len(t, c.Stored("good"), 99)
	require.Empty(t, c.Stored("bad"))

	// With the raw store gone, an agent may only say 429 or 503 until it is back: Write fails on anything else.
	require.NoError(t, c.Kill(c.Context(), c.IDs("raw")[0]))
	c.Write(0, one(now, "after_outage"))
	require.NoError(t, c.Wipe(c.Context(), c.Agents[0].ID))
	require.Len(t, c.Stored("after_outage"), 1)
	require.Len(t, c.Stored("good"), 99)
}
