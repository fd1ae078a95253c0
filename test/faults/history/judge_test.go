//go:build linux

package history

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/admin"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/fleet/check"
	"github.com/pellucid-freight/terrace/internal/fleet/load"
	"github.com/pellucid-freight/terrace/internal/plan"
)

// diary is what happened to a cluster, apart from the clients' own records.
type diary struct {
	excuses []*excuse
	// rollouts counts the faults that met a generation that was still staged.
	rollouts int
	// calmSince is when the last fault was mended and terrace wait had returned.
	calmSince time.Time

	mu          sync.Mutex
	generations map[uint64]*generation
	statuses    int
	badStatuses []string
}

type generation struct {
	aborted bool
	// stagedUntil is a moment at which the controller still called the generation staged.
	stagedUntil time.Time
}

// excuse is the time of one fault, and the engines that may then fail or refuse.
type excuse struct {
	episode
	from, to         time.Time
	fail, refuse     []string
	allEnginesRefuse bool
}

func (d *diary) begin(e episode, h harm) *excuse {
	x := &excuse{episode: e, from: time.Now(), to: time.Now().Add(time.Hour), allEnginesRefuse: h.noRaw}
	for _, n := range h.down {
		x.fail = append(x.fail, n.url())
	}
	for _, n := range h.cut {
		x.refuse = append(x.refuse, n.url())
	}
	d.excuses = append(d.excuses, x)
	return x
}

func (d *diary) noteRollout(staged bool) {
	if staged {
		d.rollouts++
	}
}

func (d *diary) noteBadStatus(text string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.badStatuses = append(d.badStatuses, text)
}

// noteStatus takes a status that was asked for at a time.
func (d *diary) noteStatus(t *testing.T, asked time.Time, status admin.Status) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.statuses++; d.generations == nil {
		d.generations = map[uint64]*generation{}
	}
	for _, g := range status.Generations {
		if d.generations[g.Number] == nil {
			d.generations[g.Number] = new(generation)
		}
		noted := d.generations[g.Number]
		noted.aborted = noted.aborted || g.State == plan.Aborted
		if g.State == plan.Staged && asked.After(noted.stagedUntil) {
			noted.stagedUntil = asked
		}
	}
	for _, tier := range status.Tiers {
		if tier.Budget > 0 && tier.Memory > tier.Budget {
			t.Errorf("a node is over its budget: %+v", tier)
		}
	}
}

// during returns the faults that overlap an answer.
func (d *diary) during(a *load.Answer) []*excuse {
	return slices.DeleteFunc(slices.Clone(d.excuses), func(x *excuse) bool { return a.Ended < x.from.UnixMicro() || a.Sent > x.to.UnixMicro() })
}

// broken returns the promise that an answer breaks, or nothing.
func (d *diary) broken(r *check.Result, record *fleet.Record) string {
	mayFail, mayRefuse := false, false
	for _, x := range d.during(r.Answer) {
		mayFail = mayFail || slices.Contains(x.fail, r.Engine)
		mayRefuse = mayRefuse || x.allEnginesRefuse || slices.Contains(x.refuse, r.Engine)
	}
	switch clear := r.Status == http.StatusServiceUnavailable && r.Envelope.ErrorType == "unavailable" && r.Envelope.Error != ""; {
	case r.Verdict == check.Failed && mayFail, r.Verdict == check.Refused && (mayFail && r.Status == http.StatusServiceUnavailable || mayRefuse && clear):
		return ""
	case r.Verdict != check.Right:
		return string(r.Verdict)
	case !r.Checked:
		return "not checked"
	}
	t := r.Envelope.Terrace
	if !d.calmSince.IsZero() && r.Sent > d.calmSince.UnixMicro() && r.Source == "" && r.MaxLag == "" && t.Source == "raw" {
		return "from raw after all was mended"
	}
	if t.Generation == nil {
		return ""
	}
	if g := d.generations[*t.Generation]; g != nil && (g.aborted || r.Ended < g.stagedUntil.UnixMicro()) {
		return "from a generation that was not active"
	}
	if least, most := behind(record, r); t.Source == "summary" && (t.SourcesBehind < least || t.SourcesBehind > most) {
		r.Detail = fmt.Sprintf("want %d to %d", least, most)
		return "sources_behind is off"
	}
	return ""
}

