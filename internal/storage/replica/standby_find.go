package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// Standbys grades the rounds of a follower that samples less often than hourly.
//
// An election looks back for a longest round, so each replica of such a pair would lead in turn, and each round would count twice.
// The log's owner looks back as far as it must, once for each round, and stores which rounds a read is to leave out.
//
// The zero value is ready. Its state only spares a faster target's writes a read of the store.
type Standbys struct {
	// inReach has the newest beat of each replica whose target was found to be fast enough for elections, by the labels of its beats.
	inReach map[string]int64
	// sweepAt is the number of those at which the old ones are next deleted.
	sweepAt int
}

// Grade returns the grades to store with a write, which must have its beats. The store must have all earlier writes of its targets.
// A grade may be of a round long before the write.
func (s *Standbys) Grade(ctx context.Context, store storage.Queryable, write []series.Series) (grades []series.Series, err error) {
	inquiries := s.inquiriesFor(write)
	if len(inquiries) == 0 {
		return nil, nil
	}
	q, err := store.Querier(-farFuture, farFuture)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, q.Close()) }()
	for _, in := range inquiries {
		found, err := in.run(ctx, q)
		if err != nil {
			return nil, err
		}
		grades = append(grades, found...)
		for _, beats := range in.beats {
			s.note(beats, in.isFast)
		}
	}
	return grades, nil
}

// inquiriesFor returns the targets for which a write may have a round that no election can judge.
func (s *Standbys) inquiriesFor(write []series.Series) map[string]*inquiry {
	inquiries := map[string]*inquiry{}
	for _, one := range write {
		if IsPlainBeat(one.Labels) && !s.continues(one) {
			target := TargetOf(one.Labels)
			inquiries[keyOf(target)] = &inquiry{target: target, horizon: farFuture}
		}
	}
	if len(inquiries) == 0 {
		return nil
	}
	for _, one := range write {
		in := inquiries[keyOf(TargetOf(one.Labels))]
		switch {
		case in == nil || !IsCopy(one.Labels) || IsGrade(one.Labels):
		case IsBeat(one.Labels):
			in.beats = append(in.beats, one)
		default:
			in.copies = append(in.copies, one)
		}
	}
	return inquiries
}

// continues takes in some beats, and reports whether each is within a longest round of one that elections can judge.
func (s *Standbys) continues(beats series.Series) bool {
	key := keyOf(beats.Labels)
	newest, known := s.inReach[key]
	for _, b := range beats.Samples {
		if !known || b.T > newest+longestRound || b.T < newest-longestRound {
			return false
		}
		newest = max(newest, b.T)
	}
	s.inReach[key] = newest
	return true
}

// note takes in a replica's beats, once they have been judged.
func (s *Standbys) note(beats series.Series, isFast bool) {
	newest := beats.Samples[len(beats.Samples)-1].T
	if !isFast {
		delete(s.inReach, keyOf(beats.Labels))
		return
	}
	if len(s.inReach) >= s.sweepAt {
		maps.DeleteFunc(s.inReach, func(_ string, t int64) bool { return t < newest-longestRound })
		s.sweepAt = 2*len(s.inReach) + 1
	}
	if s.inReach == nil {
		s.inReach = map[string]int64{}
	}
	s.inReach[keyOf(beats.Labels)] = newest
}

// inquiry is the judging of one target's rounds.
type inquiry struct {
	target labels.Labels
	// beats and copies are what the write has of it.
	beats, copies []series.Series
	// horizon is the last time that is read. A later change to a faster schedule says nothing of these rounds.
	horizon int64
	// line has only witnesses. They have the write's beats too.
	line timeline
	// isFast is set once the target is found to have a schedule that elections can follow.
	isFast bool
}

// run reads twice as far around the write each time, until it has seen enough rounds or all of them.
func (in *inquiry) run(ctx context.Context, q storage.Querier) ([]series.Series, error) {
	written := series.Hull(in.beats)
	for reach := int64(longestRound); ; reach *= 2 {
		span := widen(written, reach, reach)
		span.To = min(span.To, in.horizon)
		err := in.readBeats(ctx, q, span)
		in.isFast = slices.ContainsFunc(in.line.witnesses, func(w *witness) bool { return intervalEnding(w.beats) > 0 })
		if err != nil || in.isFast || in.isGraded() {
			return nil, err
		}
		hasOlder, err := in.hasBeatsBefore(ctx, q, span.From)
		if err != nil {
			return nil, err
		}
		schedules, err := in.readSchedules(ctx, q, span)
		in.isFast = slices.ContainsFunc(schedules, func(s schedule) bool { return s.isFastAt(written.From) })
		if err != nil || in.isFast {
			return nil, err
		}
		// Rounds that were stored with no grades, as by an earlier release, are judged back to the first.
		goesBack := slices.ContainsFunc(schedules, schedule.beginsUnjudged)
		found := judge(schedules, in.line.witnesses)
		if !hasOlder || showIntervals(schedules, written.From) && (!goesBack || len(found) == 0) {
			return in.gradesOf(found), nil
		}
	}
}

func (in *inquiry) matchers() []*labels.Matcher { return targetSet{"": in.target}.matchers() }

func (in *inquiry) readBeats(ctx context.Context, q storage.Querier, span pane.Span) error {
	votes := selectVotes(ctx, q, span, in.matchers())
	defer votes.Release()
	err := votes.load()
	if err != nil {
		return err
	}
	in.line.witnesses, err = votes.of(in.beats[0].Labels).with(in.beats).witnesses(span)
	return err
}

