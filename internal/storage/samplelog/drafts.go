package samplelog

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// A recorded series is stored as any number of drafts, and counts once towards all limits. No draft counts by itself.
// Each keeps the series that reads show active in the appender, which knows that one even if it has no samples of its own.

// isDraft needs no field, since only drafts and beats have no weight.
func (s *knownSeries) isDraft() bool { return s.weight == 0 && !s.isBeat }

// activateShown has the series that an active draft belongs to count for as long as the draft is active.
// It reports whether that series did not count before.
func (a *appender) activateShown(draft labels.Labels, latest int64) bool {
	name := replica.Shown(draft)
	key := new(keyer).of(name)
	at, found := a.find(key)
	if !found {
		at = a.add(newKnownSeries(key, name, a.othersLatest))
	}
	if s := &a.series[at]; s.latest < latest {
		s.latest, s.base = latest, math.NaN()
	}
	return a.activate(at, name)
}

// Any sender can pass for an export, so the drafts that those bring cannot be free without bound. A source may have
// draftsPerSeries for each of its active series, and spareDrafts more. With 1% of hosts always late, rules needed 1.25.
const draftsPerSeries, spareDrafts = 8, 256

// admitDraft is admit for a draft.
func (t *transaction) admitDraft(s *knownSeries, draft labels.Labels, newest int64, isNew bool) *limitViolation {
	a := t.appender
	switch {
	case !replica.IsForeignDraft(draft.Get(replica.Label)):
		return t.admitShown(draft, newest)
	case !t.rules.isRecent(newest) && isNew:
		return t.admitOld(s, draft, newest)
	case !t.rules.isRecent(newest):
		return nil
	case int64(a.drafts)+t.growth.foreignDrafts >= spareDrafts+draftsPerSeries*(int64(a.counted)+t.growth.series):
		return newViolation(cardinality.Source, string(a.name), "the source %.200q is at its limit of %d drafts for each series", a.name, draftsPerSeries)
	}
	passed := t.admitShown(draft, newest)
	if passed == nil {
		t.growth.foreignDrafts++
	}
	return passed
}

// admitShown refuses a draft only if a limit would refuse the series that it belongs to.
func (t *transaction) admitShown(draft labels.Labels, newest int64) *limitViolation {
	name := replica.Shown(draft)
	key := t.keys.of(name)
	at, found := t.appender.find(key)
	if found && t.appender.series[at].active || t.growth.recorded[key] {
		return nil
	}
	passed := t.admit(new(newKnownSeries(key, name, newest)), name, newest, !found)
	if passed == nil && t.rules.isRecent(newest) {
		if t.growth.recorded == nil {
			t.growth.recorded = map[seriesKey]bool{}
		}
		t.growth.recorded[key] = true
	}
	return passed
}
