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
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Rows     []string      `arg:"" optional:"" enum:"day,raw,store,hosts,top,agent" help:"Rows to run: day, raw, store, hosts, top or agent. The default is all."`
	Hosts    int           `default:"250" help:"Hosts in the fleet."`
	Day      time.Duration `default:"24h" help:"Longest range and window of the day and agent rows."`
	Phase    time.Duration `default:"10s" help:"How long each load is timed."`
	Rates    []float64     `default:"100,2000" help:"Queries a second in the day row beside 500, each timed once."`
	Streams  time.Duration `default:"1h" help:"Longest range and window at which the day row times stream aggregation too."`
	Rounds   int           `default:"3" help:"How often to repeat the timed loads on the same data, with new queries."`
	Repeats  int           `default:"1" help:"How often to repeat each row, with new processes and new data."`
	Seed     uint64        `help:"Seed of the data and the queries. The default is a new one."`
	NoPeers  bool          `help:"Measure only Terrace."`
	NoFaults bool          `help:"Leave the faults, heavy raw queries and rollout out of the day row."`
	Terrace  string        `type:"existingfile" help:"The terrace binary. The default is to build it."`
	Profiles string        `type:"existingdir" help:"Folder for a CPU profile of the engine, and its latency by panel, in each timed load."`
	Dir      string        `help:"Where to make the temporary folder. It is kept after a failure."`
}

type plotCommand struct {
	Figures []string `arg:"" type:"existingfile" help:"Files with the output of run."`
}

func main() {
	var commands struct {
		Run  options     `cmd:"" default:"withargs" help:"Run the comparison."`
		Plot plotCommand `cmd:"" help:"Print the day row's latency against load as SVG."`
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
	{"day", (*bench).day}, {"raw", (*bench).raw}, {"store", (*bench).store},
	{"hosts", (*bench).hosts}, {"top", (*bench).top}, {"agent", (*bench).agent},
}

func (o options) Run(ctx context.Context) error {
	if o.Hosts < 1 || o.Rounds < 1 || o.Repeats < 1 || o.Phase <= 0 || o.Streams < time.Hour || o.Day < o.Streams {
		return errors.New("--hosts, --rounds, --repeats and --phase must be above 0, and --streams from 1h up to --day")
	}
	if o.Seed == 0 {
		o.Seed = 1 + rand.Uint64N(1e6)
	}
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
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", o.Terrace, "github.com/pellucid-freight/terrace/cmd/terrace").CombinedOutput(); err != nil {
			return fmt.Errorf("building terrace: %w\n%s", err, out)
		}
	}
	// The driver's own collections would be timed as the servers'.
	debug.SetGCPercent(200)
	figures := new(figures)
	defer func() { fmt.Printf("# seed %d\n%s", o.Seed, figures) }()
	for _, row := range rows {
		if len(o.Rows) > 0 && !slices.Contains(o.Rows, row.name) {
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
