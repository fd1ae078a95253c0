package cortex

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// A write needs two replicas, and so does a read. While one is down, each read asks both others, and is whole. Once it is back
// without some write, a read can ask it and the one that missed that write. So it stays down until that one has been filled.
const (
	// holdFor is longer than an agent takes to hear of the start. It is also longer than a push takes to fail and the leader to hear of that.
	// The herald and the announcement make up its end.
	holdFor = 65*time.Second - heraldFor - announceFor
	// peersEvery is how often a replica that holds back looks whether the ring can do without it.
	peersEvery  = 5 * time.Second
	peerTimeout = time.Second
)

// holdBack waits until a time, or until another replica is down too. The leader then refuses reads until agents have sent again.
func (s settings) holdBack(ctx context.Context, until time.Time, out io.Writer) {
	_, _ = fmt.Fprintf(out, "This replica may have lost writes. It joins in %s, once the others have filled each other, or sooner if one of them stops.\n", (time.Until(until) + heraldFor + announceFor).Round(time.Second))
	for time.Now().Before(until) && await.Sleep(ctx, min(peersEvery, time.Until(until))) && s.isSpare(ctx) {
	}
}

// isSpare reports whether all other replicas run, and make a majority.
func (s settings) isSpare(ctx context.Context) bool { return s.isEnough(s.running(ctx)) }

func (s settings) isEnough(running int) bool { return running >= max(2, len(s.Gossip.Members)-1) }

// running counts the other replicas that run.
func (s settings) running(ctx context.Context) int {
	var up atomic.Int64
	var dials sync.WaitGroup
	for _, member := range s.Gossip.Members {
		dials.Go(func() {
			if listens(ctx, member) {
				up.Add(1)
			}
		})
	}
	dials.Wait()
	return int(up.Load())
}

func listens(ctx context.Context, address string) bool {
	conn, err := (&net.Dialer{Timeout: peerTimeout}).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}
