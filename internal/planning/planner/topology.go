package planner

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
)

// The default summary memory of one node.
const (
	DefaultAgentMemory      = 48 << 20
	DefaultAggregatorMemory = 2 << 30
	DefaultEngineMemory     = 12 << 30
)

// DefaultAgentDisk is an agent's room for samples past the two days that it always keeps.
const DefaultAgentDisk = 4 << 30

// Limits of a topology file.
const (
	maxNodes       = 10_000_000
	maxEngines     = 1000
	maxCardinality = 1_000_000_000
)

// Topology is the cluster that a plan is for.
type Topology struct {
	Agents, Aggregators Nodes
	// Engines are those that may be given summaries.
	Engines []plan.Node
	// Shards and Sources count the whole cluster's. Zero means one an aggregator, and one an agent.
	Shards, Sources int
	SourceLabels    plan.SourceLabels
	// Labels has the number of values that some labels are known to take.
	Labels map[string]int
	// AgentCores, if it is more than one generation's part of an agent's processor time, takes its place.
	AgentCores float64
	// OneCopy admits a plan whose summaries fit the engines only once. As many as have room get a second copy.
	OneCopy bool
	// AgentDisk is an agent's --disk. It is 0 for a running cluster, whose agents check a plan against what they are sent.
	AgentDisk int64
}

// Nodes is a tier of like nodes. Memory is the summary memory of the smallest, in bytes.
type Nodes struct {
	Count  int
	Memory int64
}

// DefaultTopology returns the fleet that Terrace is designed for: 40,000 agents, 160 aggregators and 12 engines.
func DefaultTopology() Topology {
	return Topology{
		Agents:       Nodes{40_000, DefaultAgentMemory},
		Aggregators:  Nodes{160, DefaultAggregatorMemory},
		Engines:      likeEngines(12, DefaultEngineMemory),
		SourceLabels: plan.DefaultSourceLabels(),
		AgentDisk:    DefaultAgentDisk,
	}
}

func likeEngines(count int, memory int64) []plan.Node {
	engines := make([]plan.Node, count)
	for i := range engines {
		engines[i] = plan.Node{ID: "engine-" + strconv.Itoa(i), Tier: plan.Engine, Budget: memory}
	}
	return engines
}

// TopologyOf describes a running cluster, less its draining nodes. The catalog does not list agents,
// so the caller gives their number and the smallest of their budgets, or 0 for the default.
func TopologyOf(c *plan.Catalog, agents int, agentBudget int64) Topology {
	t := Topology{Agents: Nodes{agents, agentBudget}, Shards: len(c.Shards), SourceLabels: c.SourceLabels}
	var aggregators []plan.Node
	for _, n := range c.Nodes {
		switch {
		case n.Draining:
		case n.Tier == plan.Engine:
			t.Engines = append(t.Engines, n)
		case n.Tier == plan.Aggregator:
			aggregators = append(aggregators, n)
		}
	}
	// One that is down still counts, since plans allow for a failure, but its budget limits nothing while another is up.
	t.Aggregators.Count = len(aggregators)
	if slices.ContainsFunc(aggregators, func(n plan.Node) bool { return !n.Down }) {
		aggregators = slices.DeleteFunc(aggregators, func(n plan.Node) bool { return n.Down })
	}
	for i, n := range aggregators {
		if i == 0 || n.Budget < t.Aggregators.Memory {
			t.Aggregators.Memory = n.Budget
		}
	}
	return t.complete()
}

// complete fills in what is zero. Agents and aggregators that have yet to join get the default budgets.
func (t Topology) complete() Topology {
	fill := func(n *Nodes, memory int64) {
		if n.Count = max(n.Count, 1); n.Memory <= 0 {
			n.Memory = memory
		}
	}
	fill(&t.Agents, DefaultAgentMemory)
	fill(&t.Aggregators, DefaultAggregatorMemory)
	t.Engines = slices.Clone(t.Engines)
	for i := range t.Engines {
		if t.Engines[i].Budget <= 0 {
			t.Engines[i].Budget = DefaultEngineMemory
		}
	}
	if t.Shards <= 0 {
		t.Shards = t.Aggregators.Count
	}
	if t.Sources <= 0 {
		t.Sources = t.Agents.Count
	}
	if len(t.SourceLabels) == 0 {
		t.SourceLabels = plan.DefaultSourceLabels()
	}
	return t
}

