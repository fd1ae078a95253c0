package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/prometheus/tsdb/fileutil"

	"github.com/pellucid-freight/terrace/internal/admin"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/importer"
	"github.com/pellucid-freight/terrace/internal/launch"
	"github.com/pellucid-freight/terrace/internal/plan"
	"github.com/pellucid-freight/terrace/internal/rawstore"
)

const (
	startTimeout = 5 * time.Minute
	demoSeed     = 1
)

type upCommand struct {
	Data          string   `required:"" type:"path" placeholder:"DIR" help:"Directory for all the nodes' data and logs. An existing one is resumed."`
	Queries       []string `sep:"none" placeholder:"PATH" help:"Query file, Grafana dashboard, rule file or folder of them. May be repeated."`
	Agents        int      `placeholder:"N" help:"Number of agents (default: as last time, or 3)."`
	Aggregators   int      `placeholder:"N" help:"Number of aggregators (default: as last time, or 2)."`
	Engines       int      `placeholder:"N" help:"Number of engines (default: as last time, or 2)."`
	EndpointsFile string   `type:"path" placeholder:"FILE" help:"Where to write the addresses and process ids (default: DIR/endpoints.json)."`
	Demo          bool     `help:"Feed the cluster a simulated fleet, with an hour of history."`

	QueryPort        int             `placeholder:"PORT" help:"Port of the first engine; the others follow on (default: any free one)."`
	WritePort        int             `placeholder:"PORT" help:"Port of the first agent; the others follow on (default: any free one)."`
	AgentMemory      string          `placeholder:"48MiB" help:"Summary memory of each agent."`
	AggregatorMemory string          `placeholder:"2GiB" help:"Summary memory of each aggregator."`
	EngineMemory     string          `placeholder:"12GiB" help:"Summary memory of each engine."`
	Raw              rawstore.Config `embed:""`
}

func (c upCommand) Validate() error {
	if min(c.Agents, c.Aggregators, c.Engines) < 0 {
		return errors.New("the numbers of agents, aggregators and engines cannot be negative")
	}
	for _, size := range []string{c.AgentMemory, c.AggregatorMemory, c.EngineMemory} {
		if _, err := units.ParseBase2Bytes(size); size != "" && err != nil {
			return fmt.Errorf("%w; give a size such as 48MiB", err)
		}
	}
	return nil
}

func (c upCommand) Run(ctx context.Context) error {
	queries, err := c.queries()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Data, 0o750); err != nil {
		return err
	}
	lock, _, err := fileutil.Flock(filepath.Join(c.Data, "cluster.lock"))
	if err != nil {
		return fmt.Errorf("cannot lock %s; is another terrace up using it? %w", c.Data, err)
	}
	defer func() { _ = lock.Release() }() // the lock also ends with the process
	endpointsFile := cmp.Or(c.EndpointsFile, filepath.Join(c.Data, "endpoints.json"))
	// The file's presence says that the cluster is up, so one from an earlier run must not linger.
	if err := os.Remove(endpointsFile); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}

	processes, rawURL, err := c.local().Processes()
	if err != nil {
		return err
	}
	progress("Starting %d nodes. Their logs are in %s.", len(processes), filepath.Join(c.Data, "logs"))
	cluster, err := launch.Start(processes, os.Stderr)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err = c.open(ctx, cluster, queries); err == nil {
		err = cluster.Announce(endpointsFile, rawURL)
	}
	if err == nil {
		err = c.serve(ctx, cluster.Endpoints(), endpointsFile)
	}
	if ctx.Err() != nil {
		progress("Stopping.")
		return nil
	}
	return err
}

func (c upCommand) queries() (queries []plan.Query, err error) {
	if len(c.Queries) > 0 {
		if queries, err = readQueries(c.Queries); err != nil {
			return nil, err
		}
	}
	if c.Demo {
		demo, err := importer.Parse("demo", fleet.Queries())
		return append(queries, demo.Queries...), err
	}
	return queries, nil
}

func (c upCommand) local() launch.Local {
	given := func(pairs ...string) (flags []string) {
		for pair := range slices.Chunk(pairs, 2) {
			if pair[1] != "" {
				flags = append(flags, pair...)
			}
		}
		return flags
	}
	raw := given("--raw-write-url", c.Raw.WriteURL, "--raw-tenant", c.Raw.Tenant, "--raw-http-config", c.Raw.HTTPConfig)
	return launch.Local{
		Dir: c.Data, Agents: c.Agents, Aggregators: c.Aggregators, Engines: c.Engines,
		QueryPort: c.QueryPort, WritePort: c.WritePort, RawURL: c.Raw.URL,
		Flags: map[string][]string{
			"controller": raw,
			"agent":      append(given("--memory", c.AgentMemory), raw...),
			"aggregator": append(given("--memory", c.AggregatorMemory), raw...),
			"engine":     append(given("--memory", c.EngineMemory), raw...),
		},
	}
}

// open waits for the nodes, and installs the queries.
func (c upCommand) open(ctx context.Context, cluster *launch.Cluster, queries []plan.Query) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := cluster.AwaitReady(ctx, http.DefaultClient); err != nil || len(queries) == 0 {
		return err
	}
	planned, err := admin.Client{URL: cluster.Endpoints().Query[0]}.Install(ctx, admin.PlanRequest{Queries: queries, IfChanged: true})
	if err != nil {
		return err
	}
	if !planned.Fits {
		return fmt.Errorf("the queries were rejected: %s", planned.Reason)
	}
	progress("Generation %d has the %d queries.", planned.Generation, len(queries))
	return nil
}

// serve says where the cluster is, and runs until ctx ends.
func (c upCommand) serve(ctx context.Context, endpoints launch.Endpoints, endpointsFile string) error {
	engine := endpoints.Query[0]
	announce := func() {
		fmt.Printf("Terrace is up. Ctrl-C stops it.\n  Prometheus API and console  %s\n  Remote Write                %s\n  All addresses               %s\n",
			engine, endpoints.Agents[0].Write, endpointsFile)
	}
	if !c.Demo {
		announce()
		<-ctx.Done()
		return nil
	}
	progress("Writing an hour of history for a simulated fleet.")
	var urls []string
	for _, agent := range endpoints.Agents {
		urls = append(urls, agent.Write)
	}
	return fleet.Demo(ctx, urls, demoSeed, time.Hour, func() {
		go func() {
			progress("Building summaries.")
			if _, err := (admin.Client{URL: engine}).Wait(ctx, startTimeout); err != nil {
				progress("Summaries are not ready: %v", err)
				return
			}
			announce()
			fmt.Printf("Try:\n  curl %s/api/v1/query --data-urlencode 'query=%s'\n", engine, fleet.ExampleQuery)
		}()
	})
}

// progress tells the user what is going on, apart from a command's output.
func progress(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
