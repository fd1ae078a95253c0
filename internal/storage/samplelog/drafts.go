package samplelog

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// A recorded series is stored as any number of drafts, and counts once towards all limits. No draft counts by itself.
// Each keeps the series that reads show active in the appender, which knows that one even if it has no samples of its own.

// isDraft needs no field, since only drafts and beats have no weight. It is false for a draft that counts as a series.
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

// Any sender can pass for an export, so the drafts that those bring cannot be free without bound. A source has draftsPerSeries
// for each of its active series, and spareDrafts more. The next counts as an ordinary series, which pays for more.
// With 1% of hosts always late, rules needed 1.25. Hosts that return one by one make sixty.
const draftsPerSeries, spareDrafts = 8, 256

// exported stands in the place of the team of an export's free draft.
const exported teamID = 1

func hasFreeDraft(drafts, series int64) bool { return drafts < spareDrafts+draftsPerSeries*series }

// activateDraft is activate for a draft.
func (a *appender) activateDraft(at uint32, name labels.Labels) bool {
	isNew := a.activateShown(name, a.series[at].latest)
	s := &a.series[at]
	if s.active {
		return isNew
	}
	if replica.IsForeignDraft(name.Get(replica.Label)) {
		if !hasFreeDraft(int64(a.foreignDrafts), int64(a.counted)) {
			s.weight = weightOf(name)
			return a.activate(at, name)
		}
		s.team = exported
	}
	s.active = true
	a.count(s, 1)
	return isNew
}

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
	}
	passed := t.admitShown(draft, newest)
	switch {
	case passed != nil:
		return passed
	case hasFreeDraft(int64(a.foreignDrafts)+t.growth.foreignDrafts, int64(a.counted)+t.growth.series):
		t.growth.foreignDrafts++
		return nil
	}
	ordinary := *s
	ordinary.weight = weightOf(draft)
	return t.admitActive(&ordinary, draft)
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
