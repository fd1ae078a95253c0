package replica

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// This file is the part of a Watch that looks at series. One rule of the merge looks ahead in a series, at its end:
// a follower's marker ends it at the round that the leader left out. See endsAtOmittedRound.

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

// leadersFrom names the replicas that lead at any time which a write may change, given its oldest sample.
func (l *timeline) leadersFrom(oldest int64) []string {
	var names []string
	for _, t := range l.overlapping(oldest-backdate, farFuture) {
		names = append(names, t.replica)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// edgesRevise reports whether a write may change where a series ends in the past. leadersOf reports false for an unknown target.
func edgesRevise(tail Tail, write []series.Series, leadersOf func(target string) ([]string, bool)) bool {
	for _, s := range write {
		if len(s.Samples) == 0 || !IsCopy(s.Labels) || IsBeat(s.Labels) || !mayHaveEdge(tail, s) {
			continue
		}
		leaders, known := leadersOf(keyOf(TargetOf(s.Labels)))
		if !known || slices.ContainsFunc(leaders, func(leader string) bool { return mayMoveEnd(tail, s, leader) }) {
			return true
		}
	}
	return false
}

// mayHaveEdge reports whether some new samples of a copy have a marker, or may come before one.
func mayHaveEdge(tail Tail, s series.Series) bool {
	latest, known := tail.Latest(s.Labels)
	return !known || s.Samples[0].T <= latest || slices.ContainsFunc(s.Samples, series.Sample.Stale)
}

func mayMoveEnd(tail Tail, s series.Series, leader string) bool {
	if leader == replicaOf(s.Labels) {
		return false
	}
	span := widen(pane.Span{From: s.Samples[0].T, To: farFuture}, 2*lookback, 0)
	own, leaders := readTail(tail, s.Labels, span), readTail(tail, copyBy(leader, s.Labels), span)
	return slices.ContainsFunc(s.Samples, func(sample series.Sample) bool { return mayEndEarlier(leaders, own, sample) })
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
