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
	"github.com/pellucid-freight/terrace/internal/platform/textfile"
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
	Alertmanagers                 []string
	AlertingConfig, AlertPatience string
	// Certs, if set, is the folder that will have the nodes' certificates. WebConfig is for those that take writes or queries.
	Certs, WebConfig string
	// RetentionHasCounted says that the last run was an earlier release's, and had the same Retention.
	RetentionHasCounted bool
	// Retention, if set, is how long the raw store keeps samples. ReplaceStore is each node's flag.
	Retention    time.Duration
	ReplaceStore string
	// Settings are saved for the next run.
	Settings Settings
	// Save, if set, is handed the function that writes a resumed cluster's layout. It may call that later.
	Save func(write func() error) error
}

// Settings are the values of a command's flags, by name.
type Settings map[string]json.RawMessage

// SavedSettings returns the settings of the last run in a directory, if there was one.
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
	saved, err := readLayout(filepath.Join(l.Dir, layoutFile))
	if err != nil {
		return nil, "", err
	}
	store := storeKeys{Bucket: l.Bucket, Logs: textfile.Count(l.Logs)}
	err = store.checkNodes(max(1, l.RawNodes))
	if err != nil {
		return nil, "", err
	}
	err = l.checkResumable(saved)
	if err != nil {
		return nil, "", err
	}
	resumed := len(saved.Ports) > 0
	saved.update(l)

	cluster := localCluster{Local: l, ports: ports{byName: saved.Ports}, schemes: schemes{}}
	rawURL = cluster.addRawNodes(store, saved.Aggregators)
	cluster.addControllers()
	cluster.addTier(wire.Aggregator, saved.Aggregators, 0)
	cluster.addTier(wire.Engine, saved.Engines, l.QueryPort)
	cluster.addTier(wire.Agent, saved.Agents, l.WritePort)
	if cluster.ports.err != nil {
		return nil, "", cluster.ports.err
	}

	data, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return nil, "", err
	}
	write := func() error {
		logsErr := os.MkdirAll(filepath.Join(l.Dir, "logs"), 0o750)
		layoutErr := durable.Replace(filepath.Join(l.Dir, layoutFile), data, 0o600)
		return errors.Join(logsErr, layoutErr)
	}
	if resumed && l.Save != nil {
		return cluster.processes, rawURL, l.Save(write)
	}
	return cluster.processes, rawURL, write()
}

// checkResumable refuses settings with which the cluster of the last run cannot go on.
func (l Local) checkResumable(saved layout) error {
	forgotItsStore := saved.Version == 1 && saved.Ports["raw"] == 0
	if forgotItsStore && len(l.RawURLs) == 0 && l.Bucket == "" {
		return fmt.Errorf("%s was last run with --raw-url, by a version that kept no settings; give them all once more", l.Dir)
	}
	if len(saved.Ports) > 0 && saved.TLS != (l.Certs != "") {
		return fmt.Errorf("%s was first started with --tls=%t; give that, with any --web-config that it had, or use another --data", l.Dir, saved.TLS)
	}
	return nil
}

// update replaces the last run's settings with this run's. A count of zero keeps the old one.
func (saved *layout) update(l Local) {
	saved.Version = layoutVersion
	saved.Settings = l.Settings
	saved.TLS = l.Certs != ""
	saved.Agents = cmp.Or(l.Agents, saved.Agents)
	saved.Aggregators = cmp.Or(l.Aggregators, saved.Aggregators)
	saved.Engines = cmp.Or(l.Engines, saved.Engines)
}

// localCluster collects the processes of a Local. Raw nodes and controllers are added first, since the others need their addresses.
type localCluster struct {
	Local
	ports          ports
	schemes        schemes
	controllerURLs []string
	processes      []*Process
}

// addRawNodes adds the store's nodes, unless it runs apart. It returns the store's address.
func (c *localCluster) addRawNodes(store storeKeys, aggregators int) (rawURL string) {
	for _, id := range c.rawIDs() {
		p, peerURL := c.add(wire.Raw, id, 0)
		store.point(p)
		p.flag("new-store", "true") // terrace up takes no flag for a first start. The other nodes refuse a store that is not theirs.
		p.flag("aggregators", aggregatorsFlag(map[string]int{"": aggregators}))
		if c.Retention != 0 {
			p.flag("retention", c.Retention.String())
		}
		if c.RetentionHasCounted {
			p.flag("retention-has-counted", "true")
		}
		rawURL = cmp.Or(rawURL, p.URL)
		c.RawURLs = append(c.RawURLs, peerURL)
	}
	return cmp.Or(rawURL, c.RawURLs[0])
}

func (c *localCluster) addControllers() {
	for i := range controllers {
		p, peerURL := c.add(wire.Controller, fmt.Sprintf("controller-%d", i), 0)
		p.flag("agent-memory", c.Memory[wire.Agent])
		c.controllerURLs = append(c.controllerURLs, peerURL)
	}
}

// addTier adds the nodes of one role. They take consecutive ports from firstPort, or any ports if that is 0.
func (c *localCluster) addTier(role wire.Role, count, firstPort int) {
	for i := range count {
		port := 0
		if firstPort != 0 {
			port = firstPort + i
		}
		p, _ := c.add(role, fmt.Sprintf("%s-%d", role, i), port)
		if role != wire.Agent {
			p.flag("controllers", strings.Join(c.controllerURLs, ","))
		}
	}
}

// add adds one node. It also returns the URL at which other nodes call it.
func (c *localCluster) add(role wire.Role, id string, port int) (p *Process, peerURL string) {
	address := c.ports.reserve(id, port)
	webConfig := ""
	if role == wire.Engine || role == wire.Agent || role == wire.Raw {
		webConfig = c.WebConfig
	}
	p = &Process{Role: role, ID: id, URL: c.schemes.of(webConfig) + address}
	p.lay(c.Dir, address)
	p.flag("memory", c.Memory[role])
	switch role {
	case wire.Engine:
		p.flag("disk", c.EngineDisk)
		p.flag("alertmanager", strings.Join(c.Alertmanagers, ","))
		p.flag("alerting-config", c.AlertingConfig)
		p.flag("alert-patience", c.AlertPatience)
	case wire.Agent:
		p.flag("query-cores", c.AgentQueryCores)
	}
	p.flag("max-memory", c.MaxMemory[role])
	p.flag("web-config", webConfig)
	peerURL = "http://" + address
	if c.Certs != "" {
		peerAddress := c.ports.reserve(id+"/peer", 0)
		p.flag("certs", c.Certs)
		p.flag("peer-listen", peerAddress)
		peerURL = "https://" + peerAddress
	}
	p.flag("replace-store", c.ReplaceStore)
	if role != wire.Raw {
		p.flag("raw-url", strings.Join(c.RawURLs, ","))
	}
	c.processes = append(c.processes, p)
	return p, peerURL
}

// rawIDs returns the IDs of the raw nodes to start.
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
