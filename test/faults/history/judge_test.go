//go:build linux

package history

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
)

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
	options.Torn = len(w.store.rings) > 0
	report, err := check.Check(ctx, record, []*load.Log{w.answers}, options)
	require.NoError(t, err)

	counts := w.diary.Judge(t, report, record, w.answers)
	if err := w.badStatus.Load(); err != nil {
		t.Fatal(*err)
	}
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
	points, samples, lost, unavailable, contradicted       int64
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
		t.unavailable, t.contradicted = t.unavailable+h.unavailable.Load(), t.contradicted+h.contradicted.Load()
	}
	t.faults, t.rollouts, t.statuses = t.faults+len(w.diary.Faults()), t.rollouts+w.rollouts, t.statuses+w.diary.Statuses()
	t.generations, t.summary, t.torn = t.generations+len(report.Generations), t.summary+report.FromSummaries, t.torn+report.Torn
	t.points, t.samples, t.lost = t.points+report.Points.Exact+report.Points.Interval, t.samples+audit.Samples, t.lost+audit.Lost+audit.Foreign
}

func (t *totals) String() string {
	return fmt.Sprintf("faults: %d, of which %d met a staged generation\nanswers: %v; %d from summaries of %d generations; %d saw part of a write; %d points compared\n"+
		"writes: %d acknowledged samples read back, %d lost or changed; %d got 503; %d second values refused\nstatuses read: %d",
		t.faults, t.rollouts, t.verdicts, t.summary, t.generations, t.torn, t.points, t.samples, t.lost, t.unavailable, t.contradicted, t.statuses)
}
