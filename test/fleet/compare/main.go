//go:build linux

// Command compare measures Terrace beside Prometheus and VictoriaMetrics, on the same data, queries and cores.
// It logs as it goes, and ends with one line for each figure. docs/performance.md describes the rows.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

type options struct {
	Rows        []string      `arg:"" optional:"" enum:"day,raw,store,logs,hosts,top,cost,scrape,incident,links,far,scaled,fleet" help:"Rows to run: day, raw, store, logs, hosts, top, cost, scrape, incident, links, far, scaled or fleet. The default is all but the last four, which need root."`
	Hosts       int           `default:"250" help:"Hosts in the fleet."`
	RegionHosts int           `default:"12" help:"Real hosts in each region of the scaled row."`
	Rollouts    []string      `default:"rollout" enum:"rollout,busy,killed" help:"Rollouts of the far, scaled and fleet rows: a first one, one beside dashboards, or one in which an aggregator is killed."`
	FirstPass   bool          `help:"End each rollout once it serves day graphs."`
	GiveUp      time.Duration `default:"30m" help:"How long a rollout may take. Its figures so far are then printed, and the row fails."`
	Size        fleetSize     `embed:""`
	Bucket      bool          `help:"Keep the store of the far, scaled and fleet rows in a bucket. It needs minio on the PATH."`
	Day         time.Duration `default:"24h" help:"Longest range and window of the day, far, scaled and fleet rows."`
	History     time.Duration `default:"30m" help:"History of the cost row's hosts."`
	Scraped     int           `default:"15000" help:"Series of the scrape row's target."`
	Phase       time.Duration `default:"10s" help:"How long each load is timed."`
	Rates       []float64     `default:"100,2000" help:"Queries a second in the day row beside 500, each timed once."`
	Streams     time.Duration `default:"1h" help:"Longest range and window at which the day row times stream aggregation too."`
	Settle      time.Duration `help:"How long the logs row waits between loading and asking. After 31m the store reads from blocks."`
	Rounds      int           `default:"3" help:"How often to repeat the timed loads on the same data, with new queries."`
	Repeats     int           `default:"1" help:"How often to repeat each row, with new processes and new data."`
	Seed        uint64        `help:"Seed of the data and the queries. The default is a new one."`
	NoPeers     bool          `help:"Measure only Terrace."`
	NoFaults    bool          `help:"Leave the faults, heavy raw queries and rollout out of the day row."`
	Terrace     string        `type:"existingfile" help:"The terrace binary. The default is to build it."`
	Against     string        `type:"existingfile" help:"Another terrace binary, which the links, cost and scrape rows measure beside the first."`
	Old         []string      `enum:"terrace,against" help:"Which of those two binaries are of release 0.3.0 or earlier: terrace or against."`
	Loads       []string      `default:"10g,faults,uncached,500,silent" enum:"uncached,faults,500,silent,10g,calm,steady,rollout,moves" help:"Loads of the links row."`
	EngineFlags []string      `placeholder:"NAME: VALUE" help:"Flags for the first binary's engines in the links row."`
	Full        bool          `help:"Give the links row full hosts, and not thin ones."`
	Profiles    string        `type:"existingdir" help:"Folder for a CPU profile of the engine, and its latency by panel, in each timed load. It gets those of aggregators during a rollout too."`
	Dir         string        `help:"Where to make the temporary folder. It is kept after a failure."`
}

type plotCommand struct {
	Figures []string `arg:"" type:"existingfile" help:"Files with the output of run."`
}

func main() {
	var commands struct {
		Run      options         `cmd:"" default:"withargs" help:"Run the comparison."`
		Plot     plotCommand     `cmd:"" help:"Print the day row's latency against load as SVG."`
		Simulate simulateCommand `cmd:"" hidden:""`
	}
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	err := parsed.Run()
	stop()
	parsed.FatalIfErrorf(err)
}

var rows = []struct {
	name string
	run  func(*bench, context.Context) error
}{
	{"day", (*bench).day}, {"raw", (*bench).raw}, {"store", (*bench).store}, {"logs", (*bench).logs},
	{"hosts", (*bench).hosts}, {"top", (*bench).top}, {"cost", (*bench).cost}, {"scrape", (*bench).scrape},
	{"incident", (*bench).incident}, {linksRow, (*bench).links}, {farRow, (*bench).far}, {scaledRow, (*bench).scaled},
	{fleetRow, (*bench).fleet},
}

// needsRoot reports whether a row runs in network namespaces.
func needsRoot(row string) bool {
	return slices.Contains([]string{linksRow, farRow, scaledRow, fleetRow}, row)
}

func (o options) Run(ctx context.Context) error {
	if o.Hosts < 1 || o.Rounds < 1 || o.Repeats < 1 || o.Phase <= 0 || o.Streams < time.Hour || o.Day < o.Streams {
		return errors.New("--hosts, --rounds, --repeats and --phase must be above 0, and --streams from 1h up to --day")
	}
	if o.RegionHosts < 1 || o.RegionHosts >= regionAgents {
		return fmt.Errorf("--region-hosts must be from 1 to %d", regionAgents-1)
	}
	if err := o.Size.check(); err != nil {
		return err
	}
	if o.Seed == 0 {
		o.Seed = 1 + rand.Uint64N(1e6)
	}
	if slices.ContainsFunc(o.Rows, needsRoot) && !rig.Isolated() {
		return o.isolate(ctx)
	}
	_ = os.Unsetenv("GOMAXPROCS") // Servers would inherit it, and it overrides what an agent chooses for itself.
	cores, err := splitCores()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.Dir, "terrace-compare-")
	if err != nil {
		return err
	}
	if o.Terrace == "" {
		o.Terrace = filepath.Join(dir, "terrace")
		if err := buildTerrace(ctx, o.Terrace); err != nil {
			return err
		}
	}
	// The driver's own collections would be timed as the servers'.
	debug.SetGCPercent(200)
	figures := new(figures)
	defer func() { fmt.Printf("# seed %d\n%s", o.Seed, figures) }()
	for _, row := range rows {
		if (len(o.Rows) > 0 || needsRoot(row.name)) && !slices.Contains(o.Rows, row.name) {
			continue
		}
		for repeat := range uint64(o.Repeats) {
			b := &bench{options: o, row: row.name, dir: filepath.Join(dir, row.name), cores: cores, figures: figures}
			b.Seed += repeat
			if err := b.do(ctx, row.run); err != nil {
				return fmt.Errorf("%s: %w; the logs are in %s", row.name, err, b.dir)
			}
		}
	}
	return os.RemoveAll(dir)
}

func buildTerrace(ctx context.Context, path string) error {
	return rig.Build(ctx, "terrace", path)
}
