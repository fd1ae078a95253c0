package plan

import (
	"slices"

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
	// Short means that some of the writes are in no agent's copy, so the loss will end as a lasting one.
	Short bool `json:"short,omitempty"`
	// Unwatched means that there is no sign of a loss, but that the embedded store may have come back with an older disk.
	// Agents only look for their own markers, which takes seconds, and readers wait for that.
	Unwatched bool `json:"unwatched,omitempty"`
	// Copied means that it has come back with a copy of its folder, or with what may be a snapshot of its disk. An agent that does not look is then warned of.
	Copied bool `json:"copied,omitempty"`
	// Setback means that the catalog may have gone back too. It may then lack agents that wrote, and their claims.
	Setback bool `json:"setback,omitempty"`
	// Ended is when it became lasting or mended. Panes that were made before then may differ from the store.
	Ended int64 `json:"ended,omitempty"`
}

// Setback is a sign that the catalog may have gone back together with a ring of the raw store. The next look at that ring acts on it.
type Setback struct {
	// Since, unless 0, is when the writes began to arrive that the ring is known to have lost.
	Since int64 `json:"since,omitempty"`
}

// MayLackClaims reports whether agents may have acknowledged writes under claims that the catalog has lost, and have yet to make again.
func (c *Catalog) MayLackClaims() bool {
	return len(c.Setbacks) > 0 || slices.ContainsFunc(c.Losses, func(l Loss) bool { return l.Setback && l.State == Open })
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
	// Lasting is a loss, or the oldest part of one, that nobody can mend any more. Answers that reach into it carry a warning.
	Lasting LossState = "lasting"
	// Mended is in no catalog. It is how a reader remembers an overdue loss that has gone, for answers that are as of before then.
	Mended LossState = "mended"
)

// Is reports whether two records are of the same loss.
func (l Loss) Is(other Loss) bool { return l.Ring == other.Ring && l.Arrived.To == other.Arrived.To }

// Lapses reports whether the loss goes even if some agents never answer.
func (l Loss) Lapses() bool { return l.Unwatched && !l.Copied }

// Awaited reports whether the agents still have time to mend the loss.
func (l Loss) Awaited() bool { return l.State == Covered || l.State == Open }

// Warns reports whether answers that reach into the loss must say so. That starts just before reads go on,
// since a stand-in may hear of that before an engine does.
func (l Loss) Warns() bool { return !l.Awaited() || l.State == Open && (l.Silent > 0 || l.Short) }

// MostLate is how long before its arrival at the raw store a sample may be stamped, in milliseconds.
// Agents take one that is 50 hours late, and may send it again 51 hours after that.
const MostLate = 101 * 3600_000

// Samples returns the times that the lost samples may have. Agents take them up to 10 minutes early.
func (l Loss) Samples() pane.Span {
	return pane.Span{From: l.Arrived.From - MostLate, To: l.Arrived.To + 10*60_000}
}
