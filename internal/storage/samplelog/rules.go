package samplelog

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// rules is what a write is held to.
type rules struct {
	*Limits
	resources    *Resources
	sourceLabels plan.SourceLabels
	mending      bool
	// lackOfRoom says why the writer's shard cannot take a new source, or returns "".
	lackOfRoom func(plan.Source) string
	// now is the earlier of the owner's clock and the writer's, so that no series counts as inactive too soon.
	// clockLead is how far the owner's is ahead of that.
	now, clockLead int64
	// byOwner and byWriter are the times that each of those clocks accepts.
	byOwner, byWriter pane.Span
}

func (l *Log) rulesFor(w Write) *rules {
	limits := l.limits.Load()
	now := time.Now()
	r := &rules{Limits: limits, resources: l.resources, sourceLabels: l.sourceLabels, mending: w.Mending, now: now.UnixMilli(), byOwner: limits.around(now), byWriter: pane.Span{To: -1}}
	r.lackOfRoom = func(name plan.Source) string { return l.lackOfRoom(w.Writer, name) }
	if !w.Clock.IsZero() {
		r.byWriter = limits.around(w.Clock)
		r.clockLead = min(max(now.Sub(w.Clock), 0), limits.Past).Milliseconds()
		r.now -= r.clockLead
	}
	if w.Mending {
		r.byOwner = storableTimes
	}
	return r
}

// isRecent reports whether a sample at a time makes its series active.
func (r *rules) isRecent(t int64) bool { return t >= r.now-activeFor.Milliseconds() }

func (t *trial) refuseForAge(index int, at int64) error {
	r := t.rules
	switch {
	case !storableTimes.Has(at):
		t.refuse(index, series.KindInvalid, "its time is out of range; timestamps are in milliseconds", at)
	case at < t.view.Forgotten && r.mending:
		// It would be gone by now had it never been lost.
	case at < t.view.Forgotten:
		t.refuse(index, series.KindAge, "too old: it is past the raw store's retention", at)
	case r.byWriter.Has(at):
		return fmt.Errorf("%w: by the raw node's, a sample at %d is too old or too new; check both, and retry", ErrClock, at)
	case at < r.byOwner.From:
		t.refuse(index, series.KindAge, fmt.Sprintf("too old: the limit is %v in the past, and timestamps are in milliseconds", r.Past), at)
	default:
		t.refuse(index, series.KindAge, fmt.Sprintf("too far in the future: the limit is %v ahead; check the sender's clock", r.Future), at)
	}
	return nil
}

// limitOn returns the limit that a series would pass by its source being new or by becoming active, or "".
func (t *trial) limitOn(s *knownSeries, name labels.Labels, activates bool) (cause string) {
	j, r := t.judge, t.rules
	switch {
	case r.mending || s.isBeat:
		return ""
	case j.home == nil && !r.resources.hasRoomForSource():
		return fmt.Sprintf("the source %.200q is new, and the raw node is at its limit of sources; send fewer, or raise its --max-memory", j.name)
	case j.home == nil && r.lackOfRoom(j.name) != "":
		return r.lackOfRoom(j.name)
	case activates && j.counted+t.activatedSeries >= r.SeriesPerSource:
		cause = fmt.Sprintf("the source %.200q is at its series limit of %d; send fewer series, or raise the limit", j.name, r.SeriesPerSource)
	case activates && j.perMetric[s.metric]+t.activatedOf[s.metric] >= r.SeriesPerMetric:
		cause = fmt.Sprintf("the metric %.200q of the source %.200q is at its series limit of %d; send fewer series, or raise the limit",
			name.Get(model.MetricNameLabel), j.name, r.SeriesPerMetric)
	case activates && !r.resources.hasRoomForSeries(t.activated+int64(s.weight)):
		cause = fmt.Sprintf("the raw node is at its series limit of %d; send fewer series, or raise its --max-memory", r.resources.MaxSeries())
	default:
		return ""
	}
	if s.isCopy && t.isActiveWithoutReplica(name) {
		return ""
	}
	t.atLimit = true
	t.needActive()
	return cause
}

// isActiveWithoutReplica reports whether a replica's series is active as earlier releases and other stores kept it.
func (t *trial) isActiveWithoutReplica(name labels.Labels) bool {
	at, found := t.judge.find(t.keys.of(labels.NewBuilder(name).Del(replica.Label).Labels()))
	return found && t.judge.series[at].active
}

// needActive asks for the series that blocks show to be active, unless the judge knows them all.
// After a takeover, those that only blocks have look new.
func (t *trial) needActive() {
	if !t.judge.knowsActive && t.rules.isRecent(t.view.source.latestInBlocks) {
		t.evidence.wantsActive = true
	}
}
