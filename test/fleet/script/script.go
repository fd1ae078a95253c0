// Package script plays a whole fleet's run, from empty machines to a report of each figure beside its target.
//
// A run is a list of steps. Each step is one command, given to all machines at about the same moment, in which each
// machine does its own part. Machines share nothing but the kit that they start from, and the report reads the files
// that they leave.
package script

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Driver is the name of the machine that installs and sends queries. It is in no fleet description.
const Driver = "driver"

// Settings are the keys of script.yaml. docs/fleet-run.md describes them.
type Settings struct {
	Model      fleet.Model   `yaml:"model"`
	Owners     int           `yaml:"owners"`
	History    time.Duration `yaml:"history"`
	Thin       bool          `yaml:"thin"`
	Ramp       time.Duration `yaml:"ramp"`
	Rate       float64       `yaml:"rate"`
	Climb      []float64     `yaml:"climb"`
	CoarseFrom time.Duration `yaml:"coarse_from"`
	Long       time.Duration `yaml:"long"`
	Short      time.Duration `yaml:"short"`
	Absent     int           `yaml:"absent"`
	NetworkCut bool          `yaml:"network_cut"`
	Audit      float64       `yaml:"audit"`
	Keep       float64       `yaml:"keep"`
	Skew       time.Duration `yaml:"skew"`
	Programs   []string      `yaml:"programs"`
	IdleAgents bool          `yaml:"idle_agents"`
}

// defaults are those of the whole fleet.
func defaults() Settings {
	model := fleet.DefaultModel()
	model.Company = 500
	return Settings{
		Model: model, History: 24*time.Hour + 30*time.Minute, Thin: true, Ramp: 3 * time.Minute,
		Rate: 50, Climb: []float64{500, 1000, 2500, 5000, 7500, 10_000, 15_000}, Long: 310 * time.Second, Short: 2 * time.Minute,
		Absent: 5000, Audit: 0.01, Keep: 1, Skew: 100 * time.Millisecond,
	}
}

// Kit is a folder with script.yaml, the fleet description fleet.yaml and, beyond loopback, certs.
type Kit struct {
	Settings
	dir   string
	fleet *launch.Fleet
}

// ReadKit reads and checks a kit.
func ReadKit(dir string) (*Kit, error) {
	path := filepath.Join(dir, "script.yaml")
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	k := &Kit{Settings: defaults(), dir: dir}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	err = decoder.Decode(&k.Settings)
	if err == nil {
		err = k.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	k.fleet, err = launch.ReadFleet(k.fleetFile())
	if err != nil {
		return nil, err
	}
	for _, role := range []wire.Role{wire.Agent, wire.Aggregator, wire.Engine} {
		if len(k.nodes(role)) == 0 {
			return nil, fmt.Errorf("%s has no %s", k.fleetFile(), role)
		}
	}
	k.Owners = min(k.Owners, k.Model.Company)
	k.Model.RegionHosts = (len(k.nodes(wire.Agent)) + len(fleet.Regions) - 1) / len(fleet.Regions)
	return k, nil
}

func (s Settings) validate() error {
	if s.Model.Company < 1 || s.Owners < 0 || s.History <= 0 || s.Rate <= 0 || s.Long <= 0 || s.Keep <= 0 || s.Audit <= 0 || s.Absent < 1 {
		return errors.New("company, history, rate, long, keep, audit and absent must be above 0, and owners not below it")
	}
	if s.Short < 45*time.Second {
		return errors.New("short must be at least 45s, so that every host scrapes during a fault")
	}
	if !slices.IsSorted(s.Climb) {
		return errors.New("the rates of climb must rise")
	}
	return s.Model.Validate()
}

func (k *Kit) fleetFile() string { return filepath.Join(k.dir, "fleet.yaml") }

// certs returns a folder of certificates, or nothing if the kit has none.
func (k *Kit) certs(name string) string {
	_, err := os.Stat(filepath.Join(k.dir, "certs"))
	if err != nil {
		return ""
	}
	return filepath.Join(k.dir, "certs", name)
}

// nodes returns those of a role, in the order of the description. An agent's place in it is the number of its host.
func (k *Kit) nodes(role wire.Role) []*launch.Process { return launch.Describe(k.fleet.WithRole(role)) }

func (k *Kit) urls(role wire.Role) (urls []string) {
	for _, node := range k.nodes(role) {
		urls = append(urls, node.URL)
	}
	return urls
}

// Machines returns the names of the description's machines, and the driver's.
func (k *Kit) Machines() []string {
	names := []string{Driver}
	for _, m := range k.fleet.Machines {
		names = append(names, m.Name)
	}
	return names
}

// longest is the longest range and window that the on-call and service dashboards are asked for.
func (k *Kit) longest() time.Duration { return min(k.History, 24*time.Hour) }
