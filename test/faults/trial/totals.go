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
	mu                                     sync.Mutex
	faults, generations, statuses, summary int
	// holes counts the answers that lacked samples, and warned of a gap that had not been mended.
	holes    int
	mends    []time.Duration
	verdicts map[check.Verdict]int
	// fallbacks counts the planned requests that needed raw, by their reasons, and via all right answers that read raw samples, by where.
	fallbacks, via                                   map[string]int
	refreshes                                        int
	points, samples, lost, unavailable, contradicted int64
}

func (t *Totals) add(tr *Trial, report *check.Report, audit *check.AuditReport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verdicts == nil {
		t.verdicts, t.fallbacks, t.via = map[check.Verdict]int{}, map[string]int{}, map[string]int{}
	}
	for _, r := range report.Results {
		if r.Verdict == check.Right && planned(r) && r.Envelope.Terrace.Source != "summary" {
			t.fallbacks[kindOfReason(r.Envelope.Terrace.Reason)]++
		}
		if r.Verdict == check.Right && r.Envelope.Terrace.Via != "" {
			t.via[r.Envelope.Terrace.Via]++
		}
	}
	t.refreshes += len(tr.refreshes(report))
	for _, r := range report.Results {
		if r.Verdict == check.Wrong && r.Checked && tr.readWarnings(r).hole {
			t.holes++
		} else {
			t.verdicts[r.Verdict]++
		}
	}
	for _, h := range tr.Hosts() {
		t.unavailable, t.contradicted = t.unavailable+h.Unavailable.Load(), t.contradicted+h.Contradicted.Load()
	}
	t.faults, t.statuses = t.faults+len(tr.Faults()), t.statuses+tr.Statuses()
	t.generations, t.summary = t.generations+len(report.Generations), t.summary+report.FromSummaries
	t.mends = append(t.mends, tr.mendingTimes()...)
	t.points, t.samples, t.lost = t.points+report.Points.Exact+report.Points.Interval, t.samples+audit.Samples, t.lost+audit.Lost+audit.Foreign
}

func (t *Totals) String() string {
	return fmt.Sprintf("faults: %d\nanswers: %v; %d from summaries of %d generations; %d points compared\n"+
		"writes: %d acknowledged samples read back, %d lost or changed; %d got 503; %d second values refused\nstatuses read: %d\n"+
		"refreshes compared: %d\nplanned requests that needed raw: %v\nraw samples were read via: %v\n"+
		"answers that warned of a hole and showed it, which are not counted above: %d\nlosses were mended in: %v",
		t.faults, t.verdicts, t.summary, t.generations, t.points, t.samples, t.lost, t.unavailable, t.contradicted, t.statuses, t.refreshes, t.fallbacks, t.via,
		t.holes, slices.Sorted(slices.Values(t.mends)))
}

// kindOfReason leaves out the summary and the time that a reason names.
func kindOfReason(reason string) string {
	for _, kind := range []string{"evaluated apart", "more than max_lag", "lacks complete panes", "no pane as new", "bound"} {
		if strings.Contains(reason, kind) {
			return kind
		}
	}
	return fmt.Sprintf("%.60s", reason)
}
