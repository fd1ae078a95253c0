// Package launch starts nodes as processes and keeps them running: a whole cluster on loopback,
// or one machine's part of a fleet.
package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// stopOrder lets each role finish with those that it depends on still up.
var stopOrder = [][]wire.Role{{wire.Agent, wire.Engine, wire.Aggregator}, {wire.Controller}, {wire.Raw}}

const (
	// startAtOnce is how many agents may start together, so that a small cluster does not wait.
	startAtOnce = 16
	// rewritePause keeps a storm of restarts from rewriting the endpoints file for each.
	rewritePause = 50 * time.Millisecond
)

// Cluster is some running processes.
type Cluster struct {
	program   string
	processes []*Process
	out       io.Writer
	stages    []*stage
	starts    *rate.Limiter
	// stale has a value when a process has started since the endpoints file was written.
	stale    await.Signal
	rewriter sync.WaitGroup
}

type stage struct {
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start runs each process with a program, and reports restarts to out. Agents start and restart
// one each stagger. The caller must Stop the cluster, once.
func Start(program string, processes []*Process, stagger time.Duration, out io.Writer) *Cluster {
	c := &Cluster{program: program, processes: processes, out: out, starts: rate.NewLimiter(rate.Every(stagger), startAtOnce), stale: await.NewSignal()}
	for _, p := range processes {
		p.ready = make(chan struct{})
	}
	for _, roles := range stopOrder {
		ctx, stop := context.WithCancel(context.Background())
		s := &stage{stop: stop}
		c.stages = append(c.stages, s)
		s.running.Go(func() { c.keepLogsShort(ctx, roles) })
		for _, p := range processes {
			if slices.Contains(roles, p.Role) {
				s.running.Go(func() { c.keepRunning(ctx, p) })
			}
		}
	}
	return c
}

// Stop ends every process, and returns when they are gone.
func (c *Cluster) Stop() {
	for _, s := range c.stages {
		s.stop()
		s.running.Wait()
	}
	close(c.stale)
	c.rewriter.Wait()
}

// AwaitReady returns once every process has been ready. If ctx ends first, it says how many have not, and why one has not.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	var late []error
	for _, p := range c.processes {
		if err := p.awaitReady(ctx); err != nil {
			late = append(late, err)
		}
	}
	if len(late) > 0 {
		return fmt.Errorf("%d of %d nodes are ready: %w", len(c.processes)-len(late), len(c.processes), late[0])
	}
	return nil
}

func (c *Cluster) report(line string) { _, _ = fmt.Fprintln(c.out, line) }

func (c *Cluster) changed() { c.stale.Send() }

// Announce writes the endpoints file at each path, and again after each restart. On a full disk the file comes later. It is called once.
func (c *Cluster) Announce(paths []string, rawQuery string) error {
	return c.announce(func() error {
		data, err := json.MarshalIndent(EndpointsOf(c.processes, rawQuery), "", "  ")
		for _, path := range paths {
			if err == nil {
				err = cmp.Or(os.MkdirAll(filepath.Dir(path), 0o750), renameio.WriteFile(path, append(data, '\n'), 0o644))
			}
		}
		return err
	})
}

func (c *Cluster) announce(write func() error) error {
	select {
	case <-c.stale:
	default:
	}
	err := write()
	if err != nil && !durable.IsFull(err) {
		return err
	}
	c.rewriter.Go(func() { c.keepAnnounced(write, err) })
	return nil
}

// keepAnnounced calls write after each restart, and for as long as it fails. err is what it last returned.
func (c *Cluster) keepAnnounced(write func() error, err error) {
	for said := false; ; time.Sleep(rewritePause) {
		var again <-chan time.Time
		if err != nil {
			again = time.After(retryPause)
			if !said {
				c.report("cannot write the endpoints file yet: " + err.Error())
			}
		}
		said = err != nil
		select {
		case _, running := <-c.stale:
			if !running {
				return
			}
		case <-again:
		}
		err = write()
	}
}
