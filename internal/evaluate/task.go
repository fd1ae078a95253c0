package evaluate

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"github.com/pellucid-freight/terrace/internal/pane"
	"github.com/pellucid-freight/terrace/internal/samples"
)

// series is the one that a scan is at.
type series struct {
	labels labels.Labels
	// sourceLabel is the label that names its source.
	sourceLabel string
	run         samples.Run

	dropped    labels.Labels
	hasDropped bool
}

// nameless returns the labels that are left when PromQL drops the metric name.
func (s *series) nameless() labels.Labels {
	if !s.hasDropped {
		s.dropped, s.hasDropped = s.labels.DropReserved(schema.IsMetadataLabel), true
	}
	return s.dropped
}

// task is one leaf at some times. Jobs that need the same share one.
type task struct {
	*selector
	// pipeline is nil if the feeds take the samples themselves.
	pipeline *pipeline
	times    []int64
	// span is the samples that the task needs, and core those of them that are in every window.
	span, core pane.Span
	feeds      []feed

	// watch is set if two series may have the same labels once their names are dropped, which is an
	// error in PromQL. outputs then lists where each series is present.
	watch   bool
	outputs []output
}

type output struct {
	hash     uint64
	from, to int32
}

// feed takes the series of a task to one leaf of one job.
type feed struct {
	job  *job
	leaf int
}

// wanted reports whether any job still waits for the task.
func (t *task) wanted() bool {
	for _, f := range t.feeds {
		if f.job.err == nil {
			return true
		}
	}
	return false
}

func (t *task) fail(err error) {
	for _, f := range t.feeds {
		f.job.fail(err)
	}
}

func (t *task) need(d *samples.Digest) samples.Need {
	switch p := t.pipeline; {
	case d.Span.To < t.span.From || d.Span.From > t.span.To:
		return samples.NeedNothing
	case d.Span.From >= t.core.From && d.Span.To <= t.core.To && p != nil && p.kernel != nil && p.kernel.outlined != nil && p.kernel.outlined(d, p.strict):
		return samples.NeedOutline
	default:
		return samples.NeedSamples
	}
}

// take evaluates one series and feeds it on.
func (t *task) take(s *series, m *machine) {
	p := t.pipeline
	if p == nil {
		if run := s.run.Within(t.span); !run.Span().Empty() {
			for _, f := range t.feeds {
				f.job.takeSamples(f.leaf, s, &run)
			}
		}
		return
	}
	if m.evaluate(p, &s.run, t.times); !m.narrow() {
		return
	}
	ls := s.labels
	if p.dropsName {
		ls = s.nameless()
	}
	if t.watch {
		t.outputs = append(t.outputs, output{ls.Hash(), int32(m.from), int32(m.to)})
	}
	for _, step := range p.steps {
		step.apply(&m.column)
	}
	if m.narrow() {
		for _, f := range t.feeds {
			f.job.takeColumn(f.leaf, s, ls, t.times, &m.column)
		}
	}
}

// finish leaves undecided the times at which two series may have had the same labels.
func (t *task) finish() {
	slices.SortFunc(t.outputs, func(a, b output) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.from, b.from)) })
	var before output
	for _, o := range t.outputs {
		if o.hash != before.hash {
			before = o
			continue
		}
		if to := min(o.to, before.to); o.from < to {
			for _, f := range t.feeds {
				f.job.undecide(f.leaf, pane.Span{From: t.times[o.from], To: t.times[to-1]})
			}
		}
		before.to = max(before.to, o.to)
	}
	t.outputs = nil
}
