// Package launch starts the nodes of a cluster as processes, and keeps them running.
package launch

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
)

// stopOrder lets each role finish with those that it depends on still up.
var stopOrder = [][]string{{"agent", "engine", "aggregator"}, {"controller", "raw"}}

// Cluster is some running processes.
type Cluster struct {
	processes []*Process
	out       io.Writer
	stages    []*stage

	mu sync.Mutex
	// endpointsFile is empty until the cluster is announced.
	endpointsFile string
	rawQuery      string
}

type stage struct {
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start runs each process with this program, and reports restarts to out. The caller must Stop the cluster.
func Start(processes []*Process, out io.Writer) (*Cluster, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c := &Cluster{processes: processes, out: out}
	for _, roles := range stopOrder {
		ctx, stop := context.WithCancel(context.Background())
		s := &stage{stop: stop}
		c.stages = append(c.stages, s)
		for _, p := range processes {
			if slices.Contains(roles, p.Role) {
				s.running.Go(func() { p.keepRunning(ctx, program, c.restarted, c.report) })
			}
		}
	}
	return c, nil
}

// Stop ends every process, and returns when they are gone.
func (c *Cluster) Stop() {
	for _, s := range c.stages {
		s.stop()
		s.running.Wait()
	}
}

// AwaitReady returns once every process is ready.
func (c *Cluster) AwaitReady(ctx context.Context, client *http.Client) error {
	for _, p := range c.processes {
		if err := p.awaitReady(ctx, client); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) report(line string) { _, _ = fmt.Fprintln(c.out, line) }

// Endpoints is the contents of the endpoints file.
type Endpoints struct {
	Query     []string        `json:"query"`
	RawQuery  string          `json:"raw_query"`
	Agents    []AgentEndpoint `json:"agents"`
	Processes []ProcessInfo   `json:"processes"`
}

// AgentEndpoint is where an agent takes Remote Write.
type AgentEndpoint struct {
	ID    string `json:"id"`
	Write string `json:"write"`
}

// ProcessInfo describes one running node.
type ProcessInfo struct {
	Role string `json:"role"`
	ID   string `json:"id"`
	PID  int    `json:"pid"`
	URL  string `json:"url"`
}

// Endpoints returns the cluster's addresses and processes as they are now.
func (c *Cluster) Endpoints() Endpoints {
	e := Endpoints{RawQuery: c.rawQuery, Query: []string{}, Agents: []AgentEndpoint{}}
	for _, p := range c.processes {
		e.Processes = append(e.Processes, ProcessInfo{Role: p.Role, ID: p.ID, PID: int(p.pid.Load()), URL: p.URL})
		switch p.Role {
		case "engine":
			e.Query = append(e.Query, p.URL)
		case "agent":
			e.Agents = append(e.Agents, AgentEndpoint{ID: p.ID, Write: p.URL + "/api/v1/write"})
		}
	}
	return e
}

// Announce writes the endpoints file, and again after each restart.
func (c *Cluster) Announce(path, rawQuery string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endpointsFile, c.rawQuery = path, rawQuery
	return c.writeEndpoints()
}

func (c *Cluster) restarted() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.writeEndpoints(); err != nil {
		c.report("cannot rewrite the endpoints file: " + err.Error())
	}
}

func (c *Cluster) writeEndpoints() error {
	if c.endpointsFile == "" {
		return nil
	}
	data, err := json.MarshalIndent(c.Endpoints(), "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.endpointsFile, append(data, '\n'), 0o644)
}
