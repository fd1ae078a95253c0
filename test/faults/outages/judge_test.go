//go:build linux

package outages

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

const (
	// maxLag is the default of the parameter. An answer that is further behind is not fresh.
	maxLag = time.Minute
	// latencyTarget is for the p99.
	latencyTarget = 300 * time.Millisecond
	// examples is about how many requests are printed of those that went wrong in one way.
	examples = 20
	// phaseLength is that of each line of the timeline.
	phaseLength = 15 * time.Second
)

// judge checks all that the clients saw, and prints it beside the targets.
func (w *world) judge(all []*observed) {
	w.senders.stop()
	w.moveClients(w.allCores)
	record := w.senders.writer.Record()
	audit, err := check.Survey(w.t.Context(), record, w.Nodes.Of("raw")[0].URL)
	w.must(err)
	assert.True(w.t, audit.AllRight(), "%s", audit)
	w.kill(w.Nodes...) // The check needs their memory and their cores.

	// The figures come first, since they need no values and take no time.
	var logs []*load.Log
	for _, seen := range all {
		logs = append(logs, seen.answers)
		report, err := check.Claims(w.t.Context(), []*load.Log{seen.answers}, check.DefaultOptions())
		w.must(err)
		w.logf("the fault %q:", seen.name)
		w.printTimeline(report, seen.began)
		w.printSlow(report, seen.began)
		w.printTargets(report, seen, backlogEnd(record, seen.recovered))
		w.judgePages(seen)
	}
	w.logf("checking the values of every answer")
	report, err := check.Check(w.t.Context(), record, logs, check.DefaultOptions())
	w.must(err)
	w.judgeAnswers(report, all)
}

// isDated reports whether an answer was right, and warned that it is old, too wide or lacks steps.
func isDated(r *check.Result) bool { return r.Status == http.StatusOK && r.Verdict == check.Refused }

func isRefused(r *check.Result) bool { return r.Status != http.StatusOK }

// isOutlasted reports whether a request is a graph that was refused because its whole range lies within an outage of the store.
// The contract gives it no dated answer, since no step of it has a pane.
func (seen *observed) isOutlasted(r *check.Result) bool {
	const lastPaneBefore = 30 * time.Second
	return seen.stopsPanes && r.Status == http.StatusServiceUnavailable && r.Step > 0 &&
		r.Start > seen.began.Add(-lastPaneBefore).UnixMilli() && r.Intended < seen.ended.Add(maxLag).UnixMicro()
}

func isOld(r *check.Result) bool { return isRefused(r) || r.Lag > maxLag }

var windows = regexp.MustCompile(`\[(\d+)s\]`)

func hasShortWindows(r *check.Result) bool {
	return !slices.ContainsFunc(windows.FindAllStringSubmatch(r.Expr, -1), func(match []string) bool {
		seconds, _ := strconv.Atoi(match[1])
		return seconds > 300
	})
}

func where(results []*check.Result, tests ...func(*check.Result) bool) []*check.Result {
	return slices.DeleteFunc(slices.Clone(results), func(r *check.Result) bool {
		return slices.ContainsFunc(tests, func(test func(*check.Result) bool) bool { return !test(r) })
	})
}

// latency counts a dated answer by the time that it took, which the checker's own figures do not.
func latency(r *check.Result) time.Duration {
	return time.Duration(r.Ended-r.Intended) * time.Microsecond
}

// some returns a few of the results, evenly spaced.
func some(results []*check.Result) (few []*check.Result) {
	for i := 0; i < len(results); i += 1 + len(results)/examples {
		few = append(few, results[i])
	}
	return few
}

func p99(results []*check.Result) time.Duration {
	var times []time.Duration
	for _, r := range results {
		times = append(times, latency(r))
	}
	slices.Sort(times)
	return fleet.Percentile(times, 99).Round(time.Millisecond)
}

// lastAfter returns how long after a time the last of some requests was due, or 0 if none was later.
func lastAfter(start time.Time, results []*check.Result) (last time.Duration) {
	for _, r := range results {
		last = max(last, time.UnixMicro(r.Intended).Sub(start).Round(time.Second))
	}
	return last
}

func (w *world) printTimeline(report *check.Report, began time.Time) {
	table := tabwriter.NewWriter(w.t.Output(), 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "since the fault\trequests\trefused\tdated\tnot from summaries\tp99\tmost lag of short windows\tof any\t")
	mostLag := func(results []*check.Result) (most time.Duration) {
		for _, r := range results {
			most = max(most, r.Lag.Round(time.Second))
		}
		return most
	}
	for _, part := range report.ByTime(phaseLength) {
		all := part.Results
		fmt.Fprintf(table, "%v\t%d\t%d\t%d\t%d\t%v\t%v\t%v\t\n", time.UnixMicro(all[0].Intended).Sub(began).Round(time.Second), len(all), len(where(all, isRefused)),
			len(where(all, isDated)), part.Verdicts[check.Right]-part.FromSummaries, p99(all), mostLag(where(all, hasShortWindows)), mostLag(all))
	}
	w.must(table.Flush())
}

