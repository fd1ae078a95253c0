package trial

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/test/fleet/check"
)

// Totals add up the worlds of a run.
type Totals struct {
	mu                                                sync.Mutex
	faults, generations, statuses, summary, refreshes int
	verdicts                                          map[check.Verdict]int
	// holes counts the answers that lacked samples, and warned of a gap that had not been mended. They have no verdict.
	holes int
	// adopted counts the right answers from summaries to queries that nobody installed.
	adopted int
	// fallbacks counts the planned requests that needed raw, by their reasons, and via all right answers that read raw samples, by where.
	fallbacks, via                                   map[string]int
	points, samples, lost, unavailable, contradicted int64
	mends                                            []time.Duration
	// slowest is the longest that any answer took.
	slowest time.Duration
}

func (t *Totals) add(tr *Trial, report *check.Report, audit *check.AuditReport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verdicts == nil {
		t.verdicts, t.fallbacks, t.via = map[check.Verdict]int{}, map[string]int{}, map[string]int{}
	}
	for _, r := range report.Results {
		t.addAnswer(tr, r)
	}
	for _, h := range tr.Hosts() {
		t.unavailable += h.Unavailable.Load()
		t.contradicted += h.Contradicted.Load()
	}
	t.refreshes += len(tr.refreshes(report))
	t.faults += len(tr.Faults())
	t.statuses += tr.Statuses()
	t.generations += len(report.Generations)
	t.summary += report.FromSummaries
	t.points += report.Points.Exact + report.Points.Interval
	t.samples += audit.Samples
	t.lost += audit.Lost + audit.Foreign
	t.mends = append(t.mends, tr.mendingTimes()...)
}

func (t *Totals) addAnswer(tr *Trial, r *check.Result) {
	t.slowest = max(t.slowest, time.Duration(r.Ended-r.Sent)*time.Microsecond)
	if r.Verdict == check.Wrong && r.Checked && tr.readWarnings(r).hole {
		t.holes++
		return
	}
	t.verdicts[r.Verdict]++
	if r.Verdict != check.Right {
		return
	}
	if planned(r) && r.Envelope.Terrace.Source != "summary" {
		t.fallbacks[kindOfReason(r.Envelope.Terrace.Reason)]++
	}
	if strings.HasPrefix(r.Panel, unplannedPrefix) && r.Envelope.Terrace.Source == "summary" {
		t.adopted++
	}
	if r.Envelope.Terrace.Via != "" {
		t.via[r.Envelope.Terrace.Via]++
	}
}

func (t *Totals) String() string {
	return strings.Join([]string{
		fmt.Sprintf("faults: %d; statuses read: %d; refreshes compared: %d", t.faults, t.statuses, t.refreshes),
		fmt.Sprintf("answers: %v, and %d that showed a hole and warned of it; the slowest took %v", t.verdicts, t.holes, t.slowest.Round(time.Millisecond)),
		fmt.Sprintf("%d from summaries of %d generations, %d of them unplanned; %d points compared", t.summary, t.generations, t.adopted, t.points),
		fmt.Sprintf("writes: %d acknowledged samples read back, %d lost or changed; %d got 503; %d second values refused", t.samples, t.lost, t.unavailable, t.contradicted),
		fmt.Sprintf("losses were mended in: %v", slices.Sorted(slices.Values(t.mends))),
		fmt.Sprintf("planned requests that needed raw: %v", t.fallbacks),
		fmt.Sprintf("raw samples were read via: %v", t.via),
	}, "\n")
}

// kindOfReason leaves out the summary and the time that a reason names.
func kindOfReason(reason string) string {
	for _, kind := range []string{"evaluated apart", "more than max_lag", "lacks complete panes", "no pane as new", "cannot be reached", "no plan is active", "summaries reach", "bound"} {
		if strings.Contains(reason, kind) {
			return kind
		}
	}
	return fmt.Sprintf("%.60s", reason)
}
