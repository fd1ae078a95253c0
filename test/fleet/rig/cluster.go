// Package rig runs a cluster as a user would, through the terrace command and its endpoints file.
// It signals only the processes of a cluster that it started.
package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	pollEvery   = 50 * time.Millisecond
	stopTimeout = time.Minute
)

// Endpoints is the file that terrace up writes.
type Endpoints struct {
	Query    []string `json:"query"`
	RawQuery string   `json:"raw_query"`
	Agents   []struct {
		ID    string `json:"id"`
		Write string `json:"write"`
	} `json:"agents"`
	Processes []Process `json:"processes"`
}

// Process is one node.
type Process struct {
	Role string `json:"role"`
	ID   string `json:"id"`
	PID  int    `json:"pid"`
}

// ReadEndpoints reads an endpoints file.
func ReadEndpoints(path string) (*Endpoints, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	e := new(Endpoints)
	if err := json.Unmarshal(data, e); err != nil {
		return nil, fmt.Errorf("%s is not an endpoints file: %w", path, err)
	}
	return e, nil
}

// WriteURLs returns the agents' Remote Write URLs.
func (e *Endpoints) WriteURLs() (urls []string) {
	for _, agent := range e.Agents {
		urls = append(urls, agent.Write)
	}
	return urls
}

// Command runs a command of a binary, and returns its standard output. An error holds all that it printed.
func Command(ctx context.Context, binary string, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, binary, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s: %w: %s%s", filepath.Base(binary), args[0], err, out, exit.Stderr)
	}
	return out, err
}

// Config describes a cluster to start.
type Config struct {
	Binary string
	// Dir gets the cluster's data, endpoints file and log.
	Dir                          string
	Queries                      []string
	Agents, Aggregators, Engines int
	// Args are passed on to terrace up.
	Args []string
}

// Cluster is a running terrace up. Its Endpoints are as at the start: addresses stay, but pids do not.
type Cluster struct {
	*Endpoints
	Config Config

	up     *exec.Cmd
	exited chan struct{}
	// exit is set before exited is closed.
	exit error

	mu     sync.Mutex
	paused map[string]bool
}

// EndpointsFile returns the path of the cluster's endpoints file.
func (c Config) EndpointsFile() string { return filepath.Join(c.Dir, "endpoints.json") }

// LogFile returns the path of the file that has the output of terrace up.
func (c Config) LogFile() string { return filepath.Join(c.Dir, "up.log") }

// Up starts or resumes a cluster, and returns once its endpoints file is there. ctx bounds only that wait.
func Up(ctx context.Context, config Config) (*Cluster, error) {
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(config.EndpointsFile()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	log, err := os.OpenFile(config.LogFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	args := []string{
		"up", "--data", filepath.Join(config.Dir, "data"), "--endpoints-file", config.EndpointsFile(),
		"--agents", strconv.Itoa(config.Agents), "--aggregators", strconv.Itoa(config.Aggregators), "--engines", strconv.Itoa(config.Engines),
	}
	for _, path := range config.Queries {
		args = append(args, "--queries", path)
	}
	c := &Cluster{Config: config, exited: make(chan struct{}), paused: map[string]bool{}}
	c.up = exec.CommandContext(context.WithoutCancel(ctx), config.Binary, append(args, config.Args...)...)
	c.up.Stdout, c.up.Stderr, c.up.SysProcAttr = log, log, DieWithParent()
	if err := c.up.Start(); err != nil {
		return nil, err
	}
	go func() {
		c.exit = c.up.Wait()
		close(c.exited)
	}()
	if c.Endpoints, err = c.await(ctx, func(*Endpoints) bool { return true }); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// await returns the endpoints file once it satisfies done.
func (c *Cluster) await(ctx context.Context, done func(*Endpoints) bool) (*Endpoints, error) {
	for {
		e, err := ReadEndpoints(c.Config.EndpointsFile())
		if err == nil && done(e) || err != nil && !errors.Is(err, os.ErrNotExist) {
			return e, err
		}
		select {
		case <-time.After(pollEvery):
		case <-c.exited:
			return nil, fmt.Errorf("terrace up ended early: see %s", c.Config.LogFile())
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting for terrace up: %w: see %s", ctx.Err(), c.Config.LogFile())
		}
	}
}

// Stop ends the cluster with SIGTERM, and reports an unclean exit. It may be called again.
func (c *Cluster) Stop() error {
	err := c.ResumeAll()
	if signalErr := c.up.Process.Signal(syscall.SIGTERM); !errors.Is(signalErr, os.ErrProcessDone) {
		err = errors.Join(err, signalErr)
	}
	select {
	case <-c.exited:
	case <-time.After(stopTimeout):
		err = errors.Join(err, fmt.Errorf("terrace up outlived SIGTERM by %v", stopTimeout), c.up.Process.Kill())
		<-c.exited
	}
	return errors.Join(err, c.exit)
}

// PID returns that of terrace up itself.
func (c *Cluster) PID() int { return c.up.Process.Pid }

// IDs returns the ids of the nodes of a role.
func (c *Cluster) IDs(role string) (ids []string) {
	for _, p := range c.Processes {
		if p.Role == role {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Signal sends a signal to a node, and returns its pid.
func (c *Cluster) Signal(id string, signal syscall.Signal) (int, error) {
	e, err := ReadEndpoints(c.Config.EndpointsFile())
	if err != nil {
		return 0, err
	}
	i := slices.IndexFunc(e.Processes, func(p Process) bool { return p.ID == id })
	if i < 0 {
		return 0, fmt.Errorf("the cluster has no node %q", id)
	}
	// The pid of a node that died may by now be a stranger's.
	pid := e.Processes[i].PID
	if !childOf(pid, c.up.Process.Pid) {
		return 0, fmt.Errorf("%s is not running as pid %d", id, pid)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch signal {
	case syscall.SIGSTOP:
		c.paused[id] = true
	case syscall.SIGCONT, syscall.SIGKILL:
		delete(c.paused, id)
	default:
	}
	return pid, syscall.Kill(pid, signal)
}

// ResumeAll sends SIGCONT to every node that Signal stopped.
func (c *Cluster) ResumeAll() (err error) {
	for _, id := range c.pausedIDs() {
		_, resumeErr := c.Signal(id, syscall.SIGCONT)
		err = errors.Join(err, resumeErr)
	}
	return err
}

func (c *Cluster) pausedIDs() (ids []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.paused {
		ids = append(ids, id)
	}
	return ids
}

// Kill sends SIGKILL to a node, and returns once terrace up has started it again.
func (c *Cluster) Kill(ctx context.Context, id string) error { return c.End(ctx, id, syscall.SIGKILL) }

// End sends a signal that ends a node, and returns once terrace up has started it again.
func (c *Cluster) End(ctx context.Context, id string, signal syscall.Signal) error {
	pid, err := c.Signal(id, signal)
	if err == nil {
		_, err = c.await(ctx, func(e *Endpoints) bool {
			return slices.ContainsFunc(e.Processes, func(p Process) bool { return p.ID == id && p.PID != pid && p.PID > 0 })
		})
	}
	return err
}

// Wipe kills a node and loses its disk, and returns once terrace up has started it again.
func (c *Cluster) Wipe(ctx context.Context, id string) error {
	dir := filepath.Join(c.Config.Dir, "data", id)
	if _, err := os.Stat(dir); err != nil {
		return fmt.Errorf("finding the disk of %s: %w", id, err)
	}
	// Stopped first, so that the node neither writes to its disk meanwhile nor is restarted on it.
	if _, err := c.Signal(id, syscall.SIGSTOP); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(dir), c.Kill(ctx, id))
}
