package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file finds the rounds of a classic histogram that a replica has stored only in part, because one of its queues is
// late or was lost. Beats do not show that, so a read of one bucket looks at the times of all.
//
// A merge leaves those rounds out of each bucket. The buckets then have the same times, and so get the same replica's samples.

// BucketLabel tells the buckets of a classic histogram apart.
const BucketLabel = model.BucketLabel

// Histograms has the copies of some classic histograms' buckets. The zero value is empty.
type Histograms struct {
	byLabels map[string]*classicHistogram
	// key is scratch space.
	key []byte
}

// Add takes in a stored series, if it is the copy of a bucket. It must have its samples in BucketSpan.
func (h *Histograms) Add(stored storage.Series) {
	if found := h.of(stored.Labels()); found != nil {
		found.copies = append(found.copies, stored)
	}
}

// of returns the histogram of a bucket's copy, and nil for any other series.
func (h *Histograms) of(stored labels.Labels) *classicHistogram {
	if !stored.Has(BucketLabel) || !IsCopy(stored) {
		return nil
	}
	h.key = stored.BytesWithoutLabels(h.key, Label, BucketLabel)
	found := h.byLabels[string(h.key)]
	if found != nil {
		return found
	}
	if h.byLabels == nil {
		h.byLabels = map[string]*classicHistogram{}
	}
	found = new(classicHistogram)
	found.partial = sync.OnceValues(found.findPartialRounds)
	h.byLabels[string(h.key)] = found
	return found
}

// withAllBuckets returns a selector that has all the buckets of each histogram of which another has any.
func withAllBuckets(matchers []*labels.Matcher) []*labels.Matcher {
	var wider []*labels.Matcher
	for _, m := range matchers {
		if m.Name != BucketLabel {
			wider = append(wider, m)
		} else if !m.Matches("") {
			wider = append(wider, labels.MustNewMatcher(labels.MatchNotEqual, BucketLabel, ""))
		}
	}
	return wider
}

// wantsBucket reports whether a series satisfies the matchers that withAllBuckets takes out.
func wantsBucket(matchers []*labels.Matcher, name labels.Labels) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == BucketLabel && !m.Matches(name.Get(BucketLabel)) })
}

type classicHistogram struct {
	copies []storage.Series
	// partial returns each replica's partial rounds, in order.
	partial func() (map[string][]partialRound, error)
}

type partialRound struct {
	t int64
	// hasRival is set if another replica had the whole histogram at that time.
	hasRival bool
	// isSuspect is set if what the round lacks was last sent a while ago, within a longest round. That may be gone, so it is never left out.
	isSuspect bool
}

// hiddenTimes returns the times of the rounds that a merge leaves out of a replica's buckets, in order. A nil histogram has none.
// A round that no other replica has or is about to take over stays, so a replica with no partner gets its own answers.
func (h *classicHistogram) hiddenTimes(replica string, line *timeline) ([]int64, error) {
	if h == nil {
		return nil, nil
	}
	partial, err := h.partial()
	var times []int64
	for _, round := range partial[replica] {
		if round.hasRival || !round.isSuspect && line.isAboutToLose(replica, round.t) {
			times = append(times, round.t)
		}
	}
	return times, err
}

// partialTimes returns the times of all a replica's rounds that may lack a bucket, in order. hiddenTimes must have had no error.
func (h *classicHistogram) partialTimes(replica string) (times []int64) {
	if h == nil {
		return nil
	}
	partial, _ := h.partial()
	for _, round := range partial[replica] {
		times = append(times, round.t)
	}
	return times
}

// absentCopies returns an empty copy for each replica that lacks a bucket, and has partial rounds of its histogram.
// A longer read might find that replica's copy, and a merge must not depend on that.
func (h *classicHistogram) absentCopies(found []*copyOf) (absent []*copyOf, _ error) {
	if h == nil || len(found) == 0 {
		return nil, nil
	}
	first := found[0]
	for _, w := range first.line.witnesses {
		if slices.ContainsFunc(found, func(c *copyOf) bool { return c.replica == w.replica }) {
			continue
		}
		hidden, err := h.hiddenTimes(w.replica, first.line)
		if err != nil {
			return nil, err
		}
		if partial := h.partialTimes(w.replica); len(partial) > 0 {
			absent = append(absent, &copyOf{replica: w.replica, line: first.line, acrossTargets: first.acrossTargets, hidden: hidden, partial: partial})
		}
	}
	return absent, nil
}

// hidesAny reports whether a round is left out of the copy from one time to another.
func (c *copyOf) hidesAny(from, to int64) bool {
	return anyIn(c.hidden, pane.Span{From: from, To: to})
}

