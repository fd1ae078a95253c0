package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/upgrade"
)

const (
	fleetVersion = 1
	maxNodes     = 1_000_000
)

// fleetFile is a fleet description as written. docs/reference/fleet-file.md describes it.
type fleetFile struct {
	Version      int      `yaml:"version"`
	SourceLabels []string `yaml:"source_labels"`
	// Labels has the number of values that some labels take, for planning without a cluster.
	Labels   map[string]textfile.Count `yaml:"labels"`
	Store    storeKeys                 `yaml:"store"`
	Settings settings                  `yaml:",inline"`
	Machines []machineKeys             `yaml:"machines"`
}

type machineKeys struct {
	Name     string                  `yaml:"name"`
	Address  string                  `yaml:"address"`
	Bind     string                  `yaml:"bind"`
	Region   string                  `yaml:"region"`
	Run      perRole[textfile.Count] `yaml:"run"`
	Settings settings                `yaml:",inline"`
}

// settings may be given for the fleet and for some machines. The machines' win, key by key.
type settings struct {
	// RawStore named a Cortex. It is read only to be refused with the steps to take.
	RawStore map[string]any    `yaml:"raw_store"`
	Roles    perRole[roleKeys] `yaml:"roles"`
}

type perRole[T any] struct {
	Agent      T `yaml:"agent"`
	Aggregator T `yaml:"aggregator"`
	Engine     T `yaml:"engine"`
	Controller T `yaml:"controller"`
	Raw        T `yaml:"raw"`
}

func (p *perRole[T]) of(role wire.Role) *T {
	return []*T{&p.Raw, &p.Controller, &p.Aggregator, &p.Engine, &p.Agent}[slices.Index(wire.NodeRoles, role)]
}

type roleKeys struct {
	Memory    textfile.ByteSize `yaml:"memory"`
	Port      textfile.Count    `yaml:"port"`
	PeerPort  textfile.Count    `yaml:"peer_port"`
	Expose    *bool             `yaml:"expose"`
	WebConfig string            `yaml:"web_config"`
	Flags     flags             `yaml:"flags"`
	Env       map[string]string `yaml:"env"`
	// Sources is for the certificates of agents.
	Sources Sources `yaml:"sources"`
	// ReplicaPort has no effect. Descriptions of this version may have it.
	ReplicaPort int `yaml:"replica_port"`
}

// flags are a role's, by their names on a command line. A file may write those with underscores too.
type flags map[string]string

// UnmarshalYAML implements yaml.Unmarshaler.
func (f *flags) UnmarshalYAML(value *yaml.Node) error {
	var written map[string]string
	err := value.Decode(&written)
	if err != nil {
		return err
	}
	*f = flags{}
	for key, text := range written {
		name := strings.ReplaceAll(key, "_", "-")
		if _, twice := (*f)[name]; twice {
			return fmt.Errorf("line %d: the flag %.80s is given twice", value.Line, name)
		}
		(*f)[name] = text
	}
	return nil
}

// over returns s, with what it leaves out taken from the fleet's settings or the defaults.
func (s settings) over(fleet settings, dir string) settings {
	path := func(paths ...string) string {
		if p := cmp.Or(paths...); p == "" || filepath.IsAbs(p) {
			return p
		}
		return filepath.Join(dir, cmp.Or(paths...))
	}
	merge := func(under, over map[string]string) map[string]string {
		merged := map[string]string{}
		maps.Copy(merged, under)
		maps.Copy(merged, over)
		return merged
	}
	for _, role := range wire.NodeRoles {
		own, all, ports := s.Roles.of(role), fleet.Roles.of(role), node.DefaultPorts[role]
		sources := own.Sources
		if len(sources) == 0 {
			sources = all.Sources
		}
		*own = roleKeys{
			Memory: cmp.Or(own.Memory, all.Memory), Expose: cmp.Or(own.Expose, all.Expose, new(false)), WebConfig: path(own.WebConfig, all.WebConfig),
			Port: cmp.Or(own.Port, all.Port, textfile.Count(ports.Public)), PeerPort: cmp.Or(own.PeerPort, all.PeerPort, textfile.Count(ports.Peer)),
			Flags: merge(all.Flags, own.Flags), Env: merge(all.Env, own.Env), Sources: sources,
		}
	}
	return s
}

// IsFleet reports whether a file is meant as a fleet description.
func IsFleet(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var keys map[string]yaml.Node
	return textfile.DecodeYAML(file, &keys) == nil && keys["machines"].Kind != 0
}

// ReadFleet reads and checks a fleet description. Paths in it are relative to its folder.
func ReadFleet(path string) (*Fleet, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	f, err := parseFleet(file, dir)
	if err != nil {
		return nil, fmt.Errorf("fleet %s: %w", path, err)
	}
	return f, nil
}