func (w *world) printSlow(report *check.Report, began time.Time) {
	for _, r := range some(where(report.Results, func(r *check.Result) bool { return latency(r) > latencyTarget && r.Envelope.Terrace != nil })) {
		fmt.Fprintf(w.t.Output(), "slow at %v: %v, of which %v in the driver, from %s, %v behind, with %d sources behind: %s over %v %.200s\n",
			time.UnixMicro(r.Intended).Sub(began).Round(time.Second/10), latency(r).Round(time.Millisecond), time.Duration(r.Sent-r.Intended)*time.Microsecond,
			r.Envelope.Terrace.Source, r.Lag.Round(time.Second), r.Envelope.Terrace.SourcesBehind, r.Panel, time.Duration(r.End-r.Start)*time.Millisecond, r.Envelope.Terrace.Reason)
	}
}

func (w *world) printTargets(report *check.Report, seen *observed, backlogEnd time.Time) {
	if backlogEnd.Before(seen.ended) {
		backlogEnd = seen.ended
	}
	all := where(report.Results, func(r *check.Result) bool { return r.Intended >= seen.began.UnixMicro() })
	table := tabwriter.NewWriter(w.t.Output(), 0, 0, 2, ' ', 0)
	row := func(name, target, format string, args ...any) {
		fmt.Fprintf(table, "%s\t%s\t%s\n", name, target, fmt.Sprintf(format, args...))
	}
	row("", "Target", "Measured")
	row("Refused requests", "0", "%d of %d, of which %d had no step from before the outage", len(where(all, isRefused)), len(all), len(where(all, seen.isOutlasted)))
	row("Their p99", "under "+latencyTarget.String(), "%v", p99(all))
	row("Dated answers", "", "%d, the last %v after the backlog", len(where(all, isDated)), lastAfter(backlogEnd, where(all, isDated)))
	row("The backlog ends", "", "%v after the fault", backlogEnd.Sub(seen.ended).Round(time.Second))
	row("Windows of up to 5 minutes are fresh", "within 1m0s", "%v after the backlog", lastAfter(backlogEnd, where(all, hasShortWindows, isOld)))
	row("All windows are fresh", "", "%v after the backlog", lastAfter(backlogEnd, where(all, isOld)))
	w.must(table.Flush())
}

// judgeAnswers fails the test unless every request got a right answer, which may be dated, or is a graph that an outage has outlasted.
func (w *world) judgeAnswers(report *check.Report, all []*observed) {
	due := where(report.Results, func(r *check.Result) bool {
		return !slices.ContainsFunc(all, func(seen *observed) bool { return seen.isOutlasted(r) })
	})
	bad := where(due, func(r *check.Result) bool { return r.Verdict != check.Right && !isDated(r) })
	var lines strings.Builder
	for _, r := range some(bad) {
		fmt.Fprintf(&lines, "\n%s %s: %s from %d to %d: %s", time.UnixMicro(r.Intended).Format(time.TimeOnly), r.Verdict, r.Expr, r.Start, r.End, r.Detail)
	}
	assert.Zero(w.t, len(bad), "requests without a right answer, of which %d were wrong:%s", report.Verdicts[check.Wrong], &lines)
	w.logf("the values of %d of %d answers were compared, and %d were wrong", report.Checked, len(due), report.Verdicts[check.Wrong])
	assert.Equal(w.t, len(due), report.Checked, "answers whose values were compared")
	assert.Zero(w.t, report.Unsupported)
	assert.Positive(w.t, report.Points.Exact)
}

func (w *world) judgePages(seen *observed) {
	for _, name := range slices.Sorted(maps.Keys(seen.paged)) {
		after, allowed := seen.paged[name].Sub(seen.began).Round(time.Second), seen.pages[name]
		switch {
		case name == alwaysFiring:
		case allowed > 0:
			w.logf("%s paged %v after the fault began, and may take %v", name, after, allowed)
			assert.LessOrEqual(w.t, after, allowed, "%s paged late", name)
		case name == seen.mayPage:
			w.logf("%s paged %v after the fault began", name, after)
		default:
			w.t.Errorf("%s paged falsely, %v after the fault began", name, after)
		}
	}
	for name := range seen.pages {
		assert.Contains(w.t, seen.paged, name, "it did not page")
	}
	assert.Contains(w.t, seen.paged, alwaysFiring)
	assert.NotContains(w.t, seen.resolved, alwaysFiring, "a real alert was resolved")
}
