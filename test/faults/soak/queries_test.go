//go:build linux

package soak

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	queriesPerSecond = 10
	// unplannedPerSecond are sent besides those.
	unplannedPerSecond = 0.5
	// period is how long the answers of one log span. Each log is judged while the next fills.
	period = 3 * time.Minute
)

// leaders is declared with more groups than an engine has room for, so engines keep only its leaders.
var leaders = fleet.Panel{
	Name: "leading_routes", Expr: "topk(5, sum by (pod, route) (rate(http_request_duration_seconds_count[$window])))", Windows: []time.Duration{5 * time.Minute},
}

// rollOut installs a new generation, and waits until every engine serves it.
func (s *soak) rollOut(random *rand.Rand) error {
	text := trial.Plan(random) + fmt.Sprintf("  - name: %s\n    expr: %q\n    groups: 20000\n    groups_per_agent: 500\n", leaders.Name, leaders.Query(leaders.Windows[0], ""))
	for _, q := range pairQueries {
		text += fmt.Sprintf("  - name: %s\n    expr: %q\n", q.name, q.expr)
	}
	file, err := importer.Parse("queries.yaml", []byte(text))
	if err != nil {
		return err
	}
	began, turn := time.Now(), 0
	var planned admin.Planned
	if err := cluster.Await("a plan is admitted", func() (err error) {
		ctx, cancel := context.WithTimeout(s.T.Context(), time.Minute)
		defer cancel()
		turn++
		planned, err = admin.Client{URL: s.Query[turn%engines]}.Install(ctx, admin.PlanRequest{Queries: file.Queries})
		return err
	}); err != nil {
		return err
	}
	var report planner.Report
	if err := json.Unmarshal(planned.Report, &report); err != nil || !planned.Fits {
		return errors.Join(err, fmt.Errorf("the plan was refused: %s", planned.Reason))
	}
	ranked := 0
	for _, summary := range report.Summaries {
		if summary.Leaders.Only() {
			ranked++
		}
	}
	if ranked == 0 {
		return fmt.Errorf("no summary keeps only leaders:\n%s", planned.Text)
	}
	if err := s.AwaitSummaries(s.nodes.Of("engine"), began, planned.Generation); err != nil {
		return err
	}
	s.mu.Lock()
	s.previousSince, s.activeSince = s.activeSince, began
	s.mu.Unlock()
	s.note("rollout", "generation %d took %v", planned.Generation, time.Since(began).Round(time.Second))
	return nil
}

// query sends the dashboard's queries until ctx ends, and returns once all are judged.
func (s *soak) query(ctx context.Context) {
	mix := load.Mix{Panels: slices.Insert(fleet.Dashboard(), 3, leaders), Services: s.Model.Services, Longest: 24 * time.Hour}
	var periods sync.WaitGroup
	defer periods.Wait()
	for n, random, tick := 0, s.random("queries"), time.Tick(period); ; n++ {
		config := load.Config{Engines: s.Query, PerSecond: queriesPerSecond, Duration: period, Seed: random.Uint64(), Draw: trial.Draw(mix)}
		periods.Go(func() {
			if err := s.ask(ctx, config, filepath.Join(s.Dir, fmt.Sprint("answers-", n))); err != nil {
				s.T.Error(err)
			}
		})
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// drawUnplanned draws a query of an incident. It is not for drawing, or engines would plan it, and the plan would grow all hour.
func drawUnplanned(random *rand.Rand, now time.Time) load.Request {
	r := trial.DrawIncident(random, now)
	r.Draw = false
	return r
}

// ask sends the queries of one period and judges them. It keeps the answers, with the record, only if some broke a promise.
func (s *soak) ask(ctx context.Context, config load.Config, dir string) error {
	answers, err := load.CreateLog(dir)
	if err != nil {
		return err
	}
	defer answers.Close()
	unplanned := config
	unplanned.PerSecond, unplanned.Seed, unplanned.Draw = unplannedPerSecond, ^config.Seed, drawUnplanned
	var drivers errgroup.Group
	drivers.Go(func() error { return load.Drive(ctx, config, answers) })
	drivers.Go(func() error { return load.Drive(ctx, unplanned, answers) })
	err = drivers.Wait()
	if err != nil {
		return err
	}
	record := s.Record()
	report, err := check.Check(s.T.Context(), record, []*load.Log{answers}, check.DefaultOptions())
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.results = append(s.results, report.Results...)
	s.mu.Unlock()
	s.T.Logf("%s answers: %v, %d from summaries; checked in %.0fs", time.Now().Format(time.TimeOnly), report.Verdicts, report.FromSummaries, report.Seconds)
	if broken := s.Judge(s.T, report, record, answers); len(broken) > 0 {
		return errors.Join(fmt.Errorf("%s: %v", dir, broken), answers.Save(), record.Save(filepath.Join(dir, "record")))
	}
	return os.RemoveAll(dir)
}
