package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

type incidentCommand struct {
	URL     string         `required:"" help:"Base URL of a Prometheus query API."`
	HeldOut bool           `help:"Ask the second set of queries, which nothing is tuned on."`
	Only    *regexp.Regexp `help:"Ask only the queries whose names match this regular expression."`
	Longest time.Duration  `default:"1h" help:"Leave out graphs that are longer."`
	Rounds  int            `default:"3" help:"How often to ask each query anew, at steps that nothing has cached."`
	Back    time.Duration  `help:"Ask about this long ago."`
	Compare bool           `help:"Fail unless each answer is that of source=store. No write may be under way for the times asked about: see --back."`
}

// asked is one timed answer.
type asked struct {
	check.Response
	took time.Duration
}

func (c *incidentCommand) Run(ctx context.Context) (failures error) {
	questions, client := fleet.Incident(), load.NewClient()
	defer client.Close()
	if c.HeldOut {
		questions = fleet.HeldOut()
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer out.Flush()
	fmt.Fprintln(out, "query\tfirst ms\tworst\trefresh\tseries\tvia\tagents\tstand-ins\tcalls\tsamples\tms in engine/region/shard/agent")
	for _, q := range questions {
		if q.Range > c.Longest || c.Only != nil && !c.Only.MatchString(q.Name) {
			continue
		}
		row, err := c.row(ctx, client, q)
		if err != nil {
			row, failures = fmt.Sprintf("failed: %.150s", err), errors.New("some queries failed")
		}
		fmt.Fprintf(out, "%s\t%s\n", q.Name, row)
	}
	return failures
}

// row times a question. The median of its first askings gives the statistics.
func (c *incidentCommand) row(ctx context.Context, client *load.Client, q fleet.Question) (string, error) {
	var firsts []asked
	var r load.Request
	for range max(c.Rounds, 1) {
		r = load.Question(q, time.Now().Add(-c.Back-q.Step()), load.NewPhase(rand.New(rand.NewPCG(rand.Uint64(), 0))))
		first, err := c.ask(ctx, client, r)
		if err != nil {
			return "", err
		}
		// A subquery's steps have no phase, so it is new only once.
		if t := first.Terrace; firsts == nil || t == nil || t.Stats == nil || t.Stats.Reused == 0 {
			firsts = append(firsts, first)
		}
	}
	r.Start, r.End = r.Start+r.Step, r.End+r.Step
	refresh, err := c.ask(ctx, client, r)
	r.Source = "store"
	if err == nil && c.Compare {
		var want asked
		want, err = c.ask(ctx, client, r)
		if err == nil && !want.Agrees(&refresh.Response) {
			err = errors.New("the store has another answer")
		}
	}
	slices.SortFunc(firsts, func(a, b asked) int { return int(a.took - b.took) })
	median, ms := firsts[len(firsts)/2], func(d time.Duration) float64 { return d.Seconds() * 1000 }
	row := fmt.Sprintf("%.1f\t%.1f\t%.1f\t%d", ms(median.took), ms(firsts[len(firsts)-1].took), ms(refresh.took), len(median.Data.Result))
	if t := median.Terrace; t != nil && t.Stats != nil {
		s := t.Stats
		row += fmt.Sprintf("\t%s\t%d\t%d\t%d\t%d\t%.0f/%.0f/%.0f/%.0f", t.Via, s.Agents, s.StandIns, s.Calls, s.Samples,
			1000*s.Seconds["engine"], 1000*s.Seconds["region"], 1000*s.Seconds["shard"], 1000*s.Seconds["agent"])
	}
	return row, err
}

func (c *incidentCommand) ask(ctx context.Context, client *load.Client, r load.Request) (a asked, err error) {
	var body bytes.Buffer
	r.Stats = true
	began := time.Now()
	status := client.Ask(ctx, []string{c.URL}, r, &body).Status
	a.took = time.Since(began)
	if status != http.StatusOK {
		return a, fmt.Errorf("HTTP %d after %.1f s: %s", status, a.took.Seconds(), body.Bytes())
	}
	return a, json.Unmarshal(body.Bytes(), &a.Response)
}
