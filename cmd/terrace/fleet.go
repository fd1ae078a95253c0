package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// supervisorFlags are those of the commands that run nodes.
type supervisorFlags struct {
	Data          string        `once:"" required:"" type:"path" placeholder:"DIR" help:"Directory for all the nodes' data and logs. An existing one is resumed."`
	EndpointsFile string        `default:"" type:"path" placeholder:"FILE" help:"Where to write the addresses and process ids, besides DIR/endpoints.json."`
	Stagger       time.Duration `default:"25ms" help:"Time between the starts of two agents."`
	SharedLog     bool          `help:"Send the nodes' logs to standard error, in place of a file each in DIR/logs."`
}

func (f supervisorFlags) endpointsFiles() []string {
	usual := filepath.Join(f.Data, "endpoints.json")
	return slices.Compact([]string{usual, cmp.Or(f.EndpointsFile, usual)})
}

// supervise runs the processes that lay returns for as long as use takes. An interrupt is no error.
func (f supervisorFlags) supervise(ctx context.Context, lay func() ([]*launch.Process, error), use func(*launch.Cluster) error) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	lock, err := launch.Lock(ctx, f.Data)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Release() }() // the lock also ends with the process
	// The file's presence says that the nodes are up, so one from an earlier run must not linger.
	for _, path := range f.endpointsFiles() {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	processes, err := lay()
	if err == nil {
		err = checkArguments(processes)
	}
	if err != nil {
		return err
	}
	nodes := english.Plural(len(processes), "node", "")
	if f.SharedLog {
		for _, p := range processes {
			p.Log = ""
		}
		progress("Starting %s.", nodes)
	} else {
		progress("Starting %s. Logs are in %s.", nodes, filepath.Join(f.Data, "logs"))
	}
	cluster := launch.Start(program, processes, f.Stagger, os.Stderr)
	defer cluster.Stop()
	err = use(cluster)
	if ctx.Err() != nil {
		progress("Stopping.")
		return nil
	}
	return err
}

