package plan

import "github.com/pellucid-freight/terrace/internal/model/pane"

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
	// Silent counts the agents that have not confirmed an overdue loss.
	Silent int `json:"silent,omitempty"`
}

// LossState says what a Loss means for readers.
type LossState string

const (
	// Covered is the loss of one replica's copy. The others hide it from readers, and agents restore it.
	Covered LossState = "covered"
	// Open is a loss that reads could show. Reads of the ring are refused.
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

// Samples returns the times that the lost samples may have. Agents take them from 50 hours late to 10 minutes early.
func (l Loss) Samples() pane.Span {
	const minute = 60_000
	return pane.Span{From: l.Arrived.From - 50*60*minute, To: l.Arrived.To + 10*minute}
}
