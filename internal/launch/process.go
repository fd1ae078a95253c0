package launch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// A node that keeps dying is restarted ever more slowly, up to the longest pause.
	shortestPause, longestPause = 100 * time.Millisecond, 3 * time.Second
	stopTimeout                 = 15 * time.Second
)

// Process is one node, kept running.
type Process struct {
	Role                wire.Role
	ID, Machine, Region string
	// URL is its public address.
	URL string
	// Args follow the program's name, and Env is added to its environment.
	Args, Env []string
	// Log is the file that takes its log. If it is empty, or there is no room to make it, this process's standard error does.
	Log string

	pid atomic.Int64
	// said is the node's last word on its readiness.
	said atomic.Pointer[string]
	// ready is closed when it has first been ready.
	ready     chan struct{}
	readyOnce sync.Once
}

// lay gives a process its place in a cluster's directory.
func (p *Process) lay(dir, listen string) {
	p.Log, p.Args = filepath.Join(dir, "logs", p.ID+".log"), []string{string(p.Role)}
	p.flag("id", p.ID)
	p.flag("data", filepath.Join(dir, p.ID))
	p.flag("listen", listen)
}

// flag adds a flag, unless it has no value.
func (p *Process) flag(name, value string) {
	if value != "" {
		p.Args = append(p.Args, "--"+name+"="+value)
	}
}

// keepRunning runs p, and again whenever it dies, until ctx ends.
func (c *Cluster) keepRunning(ctx context.Context, p *Process) {
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		if p.Role == wire.Agent && c.starts.Wait(ctx) != nil {
			return
		}
		began := time.Now()
		err := c.runOnce(ctx, p)
		if ctx.Err() != nil {
			return
		}
		if time.Since(began) > longestPause {
			pause = shortestPause
		}
		c.report(fmt.Sprintf("%s ended (%v), and is being restarted%s", p.ID, err, p.seeLog()))
		if !await.Sleep(ctx, pause+rand.N(pause/4)) {
			return
		}
	}
}

func (c *Cluster) runOnce(ctx context.Context, p *Process) error {
	log := os.Stderr
	if p.Log != "" {
		if file, err := os.OpenFile(p.Log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o640); err == nil {
			log = file
			defer file.Close()
		} else if !durable.IsFull(err) {
			return err
		}
	}
	cmd := exec.CommandContext(ctx, c.program, slices.Concat(p.Args, []string{"--supervised"})...)
	cmd.Env, cmd.Stderr = append(os.Environ(), p.Env...), log
	// In a group of its own, a node does not get the terminal's interrupt, so nodes stop in order.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.WaitDelay = stopTimeout
	cmd.Cancel = func() error {
		_ = cmd.Process.Signal(syscall.SIGCONT) // a paused node must run to stop
		return cmd.Process.Signal(syscall.SIGTERM)
	}
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	p.pid.Store(int64(cmd.Process.Pid))
	c.changed()
	// The pipe ends with the process. Waiting on it takes no thread, as Wait would for each node.
	cause := p.listen(output)
	err = cmd.Wait()
	if cause != "" {
		return errors.New(cause)
	}
	return err
}

// listen follows what the node says until it ends, and returns the cause if it gave one.
func (p *Process) listen(output io.Reader) (cause string) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if text, failed := strings.CutPrefix(lines.Text(), node.FailedPrefix); failed {
			cause = text
		}
		p.said.Store(new(lines.Text()))
		if lines.Text() == node.ReadyLine {
			p.readyOnce.Do(func() { close(p.ready) })
		}
	}
	_, _ = io.Copy(io.Discard, output) // after a line too long to scan, the node must not block
	return cause
}

// awaitReady returns once p has been ready.
func (p *Process) awaitReady(ctx context.Context) error {
	select {
	case <-p.ready:
	case <-ctx.Done():
	}
	select {
	case <-p.ready:
		return nil
	default:
	}
	why := "not started"
	if said := p.said.Load(); said != nil {
		why = *said
	}
	return fmt.Errorf("%s is not ready (%s)%s", p.ID, why, p.seeLog())
}

func (p *Process) seeLog() string {
	if p.Log == "" {
		return ""
	}
	return "; its log is " + p.Log
}
