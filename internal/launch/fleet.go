package launch

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/exporter-toolkit/web"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Fleet is a checked fleet description. Machines and Members are in the order of the file.
type Fleet struct {
	Machines     []*Machine
	Members      []*Member
	SourceLabels []string
	Labels       map[string]int

	store  storeKeys
	byName map[string]*Machine
}

// Machine is one machine of a fleet.
type Machine struct {
	Name    string
	Members []*Member

	address string
	keys    *machineKeys
}

// Member is one node of a fleet.
type Member struct {
	wire.Identity

	machine *Machine
	// index counts the nodes of its role on its machine, and rank all those of the fleet.
	index, rank int
}

// Machine returns the machine of that name.
func (f *Fleet) Machine(name string) (*Machine, error) {
	if m := f.byName[name]; m != nil {
		return m, nil
	}
	return nil, fmt.Errorf("the fleet has no machine %q; give --machine a name from the file, such as %s", name, f.Machines[0].Name)
}

// MemberOf returns a node and its machine, or nil unless the description has it on the machine of that name. The fleet may be nil.
func (f *Fleet) MemberOf(name string, node wire.Identity) (*Machine, *Member) {
	if f == nil || f.byName[name] == nil {
		return nil, nil
	}
	for _, member := range f.byName[name].Members {
		if member.Identity == node {
			return member.machine, member
		}
	}
	return nil, nil
}

// WithRole returns the nodes of a role.
func (f *Fleet) WithRole(role wire.Role) []*Member {
	return slices.DeleteFunc(slices.Clone(f.Members), func(m *Member) bool { return m.Role != role })
}

func (m *Member) keys() *roleKeys { return m.machine.keys.Settings.Roles.of(m.Role) }

// Memory returns the node's budget in bytes, or 0 for its role's default.
func (m *Member) Memory() int64 { return int64(m.keys().Memory) }

// ports returns the public port and the peer port.
func (m *Member) ports() []int {
	keys := m.keys()
	return []int{int(keys.Port) + m.index, int(keys.PeerPort) + m.index}
}

