package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/port"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Local describes a whole cluster on loopback. A zero count means that of the last run, or else the default.
type Local struct {
	Dir                          string
	Agents, Aggregators, Engines int
	// QueryPort, if set, is the first engine's port, and WritePort the first agent's. The others follow on.
	QueryPort, WritePort int
	// RawURLs, if any, are the nodes of a store that runs apart. Otherwise RawNodes, at least one, serve Bucket or a folder in Dir.
	RawURLs        []string
	RawNodes, Logs int
	Bucket         string
	// Memory has the budget, and MaxMemory the ceiling, of each role that does not take its default.
	Memory, MaxMemory map[wire.Role]string
	// AgentQueryCores is empty for the default.
	AgentQueryCores string
	EngineDisk      string
	// These are the engines' flags of the same names.
	Alertmanagers  []string
	AlertingConfig string
	// Certs, if set, is the folder that will have the nodes' certificates. WebConfig is for those that take writes or queries.
	Certs, WebConfig string
	// Retention, if set, is how long the raw store keeps samples. ReplaceStore is each node's flag.
	Retention    time.Duration
	ReplaceStore string
	// Settings are saved for the next run.
	Settings Settings
	// Save, if set, makes the write of a resumed cluster's layout, and may put it off.
	Save func(write func() error) error
}

// Settings are the values of a command's flags, by name.
type Settings map[string]json.RawMessage

// SavedSettings returns those of the last run in a directory, if there was one.
func SavedSettings(dir string) (Settings, error) {
	saved, err := readLayout(filepath.Join(dir, layoutFile))
	return saved.Settings, err
}

const (
	controllers = 3
	layoutFile  = "cluster.json"
	// layoutVersion is the one that is written. Version 1 has no Settings.
	layoutVersion = 2
)

// layout is cluster.json: what a resumed cluster must keep.
type layout struct {
	Version     int            `json:"version"`
	Agents      int            `json:"agents"`
	Aggregators int            `json:"aggregators"`
	Engines     int            `json:"engines"`
	Ports       map[string]int `json:"ports"`
	// TLS cannot change, so that no run drops it by mistake.
	TLS      bool     `json:"tls,omitempty"`
	Settings Settings `json:"settings"`
}