// isGraded reports whether all the write's rounds have been judged already, as when an earlier request had a part of them.
func (in *inquiry) isGraded() bool {
	return !slices.ContainsFunc(in.beats, func(beats series.Series) bool {
		w := in.line.witness(replicaOf(beats.Labels))
		return slices.ContainsFunc(beats.Samples, func(b series.Sample) bool { return !w.isJudgedIn(b.T, b.T) })
	})
}

func (in *inquiry) hasBeatsBefore(ctx context.Context, q storage.Querier, t int64) (bool, error) {
	if t <= -farFuture {
		return false, nil
	}
	hints := &storage.SelectHints{Start: -farFuture, End: t - 1, Func: labelsOnly, Limit: 1}
	set := q.Select(ctx, false, hints, and(in.matchers(), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, BeatName))...)
	return set.Next(), set.Err()
}

// standIns returns enough of the write's series to have a sample of each of its rounds. It prefers those that are likely to last:
// `up`, and then those with the fewest labels.
func (in *inquiry) standIns() (chosen []labels.Labels) {
	rank := func(s series.Series) int {
		if s.Labels.Get(model.MetricNameLabel) == upName {
			return 0
		}
		return s.Labels.Len()
	}
	slices.SortFunc(in.copies, func(a, b series.Series) int { return cmp.Or(rank(a)-rank(b), labels.Compare(a.Labels, b.Labels)) })
	covered := map[int64]bool{}
	for _, one := range in.copies {
		before := len(covered)
		for _, s := range one.Samples {
			if isLive(s) {
				covered[s.T] = true
			}
		}
		name := Shown(one.Labels)
		isChosen := slices.ContainsFunc(chosen, func(other labels.Labels) bool { return labels.Equal(name, other) })
		if len(covered) > before && !isChosen && len(chosen) < mostGroups {
			chosen = append(chosen, name)
		}
	}
	return chosen
}

func (in *inquiry) readSchedules(ctx context.Context, q storage.Querier, span pane.Span) (schedules []schedule, _ error) {
	for _, name := range in.standIns() {
		s := schedule{}
		isOfName := func(stored labels.Labels) bool { return labels.Equal(Shown(stored), name) }
		add := func(one series.Series) {
			w := in.line.witness(replicaOf(one.Labels))
			if len(w.beats) > 0 && isOfName(one.Labels) {
				s[w] = append(s[w], one.Samples...)
			}
		}
		err := visitCopies(ctx, q, span, targetSet{"": name}.matchers(), isOfName, add)
		if err != nil {
			return nil, err
		}
		for _, one := range in.copies {
			add(one)
		}
		for w, own := range s {
			own = slices.DeleteFunc(own, series.Sample.Stale)
			slices.SortFunc(own, func(a, b series.Sample) int { return cmp.Compare(a.T, b.T) })
			s[w] = slices.CompactFunc(own, func(a, b series.Sample) bool { return a.T == b.T })
		}
		schedules = append(schedules, s)
	}
	return schedules, nil
}

// visitCopies decodes, one at a time, the copies in a span that have some labels and pass a test. Those labels may be few,
// so the test comes first. The samples are valid only during the visit.
func visitCopies(ctx context.Context, q storage.Querier, span pane.Span, matchers []*labels.Matcher, isWanted func(labels.Labels) bool, visit func(series.Series)) error {
	set := q.Select(ctx, false, &storage.SelectHints{Start: span.From, End: span.To}, and(matchers, onlyCopies)...)
	var decoded []series.Sample
	var it chunkenc.Iterator
	for set.Next() {
		name := set.At().Labels()
		if !IsCopy(name) || !isWanted(name) {
			continue
		}
		decoded, it = decoded[:0], set.At().Iterator(it)
		for kind := it.Seek(span.From); kind != chunkenc.ValNone && it.AtT() <= span.To; kind = it.Next() {
			decoded = append(decoded, sampleAt(it, kind))
		}
		if it.Err() != nil {
			return it.Err()
		}
		visit(series.Series{Labels: name.Copy(), Samples: decoded})
	}
	return set.Err()
}

// showIntervals reports whether some replica has two gaps of each schedule before a time. One of them may be an outage.
func showIntervals(schedules []schedule, t int64) bool {
	return !slices.ContainsFunc(schedules, func(s schedule) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(s)), func(own samples) bool {
			return len(own.between(math.MinInt64, t)) > firstWithTwoGaps
		})
	})
}

func (in *inquiry) gradesOf(found map[verdict][]int64) (grades []series.Series) {
	for v, times := range found {
		grades = append(grades, v.grade.on(copyBy(v.replica, in.beats[0].Labels), times))
	}
	slices.SortFunc(grades, func(a, b series.Series) int { return labels.Compare(a.Labels, b.Labels) })
	return grades
}

// MayStandBy reports whether a stored series is a copy with no two samples within a longest round. Standbys need no others.
func MayStandBy(one series.Series) bool {
	for i := 1; i < len(one.Samples); i++ {
		if one.Samples[i].T-one.Samples[i-1].T <= longestRound {
			return false
		}
	}
	return len(one.Samples) > 0 && IsCopy(one.Labels) && !IsBeat(one.Labels)
}
