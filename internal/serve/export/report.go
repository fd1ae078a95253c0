package export

import (
	"bytes"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// reportEvery is how often the log and the metrics tell of debts.
const reportEvery = time.Minute

// The reasons for a debt, as the log and the metrics name them.
const (
	reasonRefused    = "refused"
	reasonNotElected = "not_elected"
	reasonOld        = "old"
)

// summary describes some debts, and the oldest of them.
type summary struct {
	debts  int
	times  pane.Span
	oldest string
	answer answer
}

func (s *summary) add(a *account, times pane.Spans, name func() string) {
	hull := times.Hull()
	if s.debts == 0 {
		s.times = hull
	}
	if s.debts == 0 || hull.From < s.times.From {
		s.times.From = hull.From
		s.oldest = fmt.Sprintf("%s of the source %q", name(), a.source)
		s.answer = a.answer
	}
	s.times.To = max(s.times.To, hull.To)
	s.debts++
}

func (s *summary) attributes() []any {
	all := []any{"debts", s.debts, "from", formatTime(s.times.From), "to", formatTime(s.times.To), "oldest", s.oldest}
	if s.answer != (answer{}) {
		all = append(all, "status", s.answer.status, "answer", s.answer.reason)
	}
	return all
}

func formatTime(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

func (o origin) String() string {
	return fmt.Sprintf("the replica %q of the cluster %q", o.replica, o.cluster+o.prometheus)
}

// summaries describes all debts by their reason. It leaves out a replica's newest round, which the other's next will settle.
func (b *book) summaries() map[string]*summary {
	all := map[string]*summary{reasonRefused: {}, reasonNotElected: {}, reasonOld: {}}
	for _, a := range b.accounts {
		if len(a.unread) > 0 {
			all[reasonOld].add(a, a.unread, func() string { return "any series" })
		}
		for _, d := range a.series {
			if len(d.Times) > 0 {
				all[reasonRefused].add(a, d.Times, d.labels.String)
			}
		}
		for from, d := range a.replicas {
			if hull := d.Times.Hull(); !hull.Empty() && (hull.To-hull.From > maxRound.Milliseconds() || d.waited() > maxRound) {
				all[reasonNotElected].add(a, d.Times, from.String)
			}
		}
	}
	return all
}

func (b *book) owesAny() bool {
	for _, s := range b.summaries() {
		if s.debts > 0 {
			return true
		}
	}
	return false
}

// reporter spaces reports out.
type reporter struct {
	reportedAt time.Time
	// owed and waits are what the last report said.
	owed, waits bool
}

// report tells of debts, unless it has lately done so.
func (r *run) report() { r.reportIfDue(false) }

// reportWait is report, for an export that cannot go on.
func (r *run) reportWait() { r.reportIfDue(true) }

func (r *run) reportIfDue(waits bool) {
	last := r.reporter
	if waits == last.waits && time.Since(last.reportedAt) < reportEvery && r.owed.owesAny() == last.owed {
		return
	}
	r.reporter.waits = waits
	r.reportNow()
	if waits {
		r.Log.Warn("The export waits, since later samples would make owed ones too old; mend the receiver, or give those up with --give-up-before")
	}
}

func (r *run) reportNow() {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		g := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
		registry.MustRegister(g)
		return g
	}
	debts := gauge("terrace_export_debts", "Series (refused), replicas of a source (not_elected) or sources (old) whose samples the receiver has yet to take.", "reason")
	oldest := gauge("terrace_export_oldest_owed_timestamp_seconds", "The time of the oldest sample that is owed.", "reason")
	waiting := gauge("terrace_export_waiting", "1 while all samples wait for owed ones.").WithLabelValues()
	if r.reporter.waits {
		waiting.Set(1)
	}
	owed := false
	for reason, s := range r.owed.summaries() {
		debts.WithLabelValues(reason).Set(float64(s.debts))
		if s.debts > 0 {
			owed = true
			oldest.WithLabelValues(reason).Set(float64(s.times.From) / 1000)
			r.Log.Warn("The receiver has yet to take some samples", append([]any{"reason", reason}, s.attributes()...)...)
		}
	}
	if r.reporter.owed && !owed {
		r.Log.Info("Nothing is owed any more")
	}
	r.reporter.owed = owed
	r.reporter.reportedAt = time.Now()
	err := r.saveMetrics(registry)
	if err != nil {
		r.Log.Warn("Cannot write the export's metrics", "err", err)
	}
}

func (r *run) saveMetrics(from prometheus.Gatherer) error {
	families, err := from.Gather()
	if err != nil {
		return err
	}
	var text bytes.Buffer
	for _, family := range families {
		_, err = expfmt.MetricFamilyToText(&text, family)
		if err != nil {
			return err
		}
	}
	return r.Publish(text.Bytes())
}