// behind bounds the hosts that an answer may count as behind. A host is surely behind if it has been silent for one to
// four minutes, since its scrapes are at most 15 s apart and PromQL looks back five.
func behind(record *fleet.Record, r *check.Result) (least, most int) {
	at, asOf := int64(*r.Envelope.Terrace.EvaluatedAt*1000), int64(*r.Envelope.Terrace.AsOf*1e6)-1000
	for _, h := range record.Hosts {
		host := record.Model.Host(h.Host)
		acked, sent := h.AckedBefore(asOf), h.SentBefore(r.Ended)
		for host.Missed(acked) {
			acked--
		}
		for host.Missed(sent) {
			sent--
		}
		if host.Time(acked) < at {
			most++
		}
		if acked >= h.First && at-host.Time(acked) < 4*60_000 && at-host.Time(sent) > 60_000 {
			least++
		}
	}
	return least, most
}

// judge checks the records against each promise.
func (w *world) judge(total *totals) {
	t, record := w.t, &fleet.Record{}
	for _, h := range w.hosts {
		call(h.leave)
		own := h.writer.Record()
		record.Version, record.Model, record.Hosts = own.Version, own.Model, append(record.Hosts, own.Hosts...)
	}
	require.NoError(t, record.Save(filepath.Join(w.dir, "record")))
	require.NoError(t, w.answers.Save())
	ctx := context.WithoutCancel(t.Context())
	options := check.DefaultOptions()
	options.Torn = w.store.cortex != nil
	report, err := check.Check(ctx, record, []*load.Log{w.answers}, options)
	require.NoError(t, err)

	w.diary.mu.Lock()
	defer w.diary.mu.Unlock()
	counts := map[string]int{}
	for _, r := range report.Results {
		promise := w.diary.broken(r, record)
		if promise == "" {
			continue
		}
		var faults []episode
		for _, x := range w.diary.during(r.Answer) {
			faults = append(faults, x.episode)
		}
		kind := fmt.Sprint(promise, " during ", faults)
		if counts[kind]++; counts[kind] <= 2 {
			body, _ := w.answers.Body(r.Body) // The check has read it already.
			t.Errorf("%s: %s\n  %+v\n  sent %s to %s, took %d ms: ...%s", kind, r.Detail, r.Request,
				time.UnixMicro(r.Sent).Format("15:04:05.000"), r.Engine, (r.Ended-r.Sent)/1000, body[max(0, len(body)-250):])
		}
	}
	require.Empty(t, w.diary.badStatuses)
	audit, err := check.Audit(ctx, record, w.store.query, 1)
	require.NoError(t, err)
	total.add(w, report, audit)
	require.True(t, audit.AllRight(), "%s", audit)
	require.Empty(t, counts)
	// Cortex shows part of a write for milliseconds. A fault in Terrace that looks like that lasts for whole rounds.
	require.LessOrEqual(t, report.Torn, 1+report.Checked/200, "too many answers are right only if they saw part of a write")
	require.Positive(t, report.FromSummaries)
}

// totals add up the clusters of a run.
type totals struct {
	mu                                                     sync.Mutex
	faults, rollouts, generations, statuses, summary, torn int
	verdicts                                               map[check.Verdict]int
	points, samples, lost, unavailable                     int64
}

func (t *totals) add(w *world, report *check.Report, audit *check.AuditReport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verdicts == nil {
		t.verdicts = map[check.Verdict]int{}
	}
	for verdict, n := range report.Verdicts {
		t.verdicts[verdict] += n
	}
	for _, h := range w.hosts {
		t.unavailable += h.unavailable.Load()
	}
	t.faults, t.rollouts, t.statuses = t.faults+len(w.diary.excuses), t.rollouts+w.diary.rollouts, t.statuses+w.diary.statuses
	t.generations, t.summary, t.torn = t.generations+len(report.Generations), t.summary+report.FromSummaries, t.torn+report.Torn
	t.points, t.samples, t.lost = t.points+report.Points.Exact+report.Points.Interval, t.samples+audit.Samples, t.lost+audit.Lost+audit.Foreign
}

func (t *totals) String() string {
	return fmt.Sprintf("faults: %d, of which %d met a staged generation\nanswers: %v; %d from summaries of %d generations; %d saw part of a write; %d points compared\n"+
		"writes: %d acknowledged samples read back, %d lost or changed; %d got 503\nstatuses read: %d",
		t.faults, t.rollouts, t.verdicts, t.summary, t.generations, t.torn, t.points, t.samples, t.lost, t.unavailable, t.statuses)
}