// Processes lays the cluster out in its directory. It also returns the raw store's address.
func (l Local) Processes() (processes []*Process, rawURL string, err error) {
	path := filepath.Join(l.Dir, layoutFile)
	saved, err := readLayout(path)
	if err != nil {
		return nil, "", err
	}
	store := storeKeys{Bucket: l.Bucket, Logs: l.Logs}
	err = store.checkNodes(max(1, l.RawNodes))
	if err != nil {
		return nil, "", err
	}
	if saved.Version == 1 && saved.Ports["raw"] == 0 && len(l.RawURLs) == 0 && l.Bucket == "" {
		return nil, "", fmt.Errorf("%s was last run with --raw-url, by a version that kept no settings; give them all once more", l.Dir)
	}
	if len(saved.Ports) > 0 && saved.TLS != (l.Certs != "") {
		return nil, "", fmt.Errorf("%s was first started with --tls=%t; give that, with any --web-config that it had, or use another --data", l.Dir, saved.TLS)
	}
	resumed := len(saved.Ports) > 0
	saved.Version, saved.Settings, saved.TLS = layoutVersion, l.Settings, l.Certs != ""
	saved.Agents, saved.Aggregators, saved.Engines = cmp.Or(l.Agents, saved.Agents), cmp.Or(l.Aggregators, saved.Aggregators), cmp.Or(l.Engines, saved.Engines)
	ports := ports{byName: saved.Ports}

	scheme, known := "http://", schemes{}
	if l.Certs != "" {
		scheme = "https://"
	}
	add := func(role wire.Role, id string, port int) (p *Process, peerURL string) {
		address, webConfig := ports.reserve(id, port), ""
		if role == wire.Engine || role == wire.Agent || role == wire.Raw {
			webConfig = l.WebConfig
		}
		p = &Process{Role: role, ID: id, URL: known.of(webConfig) + address}
		p.lay(l.Dir, address)
		p.flag("memory", l.Memory[role])
		switch role {
		case wire.Engine:
			p.flag("disk", l.EngineDisk)
			p.flag("alertmanager", strings.Join(l.Alertmanagers, ","))
			p.flag("alerting-config", l.AlertingConfig)
		case wire.Agent:
			p.flag("query-cores", l.AgentQueryCores)
		}
		p.flag("max-memory", l.MaxMemory[role])
		p.flag("web-config", webConfig)
		if l.Certs != "" {
			address = ports.reserve(id+"/peer", 0)
			p.flag("certs", l.Certs)
			p.flag("peer-listen", address)
		}
		p.flag("replace-store", l.ReplaceStore)
		if role != wire.Raw {
			p.flag("raw-url", strings.Join(l.RawURLs, ","))
		}
		processes = append(processes, p)
		return p, scheme + address
	}
	for _, id := range l.rawIDs() {
		p, peerURL := add(wire.Raw, id, 0)
		store.point(p)
		p.flag("aggregators", aggregatorsFlag(map[string]int{"": saved.Aggregators}))
		if l.Retention != 0 {
			p.flag("retention", l.Retention.String())
		}
		rawURL = cmp.Or(rawURL, p.URL)
		l.RawURLs = append(l.RawURLs, peerURL)
	}
	rawURL = cmp.Or(rawURL, l.RawURLs[0])
	var controllerURLs []string
	for i := range controllers {
		p, peerURL := add(wire.Controller, fmt.Sprintf("controller-%d", i), 0)
		p.flag("agent-memory", l.Memory[wire.Agent])
		controllerURLs = append(controllerURLs, peerURL)
	}
	for _, tier := range []struct {
		role             wire.Role
		count, firstPort int
	}{{wire.Aggregator, saved.Aggregators, 0}, {wire.Engine, saved.Engines, l.QueryPort}, {wire.Agent, saved.Agents, l.WritePort}} {
		for i := range tier.count {
			port := 0
			if tier.firstPort != 0 {
				port = tier.firstPort + i
			}
			p, _ := add(tier.role, fmt.Sprintf("%s-%d", tier.role, i), port)
			if tier.role != wire.Agent {
				p.flag("controllers", strings.Join(controllerURLs, ","))
			}
		}
	}
	if ports.err != nil {
		return nil, "", ports.err
	}

	data, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return nil, "", err
	}
	write := func() error {
		return errors.Join(os.MkdirAll(filepath.Join(l.Dir, "logs"), 0o750), durable.Replace(path, data, 0o600))
	}
	if resumed && l.Save != nil {
		return processes, rawURL, l.Save(write)
	}
	return processes, rawURL, write()
}

// rawIDs returns those of the raw nodes to start.
func (l Local) rawIDs() (ids []string) {
	if len(l.RawURLs) > 0 {
		return nil
	}
	if l.RawNodes <= 1 {
		return []string{"raw"}
	}
	for i := range l.RawNodes {
		ids = append(ids, fmt.Sprintf("raw-%d", i))
	}
	return ids
}

func readLayout(path string) (layout, error) {
	saved := layout{Version: layoutVersion, Agents: 3, Aggregators: 2, Engines: 2, Ports: map[string]int{}}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err == nil && (saved.Version < 1 || saved.Version > layoutVersion) {
		err = fmt.Errorf("version %d is not known to this program", saved.Version)
	}
	if err != nil {
		return saved, fmt.Errorf("%s: %w", path, err)
	}
	return saved, nil
}

// ports hands out the ports of one cluster.
type ports struct {
	byName map[string]int
	given  []int
	// since is when the first port was tried. All share one wait.
	since time.Time
	err   error
}

// reserve returns the address of a named listener: the given port, or else its last, or else any free one.
func (p *ports) reserve(name string, number int) string {
	fixed := number != 0
	number = cmp.Or(number, p.byName[name])
	var err error
	if slices.Contains(p.given, number) {
		err = fmt.Errorf("another node has %s", port.Address(number))
	} else if number != 0 {
		// A process that is ending gives up its lock a moment before its ports.
		p.since = cmp.Or(p.since, time.Now())
		err = retry(context.Background(), exitTimeout-time.Since(p.since), syscall.EADDRINUSE, func() error { return port.Take(number) })
	}
	if number == 0 || err != nil && !fixed {
		number, err = port.Free()
	}
	if err != nil {
		remedy := "stop what listens there, or choose another --query-port or --write-port; each engine and agent takes the port after the last one's"
		p.err = cmp.Or(p.err, fmt.Errorf("no port for %s: %w; %s", name, err, remedy))
		return ""
	}
	p.byName[name], p.given = number, append(p.given, number)
	return port.Address(number)
}
