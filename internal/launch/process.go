package launch

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A node that keeps dying is restarted ever more slowly, up to the longest pause.
	shortestPause, longestPause = 100 * time.Millisecond, 3 * time.Second
	stopTimeout                 = 15 * time.Second
)

// Process is one node, kept running.
type Process struct {
	Role, ID string
	// URL is its public address.
	URL string
	// Args follow the program's name.
	Args []string
	// Log is the file that takes its output.
	Log string

	pid atomic.Int64
}

// keepRunning runs p, and again whenever it dies, until ctx ends. It calls started after each start.
func (p *Process) keepRunning(ctx context.Context, program string, started func(), report func(string)) {
	for pause := shortestPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := p.runOnce(ctx, program, started)
		if ctx.Err() != nil {
			return
		}
		if time.Since(began) > longestPause {
			pause = shortestPause
		}
		report(fmt.Sprintf("%s ended (%v), and is being restarted; its log is %s", p.ID, err, p.Log))
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

func (p *Process) runOnce(ctx context.Context, program string, started func()) error {
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o640)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, program, append(p.Args, "--supervised")...)
	cmd.Stdout, cmd.Stderr = log, log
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
	if err := cmd.Start(); err != nil {
		return err
	}
	p.pid.Store(int64(cmd.Process.Pid))
	started()
	return cmd.Wait()
}

// awaitReady returns once p says that it is ready.
func (p *Process) awaitReady(ctx context.Context, client *http.Client) error {
	for {
		err := p.ready(ctx, client)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s did not become ready (%w); its log is %s", p.ID, err, p.Log)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (p *Process) ready(ctx context.Context, client *http.Client) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+"/-/ready", nil)
	if err != nil {
		return err
	}
	req.Close = true
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		return fmt.Errorf("%s", strings.TrimSpace(string(why)))
	}
	return nil
}