func parseFleet(text io.Reader, dir string) (*Fleet, error) {
	file := fleetFile{Version: fleetVersion}
	if err := textfile.DecodeYAML(text, &file); err != nil {
		return nil, err
	}
	if file.Version != fleetVersion {
		return nil, fmt.Errorf("version %d is not known to this program, which reads version %d", file.Version, fleetVersion)
	}
	store, err := file.Store.resolve(dir)
	if err != nil {
		return nil, fmt.Errorf("store: %w", err)
	}
	f := &Fleet{SourceLabels: file.SourceLabels, store: store, byName: map[string]*Machine{}}
	if file.Labels != nil {
		f.Labels = map[string]int{}
	}
	for name, values := range file.Labels {
		f.Labels[name] = int(values)
	}
	for i, keys := range file.Machines {
		if len(file.Settings.RawStore)+len(keys.Settings.RawStore) > 0 {
			return nil, fmt.Errorf("raw_store: %w", upgrade.ErrCortex)
		}
		keys.Settings = keys.Settings.over(file.Settings, dir)
		if err := f.add(&keys); err != nil {
			return nil, fmt.Errorf("entry %d of machines (%.80s): %w", i+1, keys.Name, err)
		}
	}
	return f, f.check()
}

// add adds the machines that one entry stands for.
func (f *Fleet) add(keys *machineKeys) error {
	names, err := expand(keys.Name)
	if err != nil {
		return fmt.Errorf("name: %w", err)
	}
	addresses, err := expand(cmp.Or(keys.Address, keys.Name))
	if err != nil {
		return fmt.Errorf("address: %w", err)
	}
	if err := certs.CheckName(names[0]); err != nil {
		return err
	}
	if len(addresses) != len(names) {
		return fmt.Errorf("it has %d names and %d addresses; give one address for each name", len(names), len(addresses))
	}
	if _, err := netip.ParseAddr(keys.Bind); keys.Bind != "" && err != nil {
		return fmt.Errorf("bind is %.80q; give an IP address, such as 0.0.0.0", keys.Bind)
	}
	for i, name := range names {
		err := f.addMachine(name, addresses[i], keys)
		if err != nil {
			return err
		}
	}
	for _, role := range []wire.Role{wire.Controller, wire.Raw} {
		if keys.Settings.Roles.of(role).Memory != 0 {
			return fmt.Errorf("roles.%s has no memory budget; remove the key, and give a ceiling as flags: {max-memory: SIZE}", role)
		}
	}
	for _, role := range wire.NodeRoles {
		if role != wire.Agent && len(keys.Settings.Roles.of(role).Sources) > 0 {
			return fmt.Errorf("roles.%s has sources, which are only for agents; remove the key", role)
		}
	}
	return f.CheckSources(keys.Settings.Roles.Agent.Sources)
}

// addMachine adds one machine and the nodes that it runs.
func (f *Fleet) addMachine(name, address string, keys *machineKeys) error {
	if err := certs.CheckName(name); err != nil {
		return err
	}
	if !isHost(address) {
		return fmt.Errorf("the address %.80q is neither an IP address nor a host name; give it without a scheme or a port", address)
	}
	if name == certs.Admin.ID || f.byName[name] != nil {
		return fmt.Errorf("the name %s is taken; choose another", name)
	}
	m := &Machine{Name: name, address: address, keys: keys}
	for _, role := range wire.NodeRoles {
		count := int(*keys.Run.of(role))
		if count < 0 || count > maxNodes-len(f.Members) {
			return fmt.Errorf("run.%s is %d; a fleet has from 0 to %d nodes", role, count, maxNodes)
		}
		for index := range count {
			identity := wire.Identity{Role: role, ID: fmt.Sprintf("%s-%s-%d", role, name, index)}
			member := &Member{Identity: identity, machine: m, index: index, rank: len(f.Members)}
			f.Members = append(f.Members, member)
			m.Members = append(m.Members, member)
		}
	}
	if len(m.Members) == 0 {
		return errors.New("it runs nothing; add a line like run: {agent: 1}")
	}
	f.Machines = append(f.Machines, m)
	f.byName[name] = m
	return nil
}

// isHost reports whether an address is an IP address or a host name. A name of only digits and dots is a mistyped IP address.
func isHost(address string) bool {
	_, err := netip.ParseAddr(address)
	if err == nil {
		return true
	}
	return certs.CheckName(address) == nil && strings.Trim(address, "0123456789.") != ""
}

// checkRoles accepts a whole cluster, or a store alone.
func (f *Fleet) checkRoles() error {
	raws := len(f.WithRole(wire.Raw))
	err := f.store.checkNodes(raws)
	if err != nil || raws == len(f.Members) {
		return err
	}
	for _, role := range []wire.Role{wire.Controller, wire.Aggregator, wire.Engine} {
		if len(f.WithRole(role)) == 0 {
			return fmt.Errorf("no machine runs the role %s; add it under run", role)
		}
	}
	return nil
}

func (f *Fleet) check() error {
	if len(f.Machines) == 0 {
		return errors.New("it lists no machines")
	}
	err := f.checkRoles()
	if err != nil {
		return err
	}
	for name, values := range f.Labels {
		if values < 1 {
			return fmt.Errorf("labels.%s is %d; give the number of its values", name, values)
		}
	}
	// Machines may share an address, as when a fleet is tried on one computer.
	type place struct {
		address string
		port    int
	}
	taken := map[place]*Member{}
	for _, member := range f.Members {
		for _, port := range member.ports() {
			at := place{member.machine.address, port}
			if port < 1 || port > 65535 {
				return fmt.Errorf("%s would listen on port %d; set lower ports under roles.%s", member.ID, port, member.Role)
			}
			if other := taken[at]; other != nil {
				return fmt.Errorf("%s and %s would both listen on port %d; move their ports apart under roles", other.ID, member.ID, port)
			}
			taken[at] = member
		}
	}
	return nil
}
