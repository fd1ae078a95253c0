package export

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// claimBytes is about the most that the samples of one visit take.
const claimBytes = 16 << 20

// claim is some times of one series' debt, with their samples, for the length of a visit.
type claim struct {
	*seriesDebt
	times  pane.Spans
	walker walker
	// isRenamed says that the points are now sent under other labels, and crowdedOut that the visit had no room for the samples.
	isRenamed, crowdedOut bool
	// samples are those that are yet to be offered, in order, and left those that stay owed.
	samples, left []series.Sample
}

// claims gathers the samples of a read.
type claims struct {
	*tally
	byHash map[seriesHash]*claim
	bytes  int
}

// pay reads the samples of some claims and offers them. What is not taken stays owed.
func (s *shift) pay(ctx context.Context, a *account, all []*claim) error {
	if len(all) == 0 {
		return nil
	}
	into := &claims{tally: newTally(s.sent, a.source), byHash: map[seriesHash]*claim{}}
	defer into.close()
	var times []pane.Span
	for _, c := range all {
		into.byHash[labels.StableHash(c.labels)] = c
		times = append(times, c.times.Hull())
		// The series' later samples tell whether the receiver has one already.
		if c.isFresh() && c.waits(s.to) {
			times = append(times, pane.Span{From: c.times[0].From, To: s.to.newest()})
		}
	}
	err := s.reread(ctx, a, pane.Spans{pane.Set(times...).Hull()}, matchersOf(all), into)
	if err != nil {
		return err
	}
	byOrigin := map[origin][]*claim{}
	for _, c := range all {
		c.leave(c.walker.skip())
		byOrigin[originOf(c.labels)] = append(byOrigin[originOf(c.labels)], c)
	}
	for from, group := range byOrigin {
		if err == nil {
			err = (&search{shift: s, account: a, tally: into.tally, origin: from}).run(ctx, group)
		}
	}
	for _, c := range all {
		c.settle(a)
	}
	return err
}

func (all *claims) add(_ context.Context, name labels.Labels, samples []series.Sample) error {
	hash := labels.StableHash(name)
	c := all.byHash[hash]
	if c == nil {
		return nil
	}
	c.crowdedOut = c.crowdedOut || len(c.samples) == 0 && all.bytes > claimBytes
	for _, sample := range samples {
		switch {
		case all.had(sample.T, hash):
			c.taken = max(c.taken, sample.T)
		case !c.times.Has(sample.T) || c.crowdedOut:
		case len(c.samples) >= batchSamples && sample.T > c.samples[len(c.samples)-1].T:
			c.times = c.times.Intersect(upTo(sample.T - 1))
		default:
			at, _ := series.Find(c.samples, sample.T)
			c.samples = slices.Insert(c.samples, at, sample)
			all.bytes += sample.Bytes()
		}
	}
	return nil
}

func (all *claims) omit(name labels.Labels) {
	if c := all.byHash[labels.StableHash(name)]; c != nil {
		c.isRenamed = true
	}
}

// leave passes over the first samples, which stay owed.
func (c *claim) leave(count int) {
	c.left = append(c.left, c.samples[:count]...)
	c.samples = c.samples[count:]
}

// countUpTo returns how many of the samples are no later than a time.
func (c *claim) countUpTo(t int64) int {
	count, _ := series.Find(c.samples, t+1)
	return count
}

// settle takes from the debt what is no longer owed.
func (c *claim) settle(a *account) {
	if c.crowdedOut {
		return
	}
	if c.isRenamed {
		a.oweUnread(c.times)
	}
	c.Times = c.Times.Subtract(c.times).Union(spansOf(append(c.left, c.samples...)).Intersect(c.times))
	c.Times = c.Times.Coarsen(0, maxSpans)
	a.changed()
}

// matchersOf selects the series of some claims, and few others.
func matchersOf(all []*claim) []*labels.Matcher {
	common, names := all[0].labels.Map(), map[string]bool{}
	for _, c := range all {
		maps.DeleteFunc(common, func(name, value string) bool { return c.labels.Get(name) != value })
		names[regexp.QuoteMeta(c.labels.Get(model.MetricNameLabel))] = true
	}
	matchers := []*labels.Matcher{eachReplica}
	for name, value := range common {
		if name != replica.Label && name != replica.ShownLabel {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, value))
		}
	}
	anyName, err := labels.NewMatcher(labels.MatchRegexp, model.MetricNameLabel, strings.Join(slices.Sorted(maps.Keys(names)), "|"))
	if len(names) > 1 && err == nil {
		matchers = append(matchers, anyName)
	}
	return matchers
}
