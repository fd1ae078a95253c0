package samplelog

import (
	"maps"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// backlog counts a source's series that arrive too late to be active, by the hour of their newest sample. Each hour is
// held to the limits on active series. So history loads if it could have been written live, and a flood cannot pass by
// being old.
//
// A cut makes the appender forget such series, and they must not count again when they return. So it keeps a sample of
// their keys. The zero value is empty.
type backlog struct {
	sampled map[sampledSeries]struct{}
	counts  map[backlogGroup]int32
	// usedAt is when a write last added to it or was refused by it.
	usedAt int64
}

// backlogGroup is the series that one limit counts in one hour.
type backlogGroup struct {
	hour int32
	// id is that of the metric or the team, and check is its place among the limits.
	id, check uint32
	// stride is how many series each key stands for.
	stride uint32
}

type sampledSeries struct {
	backlogGroup
	key uint64
}

const (
	// A group at its limit has keysAtLimit or more, so its count is off by 6% or less. Unless it has every key, it is
	// allowed a quarter more, or four standard deviations.
	keysAtLimit = 256
	// backlogEntryBytes is about what a key or a count takes.
	backlogEntryBytes = 40
)

func (b *backlog) bytes() int64 { return backlogEntryBytes * int64(len(b.sampled)+len(b.counts)) }

func (b *backlog) has(s sampledSeries) bool {
	_, found := b.sampled[s]
	return found
}

func (b *backlog) add(s sampledSeries) {
	if b.sampled == nil {
		b.sampled = map[sampledSeries]struct{}{}
		b.counts = map[backlogGroup]int32{}
	}
	b.sampled[s] = struct{}{}
	b.counts[s.backlogGroup]++
}

// admitOld counts a series that the appender does not know and whose newest sample is old, unless that passes a limit.
func (t *transaction) admitOld(s *knownSeries, name labels.Labels, newest int64) *limitViolation {
	before := &t.appender.backlog
	before.usedAt = t.rules.now
	team := name.Get(t.limits.TeamLabel)
	quota, hasQuota := t.limits.Quota(team)
	checks := []struct {
		kind  cardinality.Kind
		name  string
		id    uint32
		limit int64
	}{
		{cardinality.Source, string(t.appender.name), 0, t.limits.SeriesPerSource},
		{cardinality.Metric, name.Get(model.MetricNameLabel), uint32(s.metric), t.limits.SeriesPerMetric},
		{cardinality.Team, team, uint32(teamOf(team)), quota},
	}
	if !hasQuota {
		checks = checks[:2]
	}
	unseen := make([]sampledSeries, 0, 3)
	for i, c := range checks {
		stride := min(max(c.limit/keysAtLimit, 1), 1<<30)
		most := c.limit / stride
		if stride > 1 {
			most += most / 4
		}
		group := backlogGroup{hour: int32(newest / activeFor.Milliseconds()), id: c.id, check: uint32(i), stride: uint32(stride)}
		sample := sampledSeries{group, s.key[0]}
		isSampled := s.key[1]%uint64(stride) == 0
		if isSampled && before.has(sample) {
			continue
		}
		if int64(before.counts[group]+t.backlog.counts[group]) >= most {
			t.needActive()
			return newViolation(c.kind, c.name, "the %s %.200q is at its series limit of %d for the hour of that sample; %s", c.kind, c.name, c.limit, raiseLimit)
		}
		if isSampled {
			unseen = append(unseen, sample)
		}
	}
	for _, sample := range unseen {
		t.backlog.add(sample)
	}
	return nil
}

// commitBacklog counts nothing more once the node's backlogs have their share of memory, since no cut frees them.
func (t *transaction) commitBacklog() {
	if !t.rules.resources.hasRoomForBacklog() {
		return
	}
	for sample := range maps.Keys(t.backlog.sampled) {
		t.appender.backlog.add(sample)
	}
}
