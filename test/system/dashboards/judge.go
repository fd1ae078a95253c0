package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/pellucid-freight/terrace/test/fleet/check"
)

// rounding allows for the order of sums, also where a difference or a quantile magnifies it.
const rounding = 1e-7

// values returns a response's numbers by series and time. With ranked, series are not told apart, since ties may swap.
func values(r *check.Response, ranked bool) map[string][]float64 {
	all := map[string][]float64{}
	for _, s := range r.Data.Result {
		add := func(t int64, v ...float64) {
			key := fmt.Sprint("time ", t)
			if !ranked {
				key = fmt.Sprint(s.Metric, " at ", t)
			}
			all[key] = append(all[key], v...)
		}
		if s.Value != nil {
			add(int64(math.Round(*r.Terrace.EvaluatedAt*1000)), s.Value.V)
		}
		for _, p := range s.Values {
			add(p.T, p.V)
		}
		for _, p := range s.Histograms {
			add(int64(p.Timestamp), float64(p.Histogram.Count), float64(p.Histogram.Sum))
		}
	}
	return all
}

// compare fails unless got is want within the bound that it states.
func compare(got, want *check.Response, ranked bool) error {
	if got.Terrace == nil || want.Terrace == nil {
		if got.ErrorType != want.ErrorType {
			return fmt.Errorf("the error is %q, and from raw %q", got.Error, want.Error)
		}
		return nil
	}
	gotValues, wantValues := values(got, ranked), values(want, ranked)
	if len(gotValues) != len(wantValues) {
		return fmt.Errorf("it has %d points, and from raw %d", len(gotValues), len(wantValues))
	}
	near := func(g, w float64) bool {
		bound := got.Terrace.Error
		return cmp.Compare(g, w) == 0 || math.Abs(g-w) <= (bound.Relative+rounding)*math.Abs(w)+bound.Absolute+rounding
	}
	for key, w := range wantValues {
		g := gotValues[key]
		slices.Sort(g)
		slices.Sort(w)
		if !slices.EqualFunc(g, w, near) {
			return fmt.Errorf("%s is %v, and from raw %v", key, g, w)
		}
	}
	return nil
}

type tally struct{ expressions, pinned, served, withData, requests, fromSummaries, wrong int }

func (t *tally) add(e *expression) {
	if e.wrong != "" {
		t.wrong++
	}
	if e.pinned {
		t.pinned++
		return
	}
	t.expressions, t.withData = t.expressions+1, t.withData+min(e.withData, 1)
	t.requests, t.fromSummaries = t.requests+len(e.requests), t.fromSummaries+e.fromSummaries
	if e.raw == "" && e.fromSummaries > 0 {
		t.served++
	}
}

// verdict prints the results. An expression counts as served only if none of its requests touched raw.
func verdict(out io.Writer, all []*expression, least float64) error {
	var text strings.Builder
	files, total := map[string]*tally{}, &tally{}
	for _, e := range all {
		files[e.file] = cmp.Or(files[e.file], &tally{})
		files[e.file].add(e)
		total.add(e)
		switch {
		case e.wrong != "":
			fmt.Fprintf(&text, "WRONG %s\n  %s\n", e.name, e.wrong)
		case e.pinned:
		case e.raw != "":
			fmt.Fprintf(&text, "raw %s\n  %s\n  because %s\n", e.name, e.raw, cmp.Or(e.reason, "of its data or its filters, although it is planned"))
		case e.fromSummaries == 0:
			fmt.Fprintf(&text, "failed %s\n  %s\n  as it does from raw, on this data\n", e.name, strings.Join(strings.Fields(e.requests[0].Expr), " "))
		}
	}
	rows := []string{"\nFILE\tEXPRESSIONS\tSERVED\tWITH DATA\tREQUESTS\tFROM SUMMARIES\tWRONG\tPINNED"}
	row := func(name string, t *tally) {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d", name, t.expressions, t.served, t.withData, t.requests, t.fromSummaries, t.wrong, t.pinned))
	}
	for _, file := range slices.Sorted(maps.Keys(files)) {
		row(file, files[file])
	}
	row("all", total)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = io.WriteString(table, strings.Join(rows, "\n")+"\n") // A Builder takes every write.
	_ = table.Flush()
	switch _, err := io.WriteString(out, text.String()); {
	case total.wrong > 0:
		return fmt.Errorf("%d expressions have an answer that differs from raw", total.wrong)
	case float64(total.served) < least*float64(total.expressions):
		return fmt.Errorf("only %d of %d expressions are served from summaries", total.served, total.expressions)
	default:
		return err
	}
}
