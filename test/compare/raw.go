//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
)

// gentleRate is the queries a second at which the raw peers are timed. It leaves most of their cores idle.
const gentleRate = 2

// raw times the dashboard on full hosts against servers that have only raw samples.
func (b *bench) raw(ctx context.Context) error {
	model, start := fleet.DefaultModel(), time.Now().Add(-65*time.Minute)
	mix := dashboard(model, time.Hour)
	// Prometheus cannot pool samples.
	mix.Panels = slices.DeleteFunc(mix.Panels, func(p fleet.Panel) bool { return pooled.MatchString(p.Expr) })
	terrace, err := b.terrace(ctx, "terrace", b.Hosts, 1, fleet.Queries())
	if err != nil {
		return err
	}
	systems := []*system{terrace}
	if !b.NoPeers {
		prometheus, err := b.prometheus(ctx)
		if err != nil {
			return err
		}
		victoria, err := b.victoria(ctx, "victoria")
		if err != nil {
			return err
		}
		systems = append(systems, victoria, prometheus)
	}
	var loads []func() error
	for _, s := range systems {
		loads = append(loads, func() error {
			if err := b.feed(ctx, s, model, b.Hosts, start); err != nil || s != terrace {
				return err
			}
			return s.wait(ctx)
		})
	}
	if err := together(loads...); err != nil {
		return err
	}

	b.background.Go(func() error {
		roles, err := rig.Measure(ctx, terrace.cluster.Config.EndpointsFile())
		for _, role := range []string{"agent", "aggregator"} {
			u := roles[role]
			b.print(role, "mean_cores=%.4f most_cores=%.4f mean_MiB=%d most_MiB=%d", u.Cores/float64(u.Nodes), u.MostCores, u.MeanPrivate>>20, u.MostPrivate>>20)
		}
		return err
	})
	for round := range b.Rounds {
		for _, s := range systems {
			if err := b.warmAndTime(ctx, s, round, phase{name: fmt.Sprint(gentleRate), rate: gentleRate, duration: b.Phase * 3 / 2, draw: mix.Draw}); err != nil {
				return err
			}
		}
		if err := b.warmAndTime(ctx, terrace, round, phase{name: "500", rate: busyRate, duration: b.Phase, draw: mix.Draw}); err != nil {
			return err
		}
	}
	return nil
}

// store compares the embedded raw store with Prometheus. The store and the engine share the serving cores.
func (b *bench) store(ctx context.Context) error {
	model, start := fleet.DefaultModel(), time.Now().Add(-30*time.Minute)
	terrace, err := b.terrace(ctx, "terrace", 1, 1, nil)
	if err != nil {
		return err
	}
	terrace.writes, terrace.serving = []string{terrace.cluster.RawQuery + "/api/v1/write?direct=true"}, append(terrace.serving, terrace.role("raw")...)
	prometheus, err := b.prometheus(ctx)
	if err != nil {
		return err
	}
	systems := []*system{terrace, prometheus}
	for _, s := range systems {
		if err := b.focus(s); err != nil {
			return err
		}
		before, _ := usage(s.serving...)
		began := time.Now()
		if err := b.feed(ctx, s, model, b.Hosts, start); err != nil {
			return err
		}
		after, _ := usage(s.serving...)
		b.print(s.name+"/ingest", "seconds=%.1f cpu=%.1f samples=%d", time.Since(began).Seconds(), after-before, s.writer.Stats().Samples)
	}

	// Each is asked alone, a few times, so a figure is that query's own time.
	instant := func(expr string) draw {
		return func(_ *rand.Rand, now time.Time) load.Request { return load.Instant(expr, now) }
	}
	graph := func(expr string) draw {
		return func(_ *rand.Rand, now time.Time) load.Request {
			return load.Range(expr, now, 20*time.Minute, 15*time.Second)
		}
	}
	for _, q := range []struct {
		name string
		draw draw
	}{
		{"host", graph(`sum by (mode) (rate(node_cpu_seconds_total{host="host-00000"}[5m]))`)},
		{"service", graph(`histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{service="billing"}[5m])))`)},
		{"rates", graph(`sum by (service) (rate(http_requests_total[5m]))`)},
		{"p99", instant(fleet.ExampleQuery)},
	} {
		for _, s := range systems {
			if err := b.time(ctx, s, 0, phase{name: q.name, duration: b.Phase / 5, draw: q.draw}); err != nil {
				return err
			}
		}
	}
	// Pods come and go, so the look-ups end at a time that both have all samples for.
	between := fmt.Sprintf("start=%d&end=%d", start.Unix(), time.Now().Add(-3*time.Minute).Unix())
	for _, path := range []string{
		"labels?", "label/service/values?", "label/route/values?match[]=" + url.QueryEscape(`http_requests_total{region="us-east"}`) + "&", "series?match[]=up&",
	} {
		if err := b.lookUp(ctx, systems, path+between); err != nil {
			return err
		}
	}
	return nil
}

// lookUp times a look-up on Terrace and Prometheus, whose answers must be the same.
func (b *bench) lookUp(ctx context.Context, systems []*system, path string) error {
	var (
		medians [2]float64
		answers [2]struct{ Data []json.RawMessage }
	)
	for i, s := range systems {
		if err := b.focus(s); err != nil {
			return err
		}
		var times []float64
		for range 41 {
			began := time.Now()
			body, err := get(ctx, s.query+"/api/v1/"+path)
			times = append(times, time.Since(began).Seconds()*1000)
			if err == nil {
				err = json.Unmarshal(body, &answers[i])
			}
			if err != nil {
				return err
			}
		}
		medians[i] = percentile(times, 50)
		slices.SortFunc(answers[i].Data, func(a, b json.RawMessage) int { return slices.Compare(a, b) })
	}
	name, _, _ := strings.Cut(path, "?")
	if !reflect.DeepEqual(answers[0], answers[1]) {
		return fmt.Errorf("the answers to %s differ", path)
	}
	b.print(name, "terrace=%.2f prometheus=%.2f", medians[0], medians[1])
	return nil
}
