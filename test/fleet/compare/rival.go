//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
)

// The precomputed rivals are VictoriaMetrics servers that hold only prepared series: those of rules.go, and of streams.go.

var (
	pooled = regexp.MustCompile(`quantile_over_time_by\(([0-9.]+), (\S+), "(\w+)"\)`)
	native = regexp.MustCompile(`sum(?: by \((\w+)\) )?\(rate\(rpc_duration_seconds\b`)
	window = regexp.MustCompile(`\[(\d+s)\]`)
	filter = regexp.MustCompile(`(service|region)=~"[^"]*"`)
)

// metricsQL rewrites what VictoriaMetrics lacks: pooled quantiles, and native histograms, which it stores as buckets.
func metricsQL(expr string) string {
	expr = pooled.ReplaceAllString(expr, `histogram_quantile($1, sum by ($3, vmrange) (histogram_over_time($2)))`)
	return strings.ReplaceAll(native.ReplaceAllString(expr, `sum by (vmrange, $1) (rate(rpc_duration_seconds_bucket`), ", )", ")")
}

// rivals returns both, with a past that is worked out from a third server's raw samples.
func (b *bench) rivals(ctx context.Context, hosts fleet.Model, start time.Time) (rules, streams *system, err error) {
	var source *system
	for i, s := range []**system{&source, &rules, &streams} {
		*s, err = b.victoria(ctx, [...]string{"victoria", "rules", "streams"}[i])
		if err != nil {
			return nil, nil, err
		}
	}
	live, err := b.aggregate(ctx, hosts, streams)
	if err != nil {
		return nil, nil, err
	}
	if err := b.feedSource(ctx, source, hosts, start); err != nil {
		return nil, nil, err
	}
	return rules, streams, together(
		func() error { return b.record(ctx, source, rules) },
		func() error { return b.fillStreams(ctx, source, streams, live) },
	)
}

// feedSource loads the raw samples that a rival's series are prepared from.
func (b *bench) feedSource(ctx context.Context, source *system, hosts fleet.Model, start time.Time) error {
	if err := b.feed(ctx, source, hosts, b.Hosts, start); err != nil {
		return err
	}
	_, err := get(ctx, source.query+"/internal/force_flush")
	return err
}

func ruleGroup(interval time.Duration) []byte {
	return fmt.Appendf(nil, "groups:\n- name: panels\n  interval: %v\n  eval_offset: 0s\n  concurrency: 8\n  rules:\n", interval)
}

func appendRule(group []byte, name, expr string) []byte {
	return fmt.Appendf(group, "  - {record: %q, expr: %q}\n", name, expr)
}

func vmalertFlags(source, target *system) []string {
	return []string{"-datasource.url=" + source.query, "-remoteWrite.url=" + target.query, "-remoteWrite.flushInterval=500ms"}
}

// replay evaluates a group of rules over some past time.
func (b *bench) replay(ctx context.Context, source, target *system, group []byte, from, to time.Time, flags ...string) error {
	file, err := os.CreateTemp(b.dir, "past-*.yaml")
	if err != nil {
		return err
	}
	_, err = file.Write(group)
	binary, unbuilt := peers.Binary(peers.VMAlert)
	err = errors.Join(err, file.Close(), unbuilt)
	if err != nil {
		return err
	}
	_, err = rig.Command(ctx, binary, slices.Concat(vmalertFlags(source, target), flags, []string{
		"-rule=" + file.Name(), "-replay.timeFrom=" + from.Format(time.RFC3339), "-replay.timeTo=" + to.Format(time.RFC3339),
		"-replay.rulesDelay=0s", "-replay.disableProgressBar", "-remoteWrite.maxBatchSize=200",
	})...)
	return err
}

// settle leaves a server as if its past had arrived in its own time.
func settle(ctx context.Context, s *system) error {
	for _, path := range []string{"force_flush", "force_merge", "resetRollupResultCache"} {
		if _, err := get(ctx, s.query+"/internal/"+path); err != nil {
			return err
		}
	}
	log.Printf("the %s are ready", s.name)
	return nil
}

func askOnce(ctx context.Context, c *load.Client, s *system, r load.Request) (*check.Response, error) {
	var body bytes.Buffer
	if a := c.Ask(ctx, []string{s.query}, r, &body); a.Status != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s with %d %s %.300s", s.name, r.Expr, a.Status, a.Failure, &body)
	}
	response := new(check.Response)
	return response, json.Unmarshal(body.Bytes(), response)
}

// watchFreshness samples how old the newest value of one of a rival's series is, until ctx ends.
func (b *bench) watchFreshness(ctx context.Context, s *system, series string) {
	var ages []float64
	c := load.NewClient()
	defer c.Close()
	for await.Sleep(ctx, time.Second) {
		now := time.Now()
		r, err := askOnce(ctx, c, s, load.Instant("tlast_over_time("+series+"[5m])", now))
		if err == nil && len(r.Data.Result) == 1 {
			ages = append(ages, float64(now.UnixMilli())/1000-r.Data.Result[0].Value.V)
		}
	}
	b.print(s.name+"/lag", "p50=%.0f p99=%.0f", percentile(ages, 50), percentile(ages, 99))
}

// rivalError compares some requests of each panel with Terrace's answers, which the checker vouches for.
func (b *bench) rivalError(ctx context.Context, rival, terrace *system, mix load.Mix) error {
	c, random := load.NewClient(), rand.New(rand.NewPCG(b.Seed, 1))
	defer c.Close()
	type point struct {
		series string
		t      int64
	}
	var errs []float64
	missing, panelsOff := 0, 0
	for _, panel := range fleet.Dashboard() {
		mix.Panels = []fleet.Panel{panel}
		r := mix.Draw(random, time.Now().Add(-25*time.Second).Truncate(ruleInterval))
		var answers [2]map[point]float64
		for i, s := range []*system{terrace, rival} {
			response, err := askOnce(ctx, c, s, s.rewrite(r))
			if err != nil {
				return err
			}
			answers[i] = map[point]float64{}
			for _, series := range response.Data.Result {
				delete(series.Metric, model.MetricNameLabel)
				delete(series.Metric, panel.Filter)
				if series.Value != nil {
					series.Values = append(series.Values, *series.Value)
				}
				name := labels.FromMap(series.Metric).String()
				// Each panel has a like weight.
				for _, p := range series.Values[max(0, len(series.Values)-240):] {
					answers[i][point{name, p.T}] = p.V
				}
			}
		}
		var mine []float64
		for p, want := range answers[0] {
			if got, ok := answers[1][p]; !ok && !math.IsNaN(want) {
				missing++
			} else if want != 0 && !math.IsNaN(want) {
				mine = append(mine, math.Abs(got/want-1))
			}
		}
		if len(mine) == 0 && len(answers[0]) > 0 && len(answers[1]) == 0 {
			return fmt.Errorf("the %s have nothing for %s, so their timings would flatter them", rival.name, panel.Name)
		}
		errs = append(errs, mine...)
		if percentile(mine, 100) > 0.01 {
			panelsOff++
			log.Printf("the %s are off on %s by %.2g at the median, and %.2g at most", rival.name, panel.Name, percentile(mine, 50), percentile(mine, 100))
		}
	}
	b.print(rival.name+"/error", "p50=%.2g p99=%.2g points=%d missing=%d panels_over_1%%=%d",
		percentile(errs, 50), percentile(errs, 99), len(errs), missing, panelsOff)
	return nil
}
