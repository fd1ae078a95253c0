package samplelog

import (
	"slices"
	"sort"
	"time"
	"unique"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// spanJoin is how close two sample times must be to lie in one span, in milliseconds.
	spanJoin = 2 * 60 * 1000
	// A header has at most maxChanges sets of metrics, each with at most maxSpans spans.
	// A set of over maxMetrics stands for all metrics.
	maxChanges = 8
	maxSpans   = 64
	maxMetrics = 16 << 10

	// exactHeaders is how many of a source's newest headers are left unmerged.
	exactHeaders = 16
	// An older header covers records that arrived within 1/mergeShare of its age. So a reader
	// that is an hour behind is told of 15 minutes more than it missed, at worst.
	mergeShare = 4
	// headerLife is the age past which all of a source's headers become one.
	headerLife = 51 * time.Hour
)

// entry is the header of one record of a source, or of several consecutive ones.
type entry struct {
	// last is the newest of those records, and writer wrote it.
	last   objectlog.RecordID
	writer unique.Handle[header.Writer]
	// first is the Seq of the oldest, and began is when that was appended.
	first uint64
	began int64
	// period is the lowest that their samples belong to. It is 0 for an import, whose samples were never in the tail.
	period  uint32
	written pane.Changes
	revised pane.Spans
}

// history is the headers of all of a source's records, oldest first.
type history []entry

// after returns the place of the first entry with a record after seq.
func (h history) after(seq uint64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].last.Seq > seq })
}

// thinned returns a copy in which the older entries are merged. A wrong clock can only merge too much, or too little.
func (h history) thinned(now int64) history {
	var out history
	for i, e := range h {
		if i == 0 {
			out = append(out, e)
			continue
		}
		older := &out[len(out)-1]
		age := distance(now, e.last.Time)
		exact := i >= len(h)-exactHeaders
		narrow := distance(e.last.Time, older.began) <= age/mergeShare
		if age < headerLife.Milliseconds() && (exact || !narrow) {
			out = append(out, e)
			continue
		}
		older.last = e.last
		older.writer = e.writer
		older.period = min(older.period, e.period)
		older.written = mergeChanges(older.written, e.written)
		older.revised = joinSpans(older.revised.Union(e.revised))
	}
	return out
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

// describe derives the header of a segment.
func describe(s *segment, dictionary []definition) (written pane.Changes, revised pane.Spans) {
	var metrics pane.Metrics
	hasCopy := false
	for _, ref := range s.refs() {
		d := &dictionary[ref]
		hasCopy = hasCopy || d.isCopy || d.isBeat
		if len(metrics) == 0 || metrics[len(metrics)-1] != d.metric {
			metrics = append(metrics, d.metric)
		}
	}
	var spans pane.Spans
	for _, t := range s.times {
		spans = extendSpans(spans, t)
	}
	spans = joinSpans(spans)
	if hasCopy {
		revised = revisedBy(spans)
	}
	return pane.Changes{{Spans: spans, Metrics: metricSet(metrics)}}, revised
}

// revisedBy returns the times at which samples of an HA replica can change what a read shows.
func revisedBy(spans pane.Spans) pane.Spans {
	touched := make([]pane.Span, len(spans))
	for i, span := range spans {
		touched[i] = span
	}
	return pane.Set(touched...)
}

// extendSpans adds a time that is later than any in spans, in place.
func extendSpans(spans pane.Spans, t int64) pane.Spans {
	last := len(spans) - 1
	if last >= 0 && t-spans[last].To <= spanJoin {
		spans[last].To = t
		return spans
	}
	return append(spans, pane.Span{From: t, To: t})
}

// joinSpans closes the gaps of up to spanJoin, and then the smallest, until at most maxSpans are left.
func joinSpans(spans pane.Spans) pane.Spans {
	if len(spans) < 2 {
		return spans
	}
	widest := int64(spanJoin)
	if len(spans) > maxSpans {
		gaps := make([]int64, len(spans)-1)
		for i := range gaps {
			gaps[i] = spans[i+1].From - spans[i].To
		}
		slices.Sort(gaps)
		widest = max(widest, gaps[len(gaps)-maxSpans])
	}
	joined := pane.Spans{spans[0]}
	for _, span := range spans[1:] {
		last := &joined[len(joined)-1]
		if span.From-last.To <= widest {
			last.To = span.To
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// metricSet sorts some metrics in place, and returns them as a set.
func metricSet(metrics pane.Metrics) pane.Metrics {
	slices.Sort(metrics)
	metrics = slices.Compact(metrics)
	if len(metrics) > maxMetrics {
		return nil
	}
	return slices.Clone(metrics)
}

// unionOfMetrics is pane.Metrics.Union with room for all the metrics of a real host. It returns a or b if it can.
func unionOfMetrics(a, b pane.Metrics) pane.Metrics {
	if len(a) == 0 || len(b) == 0 {
		return nil
	}
	if slices.Equal(a, b) {
		return a
	}
	both := metricSet(slices.Concat(a, b))
	switch len(both) {
	case len(a):
		return a
	case len(b):
		return b
	}
	return both
}

// mergeChanges returns the changes in a or b. Where it must, it merges the two whose oldest times are newest,
// so that a late write of one metric is the last to be mixed with the rest.
func mergeChanges(a, b pane.Changes) pane.Changes {
	merged := slices.Clone(a)
	for _, change := range b {
		same := slices.IndexFunc(merged, func(o pane.Change) bool { return slices.Equal(o.Metrics, change.Metrics) })
		if same >= 0 {
			merged[same].Spans = joinSpans(merged[same].Spans.Union(change.Spans))
			continue
		}
		merged = append(merged, change)
		if len(merged) <= maxChanges {
			continue
		}
		sort.SliceStable(merged, func(i, j int) bool { return merged[i].Spans.Hull().From < merged[j].Spans.Hull().From })
		kept, extra := &merged[maxChanges-1], merged[maxChanges]
		kept.Spans = joinSpans(kept.Spans.Union(extra.Spans))
		kept.Metrics = unionOfMetrics(kept.Metrics, extra.Metrics)
		merged = merged[:maxChanges]
	}
	return merged
}
