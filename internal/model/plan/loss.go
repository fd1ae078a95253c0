package plan

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// Loss records that a ring of the raw store may have lost writes that it had acknowledged, as when its machines lose
// power or its folder is restored from a backup. It stays in the catalog until every agent has sent those writes again.
type Loss struct {
	// Ring counts from 0. A store without rings is ring 0.
	Ring int `json:"ring"`
	// Arrived is when those writes reached the store, in whole seconds. Its end tells one of a ring's losses from another.
	Arrived pane.Span `json:"arrived"`
	// Noticed is when the loss was recorded.
	Noticed int64 `json:"noticed"`
	// Machine is the one that restarted, if it was alone.
	Machine string    `json:"machine,omitempty"`
	State   LossState `json:"state"`
	// Silent counts the agents that have not confirmed a loss that is overdue, or about to be.
	Silent int `json:"silent,omitempty"`
	// Sources, unless empty, has all that the agents which have yet to confirm the loss may have written. The rest is whole again.
	Sources []Source `json:"sources,omitempty"`
	// SourceLabels are those that Sources go by.
	SourceLabels SourceLabels `json:"source_labels,omitempty"`
}

// LossState says what a Loss means for readers.
type LossState string

const (
	// Covered is the loss of one replica's copy. The others hide it from readers, and agents restore it.
	Covered LossState = "covered"
	// Open is a loss that reads could show. Those that may touch it are refused.
	Open LossState = "open"
	// Overdue is an open loss that some agents have not mended in time. They may never come back, so reads go on,
	// and answers that reach into it carry a warning.
	Overdue LossState = "overdue"
	// Lasting is the part of a loss that was older than what agents must keep. Answers that reach into it carry a warning.
	Lasting LossState = "lasting"
)

// Is reports whether two records are of the same loss.
func (l Loss) Is(other Loss) bool { return l.Ring == other.Ring && l.Arrived.To == other.Arrived.To }

// Awaited reports whether the agents still have time to mend the loss.
func (l Loss) Awaited() bool { return l.State == Covered || l.State == Open }

// Warns reports whether answers that reach into the loss must say so. Before that, reads that could show it are refused.
func (l Loss) Warns() bool { return !l.Awaited() || l.State == Open && l.Silent > 0 }

// Touches reports whether a read with some selectors may meet what is still missing. A read without any may meet everything.
func (l Loss) Touches(selectors [][]*labels.Matcher) bool {
	return len(l.Sources) == 0 || len(selectors) == 0 || slices.ContainsFunc(selectors, func(selector []*labels.Matcher) bool {
		return slices.ContainsFunc(l.Sources, func(source Source) bool { return l.SourceLabels.mayMatch(source, selector) })
	})
}

// mayMatch reports whether a series of a source can satisfy a selector. Such a series has the label that names its source,
// and none of those before it. Nothing is known of its other labels.
func (l SourceLabels) mayMatch(source Source, selector []*labels.Matcher) bool {
	name, value := source.Label()
	absent := l
	if source != Unlabelled {
		absent = l[:max(slices.Index(l, name), 0)]
	}
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		return m.Name == name && !m.Matches(value) || slices.Contains(absent, m.Name) && !m.Matches("")
	})
}

// Samples returns the times that the lost samples may have. Agents take them from 50 hours late to 10 minutes early.
func (l Loss) Samples() pane.Span {
	const minute = 60_000
	return pane.Span{From: l.Arrived.From - 50*60*minute, To: l.Arrived.To + 10*minute}
}