func join(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// bind returns the address that the machine listens on for others. A name may mean loopback to its own machine,
// so a machine that is known by name listens on every interface.
func (m *Machine) bind() string {
	if m.keys.Bind != "" {
		return m.keys.Bind
	}
	if _, err := netip.ParseAddr(m.address); err == nil || wire.IsLoopback(m.address) {
		return m.address
	}
	return ""
}

// public returns where the node listens for users, and the host at which they reach it.
func (m *Member) public() (bind, host string) {
	bind, host = m.machine.bind(), m.machine.address
	switch {
	case *m.keys().Expose, wire.IsLoopback(host) && wire.IsLoopback(bind):
		return bind, host
	case wire.IsLoopback(host):
		return host, host
	}
	return "127.0.0.1", "127.0.0.1"
}

func (m *Member) publicURL(schemes schemes) string {
	_, host := m.public()
	return schemes.of(m.keys().WebConfig) + join(host, m.ports()[0])
}

// peerURL returns where other nodes reach this one.
func (m *Member) peerURL(secure bool) string {
	if secure {
		return "https://" + join(m.machine.address, m.ports()[1])
	}
	return "http://" + join(m.machine.address, m.ports()[0])
}

// schemes remembers whether each web configuration turns TLS on.
type schemes map[string]string

func (s schemes) of(webConfig string) string {
	if s[webConfig] == "" {
		s[webConfig] = "http://"
		var config struct {
			TLS web.TLSConfig `yaml:"tls_server_config"`
		}
		// A node reports what is wrong with the file. It may exist only on that node's machine, and most have TLS.
		if text, err := os.ReadFile(webConfig); webConfig != "" && (err != nil || yaml.Unmarshal(text, &config) != nil || config.TLS.IsEnabled()) {
			s[webConfig] = "https://"
		}
	}
	return s[webConfig]
}

// Describe returns processes that have only names and addresses.
func Describe(members []*Member) (processes []*Process) {
	known := schemes{}
	for _, m := range members {
		processes = append(processes, &Process{Role: m.Role, ID: m.ID, Machine: m.machine.Name, Region: m.machine.keys.Region, URL: m.publicURL(known)})
	}
	return processes
}

// RawQuery returns the address of the raw store's query API. Any raw node reads all logs.
func (f *Fleet) RawQuery() string { return f.WithRole(wire.Raw)[0].publicURL(schemes{}) }

// peerURLs returns where other nodes reach those of a role.
func (f *Fleet) peerURLs(role wire.Role, secure bool) (urls []string) {
	for _, m := range f.WithRole(role) {
		urls = append(urls, m.peerURL(secure))
	}
	return urls
}

// Processes lays a machine's nodes out in a directory. certsDir is empty for a fleet on loopback without TLS.
func (f *Fleet) Processes(machine *Machine, dir, certsDir string) ([]*Process, error) {
	secure := certsDir != ""
	if !secure {
		if i := slices.IndexFunc(f.Machines, func(m *Machine) bool { return !wire.IsLoopback(m.address) }); i >= 0 {
			return nil, fmt.Errorf("%s is beyond loopback, which needs mutual TLS; make certificates with terrace certs --fleet, and give --certs", f.Machines[i].Name)
		}
	}
	controllers := f.peerURLs(wire.Controller, secure)
	raws := strings.Join(f.peerURLs(wire.Raw, secure), ",")
	aggregators := map[string]int{}
	for _, a := range f.WithRole(wire.Aggregator) {
		aggregators[a.machine.keys.Region]++
	}
	processes := Describe(machine.Members)
	for i, m := range machine.Members {
		p, keys, ports := processes[i], m.keys(), m.ports()
		bind, _ := m.public()
		p.lay(dir, join(bind, ports[0]))
		p.flag("advertise", m.peerURL(secure))
		p.flag("region", p.Region)
		p.flag("web-config", keys.WebConfig)
		if secure {
			p.flag("certs", certsDir)
			p.flag("peer-listen", join(machine.bind(), ports[1]))
		}
		if m.Role == wire.Raw {
			err := f.layRaw(p, keys, dir)
			if err != nil {
				return nil, err
			}
			p.flag("aggregators", aggregatorsFlag(aggregators))
		} else {
			p.flag("raw-url", raws)
		}
		if m.Role == wire.Aggregator || m.Role == wire.Engine {
			// Each node asks another controller first, which spreads the handshakes and reads.
			first := m.rank % len(controllers)
			p.flag("controllers", strings.Join(slices.Concat(controllers[first:], controllers[:first]), ","))
		}
		if m.Role == wire.Agent {
			p.Env = append(p.Env, "TERRACE_MACHINE="+machine.Name) // A flag would stop a binary of 0.5.0 that is put back under this process.
		}
		if m.Role == wire.Controller {
			p.flag("agent-memory", f.leastAgentMemory())
		}
		if keys.Memory != 0 {
			p.flag("memory", fmt.Sprintf("%dB", keys.Memory))
		}
		for _, name := range slices.Sorted(maps.Keys(keys.Flags)) {
			p.flag(name, keys.Flags[name])
		}
		for _, name := range slices.Sorted(maps.Keys(keys.Env)) {
			p.Env = append(p.Env, name+"="+keys.Env[name])
		}
	}
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o750); err != nil && !durable.IsFull(err) {
		return nil, err
	}
	return processes, nil
}

// leastAgentMemory returns the smallest budget that the description gives an agent, or nothing if it gives none.
func (f *Fleet) leastAgentMemory() string {
	var budgets []int64
	for _, m := range f.WithRole(wire.Agent) {
		if m.Memory() != 0 {
			budgets = append(budgets, m.Memory())
		}
	}
	if len(budgets) == 0 {
		return ""
	}
	return fmt.Sprintf("%dB", slices.Min(budgets))
}

// layRaw points a raw node at its data.
func (f *Fleet) layRaw(p *Process, keys *roleKeys, dir string) error {
	f.store.point(p)
	p.flag("source-labels", strings.Join(f.SourceLabels, ","))
	// Its query API would be a way around the engines' passwords, and their file may not be on this machine.
	if keys.WebConfig == "" && slices.ContainsFunc(f.WithRole(wire.Engine), func(e *Member) bool { return e.keys().WebConfig != "" }) {
		p.flag("health-only", "true")
	}
	if f.store.Bucket != "" {
		return nil
	}
	return checkOwnStore(dir, p.ID)
}

// aggregatorsFlag tells a raw node how many aggregators each region will have, whenever they start.
func aggregatorsFlag(byRegion map[string]int) string {
	var entries []string
	for _, region := range slices.Sorted(maps.Keys(byRegion)) {
		entries = append(entries, fmt.Sprintf("%s=%d", strings.ReplaceAll(region, ",", `\,`), byRegion[region]))
	}
	return strings.Join(entries, ",")
}
