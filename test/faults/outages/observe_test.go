//go:build linux

package outages

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

const (
	// balancerSilence is how long an engine may be silent before its requests go to another.
	balancerSilence = 2 * time.Second
	// usageEvery is how often the nodes' use of the cores is printed.
	usageEvery = 15 * time.Second
	// freshWithin is how long after a fault every panel must be fresh. It is far past the target, so only a collapse misses it.
	freshWithin = 5 * time.Minute
)

// observed is what clients saw of a scenario.
type observed struct {
	scenario
	// began and ended are the fault's, and recovered is when the cluster was seen to be fresh again.
	began, ended, recovered time.Time
	answers                 *load.Log
	// paged has when Alertmanager first had each alert, and resolved when it first lacked it again.
	paged, resolved map[string]time.Time
}

// observe sends the dashboards' queries and watches Alertmanager, while some events happen.
func (w *world) observe(s scenario, events func(*observed)) *observed {
	answers, err := load.CreateLog(filepath.Join(w.t.TempDir(), "answers"))
	w.must(err)
	w.t.Cleanup(func() { w.must(answers.Close()) })
	seen := &observed{scenario: s, answers: answers, paged: map[string]time.Time{}, resolved: map[string]time.Time{}}
	urls := w.Nodes.Of("engine").URLs()
	client := load.NewClient().Balanced(urls, balancerSilence)
	defer client.Close()
	mix := load.Mix{Panels: fleet.Dashboard(), Services: w.senders.model.Services, Longest: 24 * time.Hour}

	ctx, stop := context.WithCancel(w.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() {
		config := load.Config{Engines: urls, Client: client, PerSecond: w.rate, Duration: 24 * time.Hour, Seed: *seed, Draw: mix.Draw}
		assert.NoError(w.t, load.Drive(ctx, config, answers))
	})
	clients.Go(func() { assert.NoError(w.t, seen.watchPages(ctx, w.alertmanager)) })
	clients.Go(func() { assert.NoError(w.t, w.printUsage(ctx)) })
	events(seen)
	return seen
}

func (seen *observed) watchPages(ctx context.Context, alertmanager string) error {
	for await.Sleep(ctx, time.Second) {
		firing, err := firingIn(alertmanager)
		if err != nil {
			return err
		}
		for name := range firing {
			if seen.paged[name].IsZero() {
				seen.paged[name] = time.Now()
			}
		}
		for name := range seen.paged {
			if !firing[name] && seen.resolved[name].IsZero() {
				seen.resolved[name] = time.Now()
			}
		}
	}
	return nil
}

// firingIn returns the names of an Alertmanager's alerts.
func firingIn(alertmanager string) (map[string]bool, error) {
	body, err := cluster.Get(alertmanager + "/api/v2/alerts")
	if err != nil {
		return nil, err
	}
	var alerts []struct{ Labels struct{ Alertname string } }
	err = json.Unmarshal(body, &alerts)
	firing := map[string]bool{}
	for _, alert := range alerts {
		firing[alert.Labels.Alertname] = true
	}
	return firing, err
}

// awaitOnlyRealAlerts waits until the pages of an earlier fault have ended.
func (w *world) awaitOnlyRealAlerts() {
	w.must(cluster.AwaitUntil(time.Now().Add(freshWithin), "the last fault's pages have ended", func() error {
		firing, err := firingIn(w.alertmanager)
		delete(firing, alwaysFiring)
		if err == nil && len(firing) > 0 {
			return fmt.Errorf("still firing: %v", firing)
		}
		return err
	}))
}

// printUsage prints the cores that each role uses, and how often aggregators stand in for agents.
func (w *world) printUsage(ctx context.Context) error {
	list := func() ([]rig.Process, error) {
		return append(slices.Clone(*w.running.Load()), rig.Process{Role: "clients", ID: "clients", PID: os.Getpid()}), nil
	}
	counted := map[string]float64{}
	w.newStandIns(counted)
	return rig.Watch(ctx, usageEvery, list, func(r rig.Reading) error {
		line := "cores:"
		for _, role := range []string{"raw", "aggregator", "agent", "engine", "clients"} {
			line += fmt.Sprintf(" %s %.2f,", role, r.Roles[role].Cores)
		}
		w.logf("%s stand-ins %.0f", line, w.newStandIns(counted))
		return nil
	})
}

var standIns = regexp.MustCompile(`(?m)^terrace_aggregator_stand_ins_total (.+)$`)

// newStandIns returns how many stand-ins have run since some counts were taken, and updates those. An aggregator that does not answer is counted later.
func (w *world) newStandIns(counted map[string]float64) (more float64) {
	for _, p := range *w.running.Load() {
		if p.Role != "aggregator" {
			continue
		}
		if metrics, err := w.get(p.URL + "/metrics"); err == nil {
			count, _ := strconv.ParseFloat(string(standIns.FindSubmatch(metrics)[1]), 64)
			more, counted[p.ID] = more+count-counted[p.ID], count
		}
	}
	return more
}

// awaitFresh waits until every panel is served whole from summaries, as of some time after the fault.
func (w *world) awaitFresh(ended time.Time) {
	client := load.NewClient()
	defer client.Close()
	const settled = 10 * time.Second
	err := cluster.AwaitUntil(ended.Add(freshWithin), "every panel is fresh", func() error {
		if time.Since(ended) < 2*settled {
			return fmt.Errorf("the fault ended %v ago", time.Since(ended))
		}
		for _, panel := range fleet.Dashboard() {
			for _, window := range panel.PlannedWindows() {
				request := load.Instant(panel.Query(window, ""), time.Now())
				request.Source, request.MaxLag = "summary", min(time.Minute, time.Since(ended)-settled).Truncate(time.Second).String()
				var body bytes.Buffer
				if answer := client.Ask(w.t.Context(), w.Nodes.Of("engine")[:1].URLs(), request, &body); answer.Status != 200 {
					return fmt.Errorf("%s: %s%.300s", request.Expr, answer.Failure, &body)
				}
			}
		}
		return nil
	})
	assert.NoError(w.t, err)
}
