package ruler

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	// A group's mark is stored as notes. Each is a series of noteMetric, whose value is a time in Unix seconds.
	noteMetric, noteLabel      = "terrace:rule:note", "terrace_note"
	mendedNote, installedNote  = "mended", "installed"
	upgradedNote, reviewedNote = "upgraded", "reviewed"
	// markEvery is how far a mark must have moved to be stored again.
	markEvery = 5 * time.Minute
	// clocksWithin allows for the difference between two engines' as_of.
	clocksWithin = 10 * time.Second
	// upgradeWithin is how far back a group is mended that an earlier release has run until now.
	upgradeWithin = time.Hour
)

// mendMark is how far a group's mends have come, so that the next engine mends only what has changed since.
type mendMark struct {
	// The times before through are right for the writes before asOf, and for the installs up to installed.
	through, asOf, installed int64
	// upgraded is when an engine that writes drafts first had the group, or 0 if no earlier release has run it.
	upgraded int64
	// reviewed is the first time that is yet to be reviewed, if it is before through.
	reviewed int64
}

// mark returns that of a backlog which is empty.
func (b *mendBacklog) mark() mendMark {
	mark := mendMark{through: min(b.asOf, b.horizon+1), asOf: b.asOf, installed: b.installed, upgraded: b.upgraded, reviewed: b.reviewed}
	if b.isReviewed {
		mark.reviewed = mark.through
	}
	return mark
}

// noteID stands in the place of a rule's id.
func (l *lineage) noteID() string { return fmt.Sprintf("%016x", xxhash.Sum64String(l.name())) }

// saveMark stores a mark, unless the last one is nearly as good.
func (m *mender) saveMark(ctx context.Context, l *lineage, mark mendMark, losses Losses) error {
	passesGap := slices.ContainsFunc(losses.Gaps, func(gap Gap) bool { return l.hasPassed(gap, mark.through) && !l.hasPassed(gap, m.saved.through) })
	if mark.through-m.saved.through < markEvery.Milliseconds() && mark.installed == m.saved.installed && !passesGap {
		return nil
	}
	var notes []series.Series
	now := m.ruler.env.Now().UnixMilli()
	times := map[string]int64{mendedNote: mark.through, installedNote: mark.installed, reviewedNote: mark.reviewed}
	if mark.upgraded > now-rulegroup.MendedFor.Milliseconds() {
		times[upgradedNote] = mark.upgraded
	}
	for kind, t := range times {
		name := labels.FromStrings(model.MetricNameLabel, noteMetric, ruleLabel, l.noteID(), noteLabel, kind)
		notes = append(notes, series.Series{Labels: replica.Draft(name, l.noteID(), 0), Samples: []series.Sample{{T: now, F: float64(t) / 1000}}})
	}
	_, err := m.ruler.write(ctx, notes) // If the store refuses them, the next engine only mends more.
	if err == nil {
		m.saved = mark
	}
	return err
}

// loadMark returns the last that any engine has stored, or else one from which the whole group is mended.
func (r *Ruler) loadMark(ctx context.Context, l *lineage) (mendMark, error) {
	err := r.mends.urgent.reads.Enter(ctx)
	if err != nil {
		return mendMark{}, err
	}
	defer r.mends.urgent.reads.Leave()
	now, oldest := r.env.Now().UnixMilli(), l.versions[0]
	first := max(oldest.installed.Since-l.longestDelay().Milliseconds()-oldest.interval.Milliseconds(), now-rulegroup.MendedFor.Milliseconds())
	for _, from := range []int64{now - 3*markEvery.Milliseconds(), first} {
		notes, err := r.readMarks(ctx, l, pane.Span{From: from, To: now})
		if through, found := notes[mendedNote]; found || err != nil {
			mark := mendMark{through: through, asOf: through - clocksWithin.Milliseconds(), installed: notes[installedNote], upgraded: notes[upgradedNote]}
			mark.reviewed = max(notes[reviewedNote], first, mark.upgraded)
			return mark, err
		}
		if from <= first {
			break
		}
	}
	if oldest.installed.Undrafted {
		return mendMark{through: now - upgradeWithin.Milliseconds(), asOf: now, installed: oldest.installed.Since, upgraded: now, reviewed: now}, nil
	}
	return mendMark{through: min(first, now), asOf: now, reviewed: now}, nil
}

// readMarks returns the last value of each of a group's notes in a span, by kind.
// It leaves out the review's, if release 0.5 has stored a mark since.
func (r *Ruler) readMarks(ctx context.Context, l *lineage, span pane.Span) (map[string]int64, error) {
	notes, stored, q := map[string]int64{}, map[string]int64{}, draftQuery{ids: []string{l.noteID()}, metrics: []string{noteMetric}}
	err := r.eachStored(ctx, span, q.matchers(), func(s storage.Series) error {
		kind := s.Labels().Get(noteLabel)
		return eachSample(s, span, func(point series.Sample) { notes[kind], stored[kind] = int64(math.Round(point.F*1000)), point.T })
	})
	if stored[reviewedNote] < stored[mendedNote] {
		delete(notes, reviewedNote)
	}
	return notes, err
}
