package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// lifetime says during which times the copy was there to take the agent's writes. It may have taken others on a disk that it
// has lost, and knows nothing of those. All times are by the store's clock. Its exported fields are saved with the holdings.
type lifetime struct {
	// Began is when the copy was last empty. It is endOfTime until the store has answered, and 0 if an earlier release made the copy.
	Began int64
	// Recalled has, by log, when the agent learned what it had written before Began, or endOfTime if it has tried and cannot.
	Recalled map[int]int64
	// Heard is when the store last answered, and Absences has the latest times from one run's Heard to the next run's first.
	Heard    int64
	Absences pane.Spans
	// Checked has, by log, when the agent learned what it had written during the absences before then.
	Checked map[int]checks
	// RecallsSince is the Heard that an earlier release left, or 1. That release asked no log about absences.
	RecallsSince int64
	// Unanswered has, by log, the end of the last absence that a recall could not check: it found no room, or met an earlier release.
	Unanswered map[int]int64
	// HasMissed says that one log has shown a write that the copy missed. It lasts until all logs have been asked.
	HasMissed bool

	// recallAfter has when each log may next be asked.
	recallAfter map[int]time.Time
	// isBack says that the store has answered since the copy was loaded.
	isBack bool
}

// checks are the last two times at which a log was asked about absences. A loss is judged by the last one before it.
type checks struct{ Last, Before int64 }

func (l *lifetime) resume() {
	l.recallAfter = map[int]time.Time{}
	l.RecallsSince = cmp.Or(l.RecallsSince, l.Heard, 1)
	if l.Unanswered == nil {
		l.Unanswered = map[int]int64{}
	}
	if l.Recalled == nil {
		l.Recalled = map[int]int64{}
	}
	if l.Checked == nil {
		l.Checked = map[int]checks{}
	}
}

// needsRecall reports whether a log has yet to say what the agent wrote before Began.
func (l *lifetime) needsRecall(log int) bool { return l.Began != 0 && l.Recalled[log] == 0 }

// unchecked returns the times of the writes that a log has yet to be asked about.
func (l *lifetime) unchecked(log int) pane.Spans {
	isChecked := func(absence pane.Span) bool { return absence.To <= max(l.Checked[log].Last, l.Unanswered[log]) }
	return withWritesUnderWay(slices.DeleteFunc(slices.Clone(l.Absences), isChecked))
}

// withWritesUnderWay moves the start of each absence back, since a write may have been stored before the last answer, and answered after it.
func withWritesUnderWay(absences pane.Spans) (times pane.Spans) {
	for _, absence := range absences {
		times = times.Union(pane.Set(pane.Span{From: absence.From - callTimeout.Milliseconds(), To: absence.To}))
	}
	return times
}

// noteRecord takes in the time of one of the agent's records, which may come from the write-ahead log.
func (l *lifetime) noteRecord(t int64) { l.Began, l.Heard = min(l.Began, t), max(l.Heard, t) }

// noteAnswer takes in the time of an answer that has just come. It reports whether that must be saved soon:
// after a crash, the copy would otherwise seem to have begun later, or never to have been away.
func (l *lifetime) noteAnswer(t int64) (isNews bool) {
	isNews = !l.isBack
	if isNews {
		// The store's clock may have been ahead in the last run.
		l.Absences, l.Heard, l.isBack = l.absencesUntil(t-1), t, true
		l.RecallsSince = min(l.RecallsSince, t-2)
		for log, end := range l.Unanswered {
			l.Unanswered[log] = min(end, t-2)
		}
		for log, checked := range l.Checked {
			l.Checked[log] = checks{min(checked.Last, t-2), min(checked.Before, t-2)} // No recall has seen the absence that ends now.
		}
	}
	l.noteRecord(t)
	return isNews
}

// absencesUntil returns Absences, with the one that ends at some time.
func (l *lifetime) absencesUntil(end int64) pane.Spans {
	if l.Heard == 0 {
		return l.Absences
	}
	all := l.Absences.Union(pane.Set(pane.Span{From: l.Heard + 1, To: end}))
	all = slices.DeleteFunc(slices.Clone(all), func(absence pane.Span) bool { return absence.To < l.Heard-resendWindow })
	for len(all) > header.MaxOwedSpans {
		all[1].From = all[0].From
		all = all[1:]
	}
	return all
}

// towards returns what a log is told.
func (l *lifetime) towards(log int) header.Lifetime {
	told := header.Lifetime{
		Began: l.Began, Recalled: l.Recalled[log], Absences: l.Absences,
		RecallsSince: max(l.RecallsSince, l.Unanswered[log]), Checked: l.Checked[log].Last, CheckedBefore: l.Checked[log].Before,
	}
	if l.HasMissed {
		// A log that has gone back may not know the agent, and only this one can then name it.
		told.Recalled, told.Checked = 0, told.CheckedBefore
	}
	if !l.isBack {
		told.Absences = l.absencesUntil(endOfTime)
	}
	return told
}

// lifetimeForWrite has only the last absence, since it goes with every write. The agent's word has the rest.
func (a *Agent) lifetimeForWrite(log int) header.Lifetime {
	a.mu.Lock()
	defer a.mu.Unlock()
	told := a.holdings.towards(log)
	told.Absences = told.Absences[max(0, len(told.Absences)-1):]
	return told
}

// noteAnswer takes in the store's time in an answer that has just come. The caller holds mu.
func (a *Agent) noteAnswer(t int64) {
	if a.holdings.noteAnswer(t) {
		a.checkpointer.Send()
		a.recaller.Send()
	}
}