// bucket has each replica's times and markers, with no values. Buckets that are alike in those count as one.
type bucket map[string]samples

func (h *classicHistogram) findPartialRounds() (map[string][]partialRound, error) {
	buckets, err := h.distinctBuckets()
	if err != nil || len(buckets) < 2 {
		return nil, err
	}
	rounds := map[string][]int64{}
	for _, b := range buckets {
		for replica, sent := range b {
			rounds[replica] = append(rounds[replica], series.Times(sent)...)
		}
	}
	replicas := slices.Collect(maps.Keys(rounds))
	partial := map[string][]partialRound{}
	for replica, times := range rounds {
		slices.Sort(times)
		times = slices.Compact(times)
		for i, t := range times {
			r := round{buckets: buckets, replica: replica, t: t}
			if i > 0 && t-times[i-1] <= longestRound {
				r.pause = t - times[i-1]
			}
			hasRival := slices.ContainsFunc(replicas, func(other string) bool { return other != replica && r.isPartOf(other) })
			if hasRival || r.isPartOf(replica) {
				partial[replica] = append(partial[replica], partialRound{t: t, hasRival: hasRival})
				continue
			}
			r.pause = longestRound
			if slices.ContainsFunc(replicas, r.isPartOf) {
				partial[replica] = append(partial[replica], partialRound{t: t, isSuspect: true})
			}
		}
	}
	return partial, nil
}

// distinctBuckets decodes one bucket after another, and keeps those that are unlike the ones before. Usually that is one.
func (h *classicHistogram) distinctBuckets() ([]bucket, error) {
	byBound := map[string][]storage.Series{}
	for _, c := range h.copies {
		bound := c.Labels().Get(BucketLabel)
		byBound[bound] = append(byBound[bound], c)
	}
	var distinct []bucket
	var it chunkenc.Iterator
	for _, copies := range byBound {
		b := bucket{}
		for _, c := range copies {
			replica := replicaOf(c.Labels())
			it = c.Iterator(it)
			b[replica] = appendTimes(b[replica], it)
			if it.Err() != nil {
				return nil, it.Err()
			}
		}
		if !slices.ContainsFunc(distinct, b.isLike) {
			distinct = append(distinct, b)
		}
	}
	return distinct, nil
}

// appendTimes adds an iterator's samples without their values. A replica has two copies if the labels that name targets were changed.
func appendTimes(times samples, it chunkenc.Iterator) samples {
	var more samples
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		s := sampleAt(it, kind)
		if isLive(s) {
			s = series.Sample{T: s.T}
		}
		more = append(more, s)
	}
	if len(times) == 0 {
		return more
	}
	times = append(times, more...)
	slices.SortFunc(times, func(a, b series.Sample) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.F, b.F)) })
	return times
}

func (b bucket) isLike(other bucket) bool {
	return maps.EqualFunc(b, other, func(own, others samples) bool {
		return slices.EqualFunc(own, others, func(x, y series.Sample) bool { return x.T == y.T && isLive(x) == isLive(y) })
	})
}

// round is what one replica has stored of a histogram at one time.
type round struct {
	buckets []bucket
	replica string
	t       int64
	// pause is the time since the replica's round before, or 0 if it had none in the longest round.
	pause int64
}

// isPartOf reports whether some replica has lately had all of the round's buckets, and one more that the round has not ended.
// Replicas whose buckets merely differ, as when one writes "1" and the other "1.0", are each whole.
func (r round) isPartOf(replica string) bool {
	isShort := false
	for _, b := range r.buckets {
		own, expected := b[r.replica], r.expects(b, replica)
		if own.liveBetween(r.t, r.t) && !expected {
			return false
		}
		isShort = isShort || expected && len(own.between(r.t, r.t)) == 0 && !r.hasDropped(own)
	}
	return isShort
}

// expects reports whether a replica has a bucket as the round is made. The round's own replica may have owed it for a lookback.
func (r round) expects(b bucket, replica string) bool {
	interval := cmp.Or(b[replica].intervalAt(r.t), r.pause, longestRound)
	reach := min(max(r.pause, interval)+flush, longestRound)
	if replica == r.replica {
		reach = max(reach, lookback)
	}
	last, found := b[replica].newest(r.t-reach, r.t)
	return found && isLive(last)
}

// hasDropped reports whether the replica has lately ended one of its buckets, and gone on with others.
func (r round) hasDropped(own samples) bool {
	end, found := own.newest(r.t-longestRound, r.t)
	if !found || isLive(end) {
		return false
	}
	return slices.ContainsFunc(r.buckets, func(b bucket) bool { return b[r.replica].liveBetween(end.T, end.T) })
}
