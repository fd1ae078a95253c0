//go:build linux

// Command compare measures Terrace beside Prometheus and VictoriaMetrics, on the same data, queries and cores.
// It prints one line for each figure. docs/performance.md describes the rows.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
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
	Phase    time.Duration `default:"20s" help:"How long each load is timed."`
	Rates    []float64     `default:"100,500,2000" help:"Queries a second in the day row."`
	Rounds   int           `default:"1" help:"How often to repeat the timed loads on the same data."`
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
	if o.Hosts < 1 || o.Rounds < 1 || o.Phase <= 0 || o.Day < time.Hour {
		return errors.New("--hosts, --rounds and --phase must be above 0, and --day at least 1h")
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
	for _, row := range rows {
		if len(o.Rows) > 0 && !slices.Contains(o.Rows, row.name) {
			continue
		}
		b := &bench{options: o, row: row.name, dir: filepath.Join(dir, row.name), cores: cores}
		if err := b.do(ctx, row.run); err != nil {
			return fmt.Errorf("%s: %w; the logs are in %s", row.name, err, b.dir)
		}
	}
	return os.RemoveAll(dir)
}
