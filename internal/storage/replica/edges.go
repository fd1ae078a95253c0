package replica

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file is the part of a Watch that looks at series. Two rules of the merge look ahead in one, at its edges:
// a follower's marker ends a series at the round that the leader left out (endsAtOmittedRound), and a leader's first
// sample takes back those that filled in just before it (isOwed).

// Tail has the newest stored samples of each copy. Its methods must not wait.
type Tail interface {
	// Latest returns the time of a copy's newest sample, if that is quickly known.
	Latest(stored labels.Labels) (t int64, known bool)
	// Samples returns a copy's samples in a span. Of their values, only markers matter. Some may be lacking before wholeFrom.
	Samples(stored labels.Labels, span pane.Span) (_ []series.Sample, wholeFrom int64)
}

// Unwatched returns how long before its oldest sample a write may change what reads show, though a Watch finds no revision.
// A follower's marker often overtakes the leader's, which is no reason to touch minutes of panes.
func Unwatched(hasMarkers bool) int64 {
	if hasMarkers {
		return flush + 2*jitter
	}
	return 2 * jitter
}

// roster names the replicas of a target, and those of them that lead at a time which a write may change.
type roster struct{ replicas, leaders []string }

func (l *timeline) rosterFrom(t int64) roster {
	var r roster
	for _, w := range l.witnesses {
		r.replicas = append(r.replicas, w.replica)
	}
	for _, led := range l.overlapping(t-backdate, farFuture) {
		r.leaders = withName(r.leaders, led.replica)
	}
	return r
}

func withName(names []string, name string) []string {
	if slices.Contains(names, name) {
		return names
	}
	return append(slices.Clip(names), name)
}

// edgesRevise reports whether a marker or a first sample of a write may change the past. rosterOf reports false for an unknown target.
func edgesRevise(tail Tail, write []series.Series, rosterOf func(target string) (roster, bool)) bool {
	for _, s := range write {
		if len(s.Samples) == 0 || !IsCopy(s.Labels) || IsBeat(s.Labels) || !hasEdge(tail, s) {
			continue
		}
		r, known := rosterOf(keyOf(TargetOf(s.Labels)))
		if !known || r.isRevisedBy(tail, s) {
			return true
		}
	}
	return false
}

// hasEdge reports whether some new samples of a copy have a marker, or one that may not follow another within a lag.
func hasEdge(tail Tail, s series.Series) bool {
	before, known := tail.Latest(s.Labels)
	for _, sample := range s.Samples {
		if !known || sample.Stale() || sample.T <= before || sample.T > before+lag {
			return true
		}
		before = sample.T
	}
	return false
}

func (r roster) isRevisedBy(tail Tail, s series.Series) bool {
	writer := replicaOf(s.Labels)
	span := widen(pane.Span{From: s.Samples[0].T, To: farFuture}, 2*lookback, 0)
	own := readTail(tail, s.Labels, span)
	for _, name := range r.replicas {
		if name == writer {
			continue
		}
		other := readTail(tail, copyBy(name, s.Labels), span)
		for _, sample := range s.Samples {
			if slices.Contains(r.leaders, writer) && mayTakeBack(own, other, sample.T) {
				return true
			}
			if slices.Contains(r.leaders, name) && mayEndEarlier(other, own, sample) {
				return true
			}
		}
	}
	return false
}

// copyBy returns the labels of another replica's copy of the same series.
func copyBy(replica string, stored labels.Labels) labels.Labels {
	further, _, _ := strings.Cut(stored.Get(Label), "/")
	return labels.NewBuilder(stored).Set(Label, further+"/"+replica).Labels()
}

// tailOf is what a Tail has of a copy.
type tailOf struct {
	samples
	wholeFrom int64
	tail      Tail
	stored    labels.Labels
}

func readTail(tail Tail, stored labels.Labels, span pane.Span) tailOf {
	read, wholeFrom := tail.Samples(stored, span)
	return tailOf{samples: read, wholeFrom: wholeFrom, tail: tail, stored: stored}
}

// newest returns the last sample from one time to another, if the tail shows which that is.
func (t tailOf) newest(from, to int64) (series.Sample, bool) {
	return t.samples.newest(max(from, t.wholeFrom), to)
}

// beatsAt reports whether the copy's replica surely has a beat at a time.
func (t tailOf) beatsAt(at int64) bool {
	beats, _ := t.tail.Samples(beatsOf(t.stored), pane.Span{From: at, To: at})
	return len(beats) > 0
}

// mayTakeBack reports whether a follower's sample may have filled in just before a leader's new one. See isOwed.
func mayTakeBack(leader, follower tailOf, t int64) bool {
	if len(leader.between(t-lag, t)) > 0 {
		return false
	}
	mayFillIn := func(s series.Sample) bool {
		return isLive(s) && (follower.wholeFrom > s.T-lag || follower.liveBetween(s.T-lag, s.T-1))
	}
	return follower.wholeFrom > t-skew || slices.ContainsFunc(follower.between(t-skew, t-1), mayFillIn)
}

// mayEndEarlier reports whether a follower's new sample may add or remove a marker before it. See endsAtOmittedRound.
// The tails lack the write, so a sample that follows another of its write may be taken for a change that is none.
func mayEndEarlier(leader, follower tailOf, s series.Sample) bool {
	if follower.wholeFrom > s.T || follower.last(s.T) < len(follower.samples)-1 {
		return true // It is out of order.
	}
	if isLive(s) {
		return false
	}
	last, found := follower.newest(s.T-lookback, s.T)
	if !found || !isLive(last) {
		return !found && follower.wholeFrom > s.T-lookback
	}
	interval := s.T - last.T
	reach := last.T - max(interval, lag)
	led, found := leader.newest(reach, last.T)
	switch {
	case !found && leader.wholeFrom > reach:
		return true
	case found && !isLive(led):
		return false
	case found && led.T >= last.T-interval:
		due := led.T + interval
		return due-jitter < s.T-Unwatched(true) && len(leader.between(last.T+1, due+jitter)) == 0
	default:
		mayHaveInterval := follower.wholeFrom > last.T-lookback || follower.liveBetween(last.T-lookback, last.T-1)
		return mayHaveInterval && !leader.beatsAt(last.T)
	}
}
