//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/await"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/check"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
	"github.com/pellucid-freight/terrace/internal/fleet/rig"
	"github.com/pellucid-freight/terrace/test/peers"
)

// The rival is as fast as recording rules can make it. Each panel's final value is recorded for each window
// and each value of its filter, so every query is a bare selector. The recorded series have a server to
// themselves, and the raw samples and the rules' work are on other cores.

const (
	ruleInterval = 15 * time.Second
	orZero       = " or vector(0)"
)

var (
	pooled = regexp.MustCompile(`quantile_over_time_by\(([0-9.]+), (\S+), "(\w+)"\)`)
	native = regexp.MustCompile(`sum(?: by \((\w+)\) )?\(rate\(rpc_duration_seconds\b`)
	window = regexp.MustCompile(`\[(\d+s)\]`)
	filter = regexp.MustCompile(`(service|region)=~"[^"]*"`)
	total  = regexp.MustCompile(`\b(sum|max|avg) ?\(`)
)

// metricsQL rewrites what VictoriaMetrics lacks: pooled quantiles, and native histograms, which it stores as buckets.
func metricsQL(expr string) string {
	expr = pooled.ReplaceAllString(expr, `histogram_quantile($1, sum by ($3, vmrange) (histogram_over_time($2)))`)
	return strings.ReplaceAll(native.ReplaceAllString(expr, `sum by (vmrange, $1) (rate(rpc_duration_seconds_bucket`), ", )", ")")
}

func ruleName(panel, expr string) string {
	if m := window.FindStringSubmatch(expr); m != nil {
		return "panel:" + panel + ":" + m[1]
	}
	return "panel:" + panel
}

// rules returns the rule file for the dashboard's graphs, and if wanted its tables.
func rules(tables bool) []byte {
	file := fmt.Appendf(nil, "groups:\n- name: panels\n  interval: %v\n  eval_offset: 0s\n  concurrency: 8\n  rules:\n", ruleInterval)
	for _, p := range fleet.Dashboard() {
		windows := p.Windows
		if windows == nil {
			windows = []time.Duration{fleet.RateInterval(15 * time.Second)}
			if strings.Contains(p.Expr, "$window") {
				windows = append(windows, fleet.RateInterval(time.Minute))
			}
		}
		for _, w := range windows {
			expr := p.Query(w, "")
			name := ruleName(p.Name, expr)
			if expr = metricsQL(expr); p.Filter != "" {
				expr = strings.ReplaceAll(strings.TrimSuffix(expr, orZero), " by (", " by ("+p.Filter+", ")
				expr = total.ReplaceAllString(expr, "$1 by ("+p.Filter+") (")
			}
			if tables || !p.Instant {
				file = fmt.Appendf(file, "  - {record: %q, expr: %q}\n", name, expr)
			}
		}
	}
	return file
}

// recorded rewrites a request to read its panel's rule.
func recorded(r load.Request) load.Request {
	expr := ruleName(r.Panel, r.Expr)
	if matcher := filter.FindString(r.Expr); matcher != "" {
		if expr += "{" + strings.Replace(matcher, "=~", "=", 1) + "}"; strings.HasSuffix(r.Expr, orZero) {
			expr = "sum(" + expr + ")" + orZero
		}
	}
	r.Expr = expr
	return r
}

// rival loads a fleet into one VictoriaMetrics, and returns another that has the rules' results since from.
func (b *bench) rival(ctx context.Context, hosts fleet.Model, start, from time.Time) (*system, error) {
	source, err := b.victoria(ctx, "victoria")
	if err != nil {
		return nil, err
	}
	s, err := b.victoria(ctx, "rules")
	if err != nil {
		return nil, err
	}
	s.rewrite = recorded
	live, past := filepath.Join(b.dir, "live.yaml"), filepath.Join(b.dir, "past.yaml")
	urls := []string{"-datasource.url=" + source.query, "-remoteWrite.url=" + s.query, "-remoteWrite.flushInterval=500ms"}
	now := func() time.Time { return time.Now().Truncate(ruleInterval) }
	visit := func(url string) func() error { return func() error { _, err := get(ctx, url); return err } }
	for _, step := range []func() error{
		func() error { return os.WriteFile(live, rules(true), 0o644) },
		func() error { return os.WriteFile(past, rules(false), 0o644) },
		func() error { return b.feed(ctx, source, hosts, b.Hosts, start) },
		visit(source.query + "/internal/force_flush"),
		func() error {
			_, err := b.peer(ctx, "vmalert", peers.VMAlert, "-httpListenAddr", append([]string{"-rule=" + live}, urls...)...)
			return err
		},
		func() error {
			binary, err := peers.Binary(peers.VMAlert)
			if err == nil {
				_, err = rig.Command(ctx, binary, append([]string{
					"-rule=" + past, "-replay.timeFrom=" + from.Truncate(ruleInterval).Format(time.RFC3339), "-replay.timeTo=" + now().Format(time.RFC3339),
					"-replay.rulesDelay=0s", "-replay.disableProgressBar", "-remoteWrite.maxBatchSize=200",
				}, urls...)...)
			}
			return err
		},
		visit(s.query + "/internal/force_flush"),
		visit(s.query + "/internal/force_merge"),
		visit(s.query + "/internal/resetRollupResultCache"),
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	log.Print("the rules are replayed")
	// The tables' rules have no past, and need a few live evaluations.
	await.Sleep(ctx, 2*ruleInterval)
	return s, ctx.Err()
}

func askOnce(ctx context.Context, c *load.Client, s *system, r load.Request) (*check.Response, error) {
	var body bytes.Buffer
	if a := c.Ask(ctx, []string{s.query}, r, &body); a.Status != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s with %d %s %.300s", s.name, r.Expr, a.Status, a.Failure, &body)
	}
	response := new(check.Response)
	return response, json.Unmarshal(body.Bytes(), response)
}

// watchFreshness samples how old the rival's newest recorded value is, until ctx ends.
func watchFreshness(ctx context.Context, s *system) (ages []float64) {
	c := load.NewClient()
	defer c.Close()
	for await.Sleep(ctx, time.Second) {
		now := time.Now()
		r, err := askOnce(ctx, c, s, load.Instant("tlast_over_time(panel:fleet_rate:300s[5m])", now))
		if err == nil && len(r.Data.Result) == 1 {
			ages = append(ages, float64(now.UnixMilli())/1000-r.Data.Result[0].Value.V)
		}
	}
	return ages
}

// rivalError compares some requests of each panel with Terrace's answers, which the checker vouches for.
func (b *bench) rivalError(ctx context.Context, rival, terrace *system, mix load.Mix) error {
	c, random := load.NewClient(), rand.New(rand.NewPCG(1, 1))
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
				if delete(series.Metric, panel.Filter); series.Value != nil {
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
			return fmt.Errorf("the rival has nothing for %s, so its timings would flatter it", panel.Name)
		}
		if errs = append(errs, mine...); percentile(mine, 100) > 0.01 {
			panelsOff++
			log.Printf("the rules are off on %s by %.2g at the median, and %.2g at most", panel.Name, percentile(mine, 50), percentile(mine, 100))
		}
	}
	b.print("rules/error", "p50=%.2g p99=%.2g max=%.2g points=%d missing=%d panels_over_1%%=%d",
		percentile(errs, 50), percentile(errs, 99), percentile(errs, 100), len(errs), missing, panelsOff)
	return nil
}
