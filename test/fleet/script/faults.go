package script

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// fault befalls some nodes between two shares of a step's length.
type fault struct {
	victims  chooser
	make     faultMaker
	from, to float64
}

type (
	// chooser picks nodes of the whole fleet. It picks the same on every machine.
	chooser func(*Kit) []*launch.Process
	// faultMaker does something to nodes of one machine, and undoes it when ctx ends.
	faultMaker func(*Machine, context.Context, []rig.Process) error
)

func allOf(role wire.Role) chooser {
	return func(k *Kit) []*launch.Process { return k.nodes(role) }
}

func lastOf(role wire.Role) chooser {
	return func(k *Kit) []*launch.Process {
		nodes := k.nodes(role)
		return nodes[len(nodes)-1:]
	}
}

// everyHundredthAgent takes the last of each hundred, since the first has a late host already.
func everyHundredthAgent(k *Kit) (agents []*launch.Process) {
	for hundred := range slices.Chunk(k.nodes(wire.Agent), 100) {
		agents = append(agents, hundred[len(hundred)-1])
	}
	return agents
}

// lastRegion is the agents and aggregators of the last agent's region.
func lastRegion(k *Kit) []*launch.Process {
	region := lastOf(wire.Agent)(k)[0].Region
	nodes := slices.Concat(k.nodes(wire.Agent), k.nodes(wire.Aggregator))
	return slices.DeleteFunc(nodes, func(node *launch.Process) bool { return node.Region != region })
}

// suffer makes the machine's part of a fault, in a step of that length which begins now.
func (m *Machine) suffer(ctx context.Context, f fault, length time.Duration) error {
	chosen := map[string]bool{}
	for _, node := range f.victims(m.Kit) {
		if node.Machine == m.Name {
			chosen[node.ID] = true
		}
	}
	share := func(part float64) time.Duration { return time.Duration(part * float64(length)) }
	if len(chosen) == 0 || !await.Sleep(ctx, share(f.from)) {
		return nil
	}
	endpoints, err := rig.ReadEndpoints(m.endpointsFile())
	if err != nil {
		return err
	}
	lasting, cancel := context.WithTimeout(ctx, share(f.to-f.from))
	defer cancel()
	return f.make(m, lasting, slices.DeleteFunc(endpoints.Processes, func(node rig.Process) bool { return !chosen[node.ID] }))
}

func (m *Machine) signal(nodes []rig.Process, signal syscall.Signal) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, m.daemon("nodes").SignalNode(node, signal))
	}
	return err
}

func (m *Machine) pause(ctx context.Context, nodes []rig.Process) error {
	m.note.Paused = len(nodes)
	err := m.signal(nodes, syscall.SIGSTOP)
	<-ctx.Done()
	return errors.Join(err, m.signal(nodes, syscall.SIGCONT))
}

// kill keeps the nodes down by pausing terrace start, which would run them again at once.
func (m *Machine) kill(ctx context.Context, nodes []rig.Process) error {
	m.note.Killed = len(nodes)
	supervisor := m.daemon("nodes")
	err := errors.Join(supervisor.Signal(syscall.SIGSTOP), m.signal(nodes, syscall.SIGKILL))
	<-ctx.Done()
	return errors.Join(err, supervisor.Signal(syscall.SIGCONT))
}

func (m *Machine) wipe(ctx context.Context, nodes []rig.Process) error {
	err := m.signal(nodes, syscall.SIGSTOP)
	for _, node := range nodes {
		err = errors.Join(err, rig.Disk(filepath.Join(m.nodesDir(), node.ID)).Wipe())
	}
	return errors.Join(err, m.kill(ctx, nodes))
}

// cutOff leaves the network to the operator, if there is one to cut. Otherwise the nodes fall silent by a pause.
func (m *Machine) cutOff(ctx context.Context, nodes []rig.Process) error {
	if m.NetworkCut {
		return nil
	}
	return m.pause(ctx, nodes)
}
