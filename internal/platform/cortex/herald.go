package cortex

import (
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
)

// Behind a load balancer the leader learns of a replica's loss only from its zone, which gossip carries. Cortex gossips that
// once it can be read, which is too late. So it is first run as a herald: an ingester that has the replica's name and zone,
// and that nobody can reach. To the ring that is a replica that has just been killed.
const (
	// heraldFor is how long a herald gossips. It covers its joining, and several heartbeats.
	heraldFor = 4 * time.Second
	// heraldStart bounds the time until it does.
	heraldStart = 30 * time.Second
)

// herald returns once Cortex has told the ring of a zone.
func (s settings) herald(ctx context.Context, command, env []string, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, heraldStart+heraldFor)
	defer cancel()
	process := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{
		"-target=ingester", "-server.http-listen-port=0", "-server.grpc-listen-port=0", "-ingester.lifecycler.port=" + s.Server.GRPCPort,
		"-ingester.heartbeat-period=500ms", "-log.level=error",
		// It takes no write, so it never makes this folder.
		"-blocks-storage.tsdb.dir=" + filepath.Join(s.Storage.TSDB.Dir, "herald"),
	})...)
	process.Env, process.Stderr, process.SysProcAttr, process.WaitDelay = env, out, dieWithParent(), time.Second
	if err := process.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		ended <- process.Wait()
		cancel()
	}()
	for !listens(ctx, net.JoinHostPort(s.Gossip.Address, s.Gossip.Port)) && await.Sleep(ctx, 100*time.Millisecond) {
	}
	heard := await.Sleep(ctx, heraldFor)
	cancel()
	if err := <-ended; !heard {
		return errors.Join(errors.New("it did not gossip"), err)
	}
	return nil
}
