// Package teams makes up the dashboards of a company with many teams, for tests, benchmarks and load generators.
// Each team watches its service through metrics that all teams share, and through metrics of its own.
package teams

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// Config describes a company. The same Config gives the same teams, and more teams leave the earlier ones as they are.
type Config struct {
	Seed uint64
	// Teams is how many there are, and Queries how many each has.
	Teams, Queries int
	// OwnShare is the part of a team's queries that read its own metrics.
	OwnShare float64
}

// Company is the size that Terrace is designed for: 500 teams with 20,000 queries, half of them on their own metrics.
func Company(seed uint64) Config { return Config{Seed: seed, Teams: 500, Queries: 40, OwnShare: 0.5} }

// Kind is the type of a metric.
type Kind int

// A Histogram is a classic one, whose name ends in _bucket.
const (
	Counter Kind = iota
	Gauge
	Histogram
)

// Buckets is how many values of le a Histogram has.
const Buckets = 12

// Label is a label of a metric, and how many values it has on one host.
type Label struct {
	Name   string
	Values int
}

// Metric is one that queries read. Its series also have the labels host, service and region.
type Metric struct {
	Name   string
	Kind   Kind
	Labels []Label
}

// Team is one service and its dashboard.
type Team struct {
	// Name is also the value of its hosts' service label.
	Name string
	// Hosts is how many run the service. The mean is 80, and a few teams have many more.
	Hosts int
	// Own are the metrics that only its hosts have.
	Own []Metric
	// Range is the one that its dashboard is saved with, such as "6h".
	Range string
	// Exprs are its panels' queries, with Grafana's macros and the variable $region.
	Exprs []string
	// Regions are the choices of $region.
	Regions []string
}

// Shared returns the metrics that every host has.
func Shared() []Metric {
	return []Metric{
		{"http_requests_total", Counter, []Label{{"route", 8}, {"code", 4}}},
		{"http_request_duration_seconds_bucket", Histogram, []Label{{"route", 8}}},
		{"rpc_calls_total", Counter, []Label{{"method", 6}, {"code", 4}}},
		{"rpc_duration_seconds_bucket", Histogram, []Label{{"method", 6}}},
		{"db_calls_total", Counter, []Label{{"op", 4}, {"code", 2}}},
		{"process_cpu_seconds_total", Counter, []Label{{"mode", 2}}},
		{"memory_bytes", Gauge, []Label{{"area", 3}}},
		{"queue_depth", Gauge, []Label{{"queue", 4}}},
	}
}

// Generate returns the teams.
func (c Config) Generate() []Team {
	all := make([]Team, c.Teams)
	for i := range all {
		all[i] = c.Team(i)
	}
	return all
}

// Metrics returns a team's own metrics, without the cost of its queries.
func (c Config) Metrics(number int) []Metric {
	c.Queries = 0
	return c.Team(number).Own
}

// Team returns one team.
func (c Config) Team(number int) Team {
	g, name := generator{rand.New(rand.NewPCG(c.Seed, uint64(number)))}, fmt.Sprint("team", number)
	t := Team{Name: name, Hosts: 2 + int(78*g.ExpFloat64()), Range: g.pick("1h", "1h", "1h", "3h", "6h", "6h", "6h", "12h", "24h", "7d")}
	for _, noun := range []string{"jobs", "orders", "messages", "batches", "lookups", "retries", "uploads", "quotes"}[:4+g.IntN(5)] {
		t.Own = append(t.Own, g.metric(name+"_"+noun))
	}
	t.Regions = []string{"eu", "us", "ap", "sa"}
	shared := Shared()
	for range c.Queries {
		if g.Float64() < c.OwnShare {
			t.Exprs = append(t.Exprs, g.expr(t.Own[g.IntN(len(t.Own))], nil))
		} else {
			t.Exprs = append(t.Exprs, g.expr(shared[g.IntN(len(shared))], []string{fmt.Sprintf("service=%q", name)}))
		}
	}
	return t
}

type generator struct{ *rand.Rand }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g generator) metric(stem string) Metric {
	first := Label{g.pick("kind", "stage", "partner", "tier"), 2 + g.IntN(7)}
	switch g.IntN(4) {
	case 0:
		return Metric{stem + "_pending", Gauge, []Label{first}}
	case 1:
		return Metric{stem + "_seconds_bucket", Histogram, []Label{first}}
	}
	return Metric{stem + "_total", Counter, []Label{first, {"code", 3}}}
}

// expr returns a panel's query of a metric.
func (g generator) expr(m Metric, matchers []string) string {
	if g.IntN(2) == 0 {
		matchers = append(matchers, `region=~"$region"`)
	}
	selector := func(more ...string) string {
		return m.Name + "{" + strings.Join(append(more, matchers...), ",") + "}"
	}
	label := m.Labels[g.IntN(len(m.Labels))].Name
	window := g.pick("$__rate_interval", "$__rate_interval", "$__rate_interval", "5m", "5m", "1m")
	var text string
	switch m.Kind {
	case Gauge:
		text = g.pick("sum(SERIES)", "sum by (LABEL) (SERIES)", "max by (LABEL) (SERIES)", "avg(SERIES)",
			"topk(5, sum by (LABEL) (SERIES))", "max(max_over_time(SERIES[WINDOW]))")
	case Histogram:
		rank := g.pick("0.5", "0.9", "0.99")
		text = "histogram_quantile(" + rank + ", sum by (" + g.pick("le", "le", "le, LABEL") + ") (rate(SERIES[WINDOW])))"
	case Counter:
		text = g.pick("sum(rate(SERIES[WINDOW]))", "sum by (LABEL) (rate(SERIES[WINDOW]))", "sum by (LABEL) (rate(SERIES[WINDOW]))",
			"topk(5, sum by (LABEL) (rate(SERIES[WINDOW])))", "sum(rate(FAILED[WINDOW])) / sum(rate(SERIES[WINDOW]))", "sum(increase(SERIES[1h]))")
	}
	return strings.NewReplacer("SERIES", selector(), "FAILED", selector(`code=~"5.."`), "LABEL", label, "WINDOW", window).Replace(text)
}

// Dashboard returns the team's dashboard as Grafana saves it.
func (t Team) Dashboard() []byte {
	type object = map[string]any
	panels := make([]object, len(t.Exprs))
	for i, expr := range t.Exprs {
		panels[i] = object{"type": "timeseries", "title": fmt.Sprint("Panel ", i+1), "targets": []object{{"refId": "A", "expr": expr}}}
	}
	region := object{"name": "region", "type": "custom", "query": strings.Join(t.Regions, ","), "multi": true, "includeAll": true}
	text, _ := json.Marshal(object{ // Strings and maps always encode.
		"title": t.Name, "time": object{"from": "now-" + t.Range, "to": "now"}, "panels": panels, "templating": object{"list": []object{region}},
	})
	return text
}

// Write puts each team's dashboard in a folder that exists.
func Write(folder string, all []Team) error {
	for _, t := range all {
		if err := os.WriteFile(filepath.Join(folder, t.Name+".json"), t.Dashboard(), 0o644); err != nil {
			return err
		}
	}
	return nil
}
