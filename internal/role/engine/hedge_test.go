package engine

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

func TestAsk(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		peers    []string
		patience time.Duration
		want     string
		took     time.Duration
	}{
		{[]string{"good", "paused"}, 0, "good", ms},
		{[]string{"dead", "good"}, 0, "good", ms},
		{[]string{"paused", "good"}, 0, "good", 31 * ms},
		{[]string{"paused", "paused", "good"}, 0, "good", 91 * ms},
		{[]string{"poor", "good"}, 0, "good", 2 * ms},
		{[]string{"poor", "dead"}, 0, "poor", ms},
		{[]string{"paused", "poor"}, 100 * ms, "poor", 100 * ms},
		{[]string{"dead", "dead"}, 0, "", 0},
		{nil, 0, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var peers []wire.Peer
			for _, id := range c.peers {
				peers = append(peers, wire.Peer{ID: id})
			}
			began := time.Now()
			got, err := ask(t.Context(), hedge{30 * ms, c.patience}, peers, func(ctx context.Context, p wire.Peer) (string, error) {
				switch p.ID {
				case "paused":
					<-ctx.Done()
					return "", ctx.Err()
				case "dead":
					return "", errors.New("refused")
				}
				time.Sleep(ms)
				return p.ID, nil
			}, func(reply string) bool { return reply == "good" })
			require.Equal(t, c.want, got, c.peers)
			require.Equal(t, c.want == "", err != nil)
			require.Equal(t, c.took, time.Since(began), c.peers)
			time.Sleep(outlive)
		})
	}
}
