package agent

import (
	"slices"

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

	// toRecall has the logs that are yet to be asked.
	toRecall map[int]bool
	// isBack says that the store has answered since the copy was loaded.
	isBack bool
}

func (l *lifetime) resume() {
	l.toRecall = map[int]bool{}
	if l.Recalled == nil {
		l.Recalled = map[int]int64{}
	}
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
	return slices.Clone(all[max(0, len(all)-header.MaxOwedSpans):])
}

// towards returns what a log is told.
func (l *lifetime) towards(log int) header.Lifetime {
	told := header.Lifetime{Began: l.Began, Recalled: l.Recalled[log], Absences: l.Absences}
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
	}
}