// checkArguments finds a wrong flag before it makes nodes fail for ever. Nodes of one role differ only in numbers.
func checkArguments(processes []*launch.Process) error {
	checked := map[wire.Role]bool{}
	for _, p := range processes {
		if checked[p.Role] {
			continue
		}
		checked[p.Role] = true
		parsed, err := parseArguments(p)
		if err == nil {
			err = checkPort(p, parsed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPort refuses a public port that the node would refuse.
func checkPort(p *launch.Process, parsed *cli) error {
	config := map[wire.Role]node.Config{wire.Agent: parsed.Agent.Node, wire.Engine: parsed.Engine.Node, wire.Raw: parsed.Raw.Node}[p.Role]
	host, _, err := net.SplitHostPort(config.Listen)
	// The node's own variables are not this process's, so it judges those itself.
	hasVariable := slices.ContainsFunc(p.Env, func(entry string) bool { return strings.HasPrefix(entry, "TERRACE_OPEN_PORT=") })
	if err != nil || wire.IsLoopback(host) || hasVariable {
		return nil
	}
	err = config.CheckGuarded(p.Role)
	if err != nil {
		return fmt.Errorf("the settings of %s: %w", p.ID, err)
	}
	return nil
}

func parseArguments(p *launch.Process) (*cli, error) {
	parsed := new(cli)
	parser, err := newParser(parsed)
	if err == nil {
		_, err = parser.Parse(p.Args)
	}
	if err != nil {
		return nil, fmt.Errorf("the settings of %s: %w", p.ID, err)
	}
	return parsed, nil
}

// awaitReady waits for the nodes, and now and then says which one it is waiting for.
func awaitReady(ctx context.Context, cluster *launch.Cluster) error {
	for {
		awhile, cancel := context.WithTimeout(ctx, progressEvery)
		err := cluster.AwaitReady(awhile)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		progress("Waiting: %v", err)
	}
}

type startCommand struct {
	Fleet    string `required:"" type:"path" placeholder:"FILE" help:"The fleet description."`
	Machine  string `env:"TERRACE_MACHINE" placeholder:"NAME" help:"This machine's name in it (default: the host's name)."`
	Certs    string `type:"path" placeholder:"DIR" help:"This machine's folder from terrace certs. Needed unless the whole fleet is on loopback."`
	NewStore bool   `env:"TERRACE_NEW_STORE" help:"Make a store if this machine's raw node has a folder with none. Give it only at the first start, so that an unmounted volume never passes for a new store."`
	supervisorFlags
}

func (c startCommand) Run(ctx context.Context) error {
	fleet, err := launch.ReadFleet(c.Fleet)
	if err != nil {
		return err
	}
	host, _ := os.Hostname() // without one, the next error asks for --machine
	machine, err := fleet.Machine(cmp.Or(c.Machine, host))
	if err != nil {
		return err
	}
	if c.Certs != "" {
		for _, member := range machine.Members {
			if _, err := certs.Load(c.Certs, member.Identity); err != nil {
				return err
			}
		}
	}
	lay := func() ([]*launch.Process, error) {
		processes, err := fleet.Processes(machine, c.Data, c.Certs)
		if err != nil {
			return nil, err
		}
		for _, p := range processes {
			if p.Role == wire.Raw && c.NewStore {
				p.Args = append(p.Args, "--new-store")
			}
		}
		return processes, c.upgrade(ctx, processes)
	}
	return c.supervise(ctx, lay, func(cluster *launch.Cluster) error {
		// The other machines may start at any time, so there is no deadline.
		if err := awaitReady(ctx, cluster); err != nil {
			return err
		}
		if err := cluster.Announce(c.endpointsFiles(), fleet.RawQuery()); err != nil {
			return err
		}
		fmt.Printf("The nodes of %s are up. Their addresses are in %s.\n", machine.Name, c.endpointsFiles()[0])
		<-ctx.Done()
		return nil
	})
}

// upgrade does nothing on a machine without a raw node.
func (c startCommand) upgrade(ctx context.Context, processes []*launch.Process) error {
	i := slices.IndexFunc(processes, func(p *launch.Process) bool { return p.Role == wire.Raw })
	if i < 0 {
		return nil
	}
	parsed, err := parseArguments(processes[i])
	if err != nil {
		return err
	}
	return upgradeOldCluster(ctx, c.Data, parsed.Raw.Node.Data, parsed.Raw.Config)
}

type endpointsCommand struct {
	Fleet   string `required:"" type:"path" placeholder:"FILE" help:"The fleet description."`
	Machine string `placeholder:"NAME" help:"Print only this machine's nodes."`
}

func (c endpointsCommand) Run() error {
	fleet, err := launch.ReadFleet(c.Fleet)
	if err != nil {
		return err
	}
	members := fleet.Members
	if c.Machine != "" {
		machine, err := fleet.Machine(c.Machine)
		if err != nil {
			return err
		}
		members = machine.Members
	}
	return printJSON(launch.EndpointsOf(launch.Describe(members), fleet.RawQuery()))
}

// readTopology reads a topology file or a fleet description.
func readTopology(path string) (planner.Topology, error) {
	if !launch.IsFleet(path) {
		return planner.ReadTopology(path)
	}
	fleet, err := launch.ReadFleet(path)
	if err != nil {
		return planner.Topology{}, err
	}
	catalog := &plan.Catalog{SourceLabels: fleet.SourceLabels}
	agents, agentBudget := 0, int64(0)
	for _, m := range fleet.Members {
		switch m.Role {
		case wire.Agent:
			budget := cmp.Or(m.Memory(), planner.DefaultAgentMemory)
			agents, agentBudget = agents+1, min(budget, cmp.Or(agentBudget, budget))
		case wire.Aggregator:
			catalog.Nodes = append(catalog.Nodes, plan.Node{ID: m.ID, Tier: plan.Aggregator, Budget: cmp.Or(m.Memory(), planner.DefaultAggregatorMemory)})
		case wire.Engine:
			catalog.Nodes = append(catalog.Nodes, plan.Node{ID: m.ID, Tier: plan.Engine, Budget: m.Memory()})
		default:
		}
	}
	topology := planner.TopologyOf(catalog, agents, agentBudget)
	topology.Labels = fleet.Labels
	return topology, nil
}
