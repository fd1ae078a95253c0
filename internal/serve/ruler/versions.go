package ruler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// The catalog says between which two installs each version of a group stood. This file turns that into the times that
// each version of a rule covers. They depend on the catalog and the settings alone, so all engines agree on them.

// heardWithin is how long after an install every engine that reaches a controller has its rules.
const heardWithin = 2 * tick

// tenure is the times of one version of a rule.
type tenure struct {
	// times has those that it records. It begins at one of its group's times.
	times pane.Span
	// It counts as it now stands for the times after since, which is earlier than its own if an edit has left it alone.
	since time.Time
	// doneUntil is the last time that a removed rule of its name has covered, or zero.
	doneUntil time.Time
	// end is the time of the markers that end its series, or 0 if the rule goes on. They are written from endDue on.
	end    int64
	endDue time.Time
	// successor is the version that takes its place, if there is one.
	successor *output
	// former is the id of the removed alerting rule whose place it takes, if there is one.
	former string
}

// date sets the tenures in all versions of an owner's groups.
func date(versions []*definition, now time.Time) {
	begun, ended := map[int64][]*definition{}, map[int64][]*definition{}
	var installs []int64
	for _, d := range versions {
		begun[d.installed.Since] = append(begun[d.installed.Since], d)
		installs = append(installs, d.installed.Since)
		if d.hasEnded() {
			ended[d.installed.Until] = append(ended[d.installed.Until], d)
			installs = append(installs, d.installed.Until)
		}
	}
	slices.Sort(installs)
	t := timeline{groupsUntil: map[string]int64{}, namesUntil: map[string]time.Time{}}
	for _, install := range slices.Compact(installs) {
		at := time.UnixMilli(install)
		if isAhead(install, now) { // The clock that dated it was ahead.
			at = now
			for _, d := range ended[install] {
				d.isMisdated = true
			}
		}
		t.install(at, ended[install], begun[install])
	}
	for _, d := range versions {
		for _, s := range d.specs {
			if d.hasEnded() && s.Record != "" && !s.times.Empty() {
				output{d, s}.findEnd()
			}
		}
	}
}

// timeline is what the installs so far have left.
type timeline struct {
	// groupsUntil has the last time of each group that has been edited or removed, by key.
	groupsUntil map[string]int64
	// namesUntil has that of the rules which have been removed, by the name of their metric or their alert.
	namesUntil map[string]time.Time
}

// install ends some versions, and begins others.
func (t *timeline) install(at time.Time, ended, begun []*definition) {
	goesOn := map[string]bool{}
	for _, s := range specsIn(begun) {
		goesOn[s.id] = true
	}
	before := map[string]*spec{}
	for _, d := range ended {
		// No engine that hears of the install in time begins to evaluate a later time by this version.
		last := at.Add(heardWithin - d.settle).UnixMilli()
		t.groupsUntil[d.key] = max(t.groupsUntil[d.key], last)
		for _, s := range d.specs {
			before[s.id], s.times.To = s, last
			if s.Record == "" && !goesOn[s.id] { // A page must not wait for that margin.
				t.namesUntil[s.name()] = later(t.namesUntil[s.name()], d.due(at))
				s.end = last + 1
			} else if !goesOn[s.id] {
				t.namesUntil[s.name()] = later(t.namesUntil[s.name()], time.UnixMilli(last))
			}
		}
	}
	for _, d := range begun {
		after := later(d.due(at), time.UnixMilli(t.groupsUntil[d.key]))
		for _, s := range d.specs {
			old := before[s.id]
			s.doneUntil = t.namesUntil[s.name()]
			if old != nil {
				s.doneUntil = old.doneUntil
			}
			first := d.timeUpTo(later(after, s.doneUntil)).Add(d.interval)
			s.times, s.since = pane.Span{From: first.UnixMilli(), To: math.MaxInt64}, first.Add(-time.Millisecond)
			if old != nil && old.Expr == s.Expr && old.For == s.For && old.interval == s.interval {
				s.since = old.since
			}
		}
	}
	findSuccessors(ended, begun, before)
	findFormerSelves(ended, begun, before)
}

// findSuccessors gives each recording rule that an install ends the one that is most like it among those that begin.
// Of several that are as like it takes the last to begin, since the series that the others have by then are not ended.
func findSuccessors(ended, begun []*definition, before map[string]*spec) {
	likenesses := func(o output) []string {
		return []string{"id " + o.spec.id, "labels " + o.spec.Record + o.spec.labels.String(), "metric " + o.spec.Record, "group " + o.group.key}
	}
	alike := map[string]*output{}
	for _, d := range begun {
		for _, s := range d.specs {
			for i, likeness := range likenesses(output{d, s}) {
				isByName := i == 1 || i == 2
				if s.Record == "" || isByName && before[s.id] != nil {
					continue
				}
				if other := alike[likeness]; other == nil || isByName && other.spec.times.From < s.times.From {
					alike[likeness] = &output{d, s}
				}
			}
		}
	}
	for _, d := range ended {
		for _, s := range d.specs {
			for _, likeness := range likenesses(output{d, s}) {
				s.successor = cmp.Or(s.successor, alike[likeness])
			}
		}
	}
}

// findEnd has a version's series end with its successor's first points, so that a reader sees neither a hole nor both.
// With no successor they end at once.
func (o output) findEnd() {
	last := o
	for last.spec.successor != nil && last.spec.successor.spec.times.Empty() { // It was replaced before its first time.
		last = *last.spec.successor
	}
	switch s, next := o.spec, last.spec.successor; {
	case next == nil:
		s.end = max(s.times.To, last.spec.times.To) + 1
		s.endDue = time.UnixMilli(s.end).Add(last.group.settle)
	case next.spec.id != s.id:
		s.end = max(s.times.To+1, next.spec.times.From)
		s.endDue = time.UnixMilli(s.end).Add(next.group.delay + tick)
		next.group.ends = append(next.group.ends, s)
	}
}

func specsIn(groups []*definition) (all []*spec) {
	for _, d := range groups {
		all = append(all, d.specs...)
	}
	return all
}

// firstTime returns the first at which a rule counts as it now stands.
func (r *Ruler) firstTime(d *definition, s *spec) time.Time {
	return d.timeUpTo(later(s.since, time.UnixMilli(0))).Add(d.interval)
}