type topologyFile struct {
	Agents       agentKeys                 `yaml:"agents"`
	Aggregators  tierKeys                  `yaml:"aggregators"`
	Engines      tierKeys                  `yaml:"engines"`
	Shards       textfile.Count            `yaml:"shards"`
	Sources      textfile.Count            `yaml:"sources"`
	SourceLabels []string                  `yaml:"source_labels"`
	Labels       map[string]textfile.Count `yaml:"labels"`
}

type agentKeys struct {
	Tier tierKeys          `yaml:",inline"`
	Disk textfile.ByteSize `yaml:"disk"`
}

type tierKeys struct {
	Count  textfile.Count    `yaml:"count"`
	Memory textfile.ByteSize `yaml:"memory"`
}

// ReadTopology reads a topology file. What it leaves out is as in DefaultTopology.
func ReadTopology(path string) (Topology, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Topology{}, fmt.Errorf("read topology: %w", err)
	}
	t, err := parseTopology(text)
	if err != nil {
		return Topology{}, fmt.Errorf("topology %s: %w", path, err)
	}
	return t, nil
}

func parseTopology(text []byte) (Topology, error) {
	t := DefaultTopology()
	f := topologyFile{
		Agents:      agentKeys{tierKeys{textfile.Count(t.Agents.Count), DefaultAgentMemory}, DefaultAgentDisk},
		Aggregators: tierKeys{textfile.Count(t.Aggregators.Count), DefaultAggregatorMemory},
		Engines:     tierKeys{textfile.Count(len(t.Engines)), DefaultEngineMemory},
	}
	if err := textfile.DecodeYAML(bytes.NewReader(text), &f); err != nil {
		return t, fmt.Errorf("%w; the keys are agents, aggregators and engines, each with count and memory, agents also with disk, and shards, sources, source_labels and labels", err)
	}
	var problems []error
	within := func(key string, n, least, most textfile.Count) {
		if n < least || n > most {
			problems = append(problems, fmt.Errorf("%s is %d; it must be from %d to %d", key, n, least, most))
		}
	}
	within("agents.count", f.Agents.Tier.Count, 1, maxNodes)
	within("aggregators.count", f.Aggregators.Count, 1, maxNodes)
	within("engines.count", f.Engines.Count, 1, maxEngines)
	within("shards", f.Shards, 0, maxNodes)
	within("sources", f.Sources, 0, maxCardinality)
	var labels map[string]int
	if len(f.Labels) > 0 {
		labels = map[string]int{}
	}
	for _, name := range slices.Sorted(maps.Keys(f.Labels)) {
		labels[name] = int(f.Labels[name])
		within("labels."+name, f.Labels[name], 1, maxCardinality)
	}
	if slices.Contains(f.SourceLabels, "") {
		problems = append(problems, errors.New("source_labels has an empty name; remove it"))
	}
	if len(problems) > 0 {
		return t, errors.Join(problems...)
	}
	return Topology{
		Agents:       Nodes{int(f.Agents.Tier.Count), int64(f.Agents.Tier.Memory)},
		Aggregators:  Nodes{int(f.Aggregators.Count), int64(f.Aggregators.Memory)},
		Engines:      likeEngines(int(f.Engines.Count), int64(f.Engines.Memory)),
		Shards:       int(f.Shards),
		Sources:      int(f.Sources),
		SourceLabels: f.SourceLabels,
		Labels:       labels,
		AgentDisk:    int64(f.Agents.Disk),
	}.complete(), nil
}
