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

const pollEvery = 50 * time.Millisecond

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
	URL  string `json:"url,omitempty"`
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

// Config describes a cluster to start.
type Config struct {
	Binary string
	// Dir gets the cluster's data, endpoints file and log.
	Dir                          string
	Queries                      []string
	Agents, Aggregators, Engines int
	// Fleet, if set, is a fleet description. The cluster is then the part of it that terrace start runs on one machine,
	// which Args name, and the description decides how many nodes there are.
	Fleet string
	// Args are passed on to terrace up, or terrace start.
	Args []string
	// Cores are those of all its nodes.
	Cores Cores
}

// Cluster is a running terrace up. Its Endpoints are as at the start: addresses stay, but pids do not.
type Cluster struct {
	*Endpoints
	Config Config

	up *Child

	mu     sync.Mutex
	paused map[string]bool
}

// EndpointsFile returns the path of the cluster's endpoints file.
func (c Config) EndpointsFile() string { return filepath.Join(c.Dir, "endpoints.json") }

// LogFile returns the path of the file that has the output of terrace up.
func (c Config) LogFile() string { return filepath.Join(c.Dir, "up.log") }

// Logs returns patterns that match the logs of terrace up and of its nodes.
func (c Config) Logs() []string {
	return []string{filepath.Join(c.Dir, "data", "logs", "*.log"), c.LogFile()}
}

// Disk returns the data folder of a node.
func (c Config) Disk(id string) Disk { return Disk(filepath.Join(c.Dir, "data", id)) }

// Up starts or resumes a cluster, and returns once its endpoints file is there. ctx bounds only that wait.
func Up(ctx context.Context, config Config) (*Cluster, error) {
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(config.EndpointsFile()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	args := []string{"start", "--fleet", config.Fleet}
	if config.Fleet == "" {
		args = []string{"up", "--agents", strconv.Itoa(config.Agents), "--aggregators", strconv.Itoa(config.Aggregators), "--engines", strconv.Itoa(config.Engines)}
	}
	args = append(args, "--data", filepath.Join(config.Dir, "data"), "--endpoints-file", config.EndpointsFile())
	for _, path := range config.Queries {
		args = append(args, "--queries", path)
	}
	up, err := config.Cores.Spawn(exec.CommandContext(context.WithoutCancel(ctx), config.Binary, append(args, config.Args...)...), config.LogFile())
	if err != nil {
		return nil, err
	}
	c := &Cluster{Config: config, up: up, paused: map[string]bool{}}
	c.Endpoints, err = c.await(ctx, func(*Endpoints) bool { return true })
	if err != nil {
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
		case <-c.up.exited:
			return nil, fmt.Errorf("terrace up ended early: see %s", c.Config.LogFile())
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting for terrace up: %w: see %s", ctx.Err(), c.Config.LogFile())
		}
	}
}

// Stop ends the cluster with SIGTERM, and reports an unclean exit. It may be called again.
func (c *Cluster) Stop() error {
	if !c.up.Running() {
		return c.up.exit
	}
	return errors.Join(c.ResumeAll(), c.up.Stop(syscall.SIGTERM))
}

// PID returns that of terrace up itself.
func (c *Cluster) PID() int { return c.up.PID() }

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
	if !childOf(pid, c.up.PID()) {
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
func (c *Cluster) Wipe(ctx context.Context, id string) error { return c.Node(id).Wipe(ctx) }

// Node returns a node by its id. If there is none, its faults fail and say so.
func (c *Cluster) Node(id string) *Node {
	n := &Node{ID: id, Disk: c.Config.Disk(id), supervisor: c}
	if i := slices.IndexFunc(c.Processes, func(p Process) bool { return p.ID == id }); i >= 0 {
		n.Role = c.Processes[i].Role
		n.setURL(c.Processes[i].URL)
	}
	return n
}

// Nodes returns all nodes.
func (c *Cluster) Nodes() (nodes Nodes) {
	for _, p := range c.Processes {
		nodes = append(nodes, c.Node(p.ID))
	}
	return nodes
}

func (c *Cluster) signal(n *Node, signal syscall.Signal) error {
	_, err := c.Signal(n.ID, signal)
	return err
}

// restart changes the disk of a paused node, since terrace up would start a dead one before the change is done.
func (c *Cluster) restart(ctx context.Context, n *Node, end syscall.Signal, change func() error) error {
	if change == nil {
		return c.End(ctx, n.ID, end)
	}
	if err := n.Pause(); err != nil {
		return err
	}
	return errors.Join(change(), c.Kill(ctx, n.ID))
}
