// Command dashboards installs any dashboards and rule files on a cluster of real processes, writes data that their
// expressions select, asks them as Grafana would, and compares each answer with the one from raw.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

type options struct {
	Paths     []string      `arg:"" name:"path" help:"Dashboards, rule files or folders of them."`
	Terrace   string        `help:"The terrace binary. The default is to build one."`
	History   time.Duration `default:"75m" help:"How much data to write."`
	DataFirst bool          `help:"Install after the data is written, so that it is measured."`
	Workers   int           `default:"4" help:"Requests at a time."`
	Least     float64       `default:"0.9" help:"Fail if less than this share of the aggregating expressions is served from summaries."`
}

func main() {
	log.SetFlags(log.Ltime)
	var o options
	parsed := kong.Parse(&o)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := o.run(ctx, os.Stdout)
	stop()
	parsed.FatalIfErrorf(err)
}

// expression is one that aggregates, with what became of its requests.
type expression struct {
	name, file string
	requests   []importer.Request
	// pinned expressions are about one host or pod. reason is the planner's, if any part is raw.
	pinned bool
	reason string

	fromSummaries, withData int
	// raw is a request that summaries did not wholly serve, and wrong one whose answer differs from raw's.
	raw, wrong string
}

// choices are what a variable in a matcher is set to: one value, another, several, and All.
var choices = []struct{ single, multi string }{{"v1", "v1"}, {"v2", "v2"}, {"v1", "(v1|v2)"}, {"v1", ".*"}}

// expressions also returns every selector's context, for making data.
func expressions(read importer.Result) (all []*expression, examples []parser.Expr) {
	for _, q := range read.Queries {
		if q.DropDown {
			continue
		}
		e := &expression{name: q.Name, file: filepath.Base(q.Origin[:strings.LastIndex(q.Origin, ":")])}
		aggregates, seen := false, map[importer.Request]bool{}
		for i, c := range choices {
			for n, r := range read.Requests(q, func(multi bool) string { return map[bool]string{false: c.single, true: c.multi}[multi] }) {
				expr, err := dialect.Parse(r.Expr)
				if err != nil || seen[r] {
					continue
				}
				parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
					_, is := node.(*parser.AggregateExpr)
					aggregates = aggregates || is
					return nil
				})
				seen[r], e.requests = true, append(e.requests, r)
				if aggregates && n == 0 && i < 2 {
					examples = append(examples, expr)
				}
			}
		}
		if aggregates {
			all = append(all, e)
		}
	}
	return all, examples
}

func (o options) run(ctx context.Context, out io.Writer) (err error) {
	read, err := importer.Read(o.Paths...)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "terrace-dashboards-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if o.Terrace == "" {
		o.Terrace = filepath.Join(dir, "terrace")
		if err := rig.Build(ctx, "terrace", o.Terrace); err != nil {
			return fmt.Errorf("building terrace: %w", err)
		}
	}
	cluster, err := rig.Up(ctx, rig.Config{Binary: o.Terrace, Dir: dir, Agents: 3, Aggregators: 2, Engines: 2})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()

	all, examples := expressions(read)
	end := time.Now().Truncate(time.Minute).Add(-time.Minute)
	report, err := o.prepare(ctx, cluster, seriesFor(examples), end)
	if err != nil {
		return err
	}
	rows := map[string]planner.QueryReport{}
	for _, q := range report.Queries {
		rows[q.Name] = q
	}
	client := load.NewClient()
	defer client.Close()
	var workers errgroup.Group
	workers.SetLimit(max(o.Workers, 1))
	log.Printf("asking %d expressions of %d summaries", len(all), len(report.Summaries))
	for i, e := range all {
		e.reason = rows[e.name].Reason
		e.pinned = strings.Contains(e.reason, "whose raw series are few")
		workers.Go(func() error { return e.ask(ctx, client, cluster.Query[i%len(cluster.Query)], end) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return verdict(out, all, o.Least)
}

// prepare installs the files and writes the data, and returns the planner's report once summaries are ready.
func (o options) prepare(ctx context.Context, cluster *rig.Cluster, all []series, end time.Time) (report planner.Report, _ error) {
	terrace := func(args ...string) ([]byte, error) {
		return rig.Command(ctx, o.Terrace, append(args, "--url", cluster.Query[0])...)
	}
	install := func() error {
		text, err := terrace(append([]string{"plan", "check", "--json"}, o.Paths...)...)
		if err == nil {
			_, err = terrace(append([]string{"plan", "install"}, o.Paths...)...)
		}
		return errors.Join(err, json.Unmarshal(text, &report))
	}
	send := func() error {
		log.Printf("writing %v of %d series", o.History, len(all))
		return write(ctx, cluster.WriteURLs(), all, end.Add(-o.History), time.Now())
	}
	steps := []func() error{install, send}
	if o.DataFirst {
		steps = []func() error{send, install}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return report, err
		}
	}
	if _, err := terrace("wait", "--timeout", "20m"); err != nil {
		return report, err
	}
	status, err := terrace("status")
	log.Printf("ready:\n%s", status)
	return report, err
}

func (e *expression) ask(ctx context.Context, client *load.Client, engine string, end time.Time) error {
	var body bytes.Buffer
	send := func(r load.Request) (response check.Response, _ error) {
		if answer := client.Ask(ctx, []string{engine}, r, &body); answer.Status == 0 {
			return response, fmt.Errorf("%s: %s", r.Expr, answer.Failure)
		}
		return response, json.Unmarshal(body.Bytes(), &response)
	}
	for _, asked := range e.requests {
		r := load.Instant(asked.Expr, end)
		if asked.Step > 0 {
			r = load.Range(asked.Expr, end, time.Duration(asked.Range)*time.Millisecond, time.Duration(asked.Step)*time.Millisecond)
		}
		got, err := send(r)
		if err != nil {
			return err
		}
		about := fmt.Sprintf("%s (range %ds, step %ds)", strings.Join(strings.Fields(r.Expr), " "), asked.Range/1000, asked.Step/1000)
		if len(got.Data.Result) > 0 {
			e.withData++
		}
		switch {
		case got.Terrace == nil: // An error is right only if raw has one too.
		case got.Terrace.Source == "summary":
			e.fromSummaries++
		default:
			e.raw = about
		}
		if got.Terrace != nil && got.Terrace.Source == "raw" && got.Terrace.Via == "store" {
			continue
		}
		r.Source = "store"
		if got.Terrace != nil && got.Terrace.EvaluatedAt != nil {
			r.End = int64(*got.Terrace.EvaluatedAt * 1000)
		}
		want, err := send(r)
		if err != nil {
			return err
		}
		if err := compare(&got, &want, strings.Contains(r.Expr, "topk") || strings.Contains(r.Expr, "bottomk")); err != nil {
			e.wrong = fmt.Sprintf("%s: %v", about, err)
			if agreeUnrounded(r, send) {
				e.wrong += "; what is rounded agrees, so this is a tie that the order of a sum tipped"
			}
		}
	}
	return nil
}

// agreeUnrounded reports whether r is a call of round whose operand is the same from summaries as from raw.
func agreeUnrounded(r load.Request, send func(load.Request) (check.Response, error)) bool {
	expr, _ := dialect.Parse(r.Expr) // It was parsed before.
	call, ok := expr.(*parser.Call)
	if !ok || call.Func.Name != "round" {
		return false
	}
	r.Expr, r.Source = call.Args[0].String(), "summary"
	got, gotErr := send(r)
	r.Source = "store"
	want, wantErr := send(r)
	return errors.Join(gotErr, wantErr, compare(&got, &want, false)) == nil
}
