package header

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

const (
	// CheckInterval is how often an agent asks each of its logs what that has lost.
	CheckInterval = time.Minute
	// IdleCheckInterval takes its place while the agent writes nothing to the log.
	IdleCheckInterval = 15 * time.Second
	// NoticeWithin is how soon after a log's return any running agent has shown it a position, by a write or a check.
	NoticeWithin = 3 * IdleCheckInterval
	// CallWithin is how long an owner waits for the agents that its log has no record of. Any that runs has called by then.
	CallWithin = 2 * CheckInterval
	// MaxOwedSpans bounds a Debt's Times.
	MaxOwedSpans = 16
)

// Debt is what an agent tells a log's owner about the samples that it has to send again.
type Debt struct {
	Agent string
	// Owes says that the agent has samples which the log lacks.
	Owes bool `cbor:",omitempty"`
	// Times covers those samples, in at most MaxOwedSpans.
	Times pane.Spans `cbor:",omitempty"`
	// Sources has the HashSource of each of their sources. If it is empty, they may be of any.
	Sources []uint32 `cbor:",omitempty"`
	// Settled has the ids of the open gaps for which the agent has sent back all that it has.
	Settled []string `cbor:",omitempty"`
	// Short says that the log has lost samples of which the agent could keep no copy.
	Short    bool     `cbor:",omitempty"`
	Lifetime Lifetime `cbor:",omitzero"`
}

// Lifetime says when an agent's copy was there to take its writes. All its times are by the store's clock.
type Lifetime struct {
	// Began is when the copy was last empty. It is 0 for the copy of an earlier release.
	Began int64 `cbor:"1,keyasint,omitempty"`
	// Recalled is when the log told the agent of all that it had written before then, or 0.
	Recalled int64 `cbor:"2,keyasint,omitempty"`
	// Absences has at most MaxOwedSpans in which the agent seems to have been down.
	// If it wrote at such a time, its disk has gone back, or it ended during that write.
	Absences pane.Spans `cbor:"3,keyasint,omitempty"`
	// RecallsSince is a time after which the agent could ask the log about each absence, and about all before Began.
	// It is 0 for an agent that never does.
	RecallsSince int64 `cbor:"4,keyasint,omitempty"`
	// Checked is when the log told it of all that it had written in the absences before then, or 0.
	// CheckedBefore is its value before that.
	Checked       int64 `cbor:"5,keyasint,omitempty"`
	CheckedBefore int64 `cbor:"6,keyasint,omitempty"`
}

// CouldRecallAt reports whether the agent would have asked the log what it had missed, had it started at some time.
func (l Lifetime) CouldRecallAt(start int64) bool {
	return l.RecallsSince != 0 && start > l.RecallsSince
}

// Author is an aggregator's word that an agent has written a source.
type Author struct {
	Agent string
	// Source is its HashSource.
	Source uint32
	// Wrote is when the agent last wrote any source, or 0 if that is not known.
	Wrote int64
	// Newest is the time of the source's newest sample.
	Newest int64
}

// HashSource shortens a source's name for a Debt.
func HashSource(source plan.Source) uint32 { return crc32.ChecksumIEEE([]byte(source)) }

// Mending is what an unmended gap waits for.
type Mending struct {
	// Agents are the sorted ids of those that have yet to say that they owe nothing.
	Agents []string `json:"agents"`
	// Short are those of Agents that never will, since they lack some of the samples.
	Short []string `json:"short,omitempty"`
	// Elsewhere are the sorted ids of those that other logs wait for after the same loss.
	Elsewhere []string `json:"elsewhere,omitempty"`
	// Listening says that the owner has served the gap for less than CallWithin, or has yet to hear from the other logs.
	Listening bool `json:"listening"`
}

// Awaited returns Agents and Elsewhere together, sorted.
func (m Mending) Awaited() []string {
	all := slices.Concat(m.Agents, m.Elsewhere)
	slices.Sort(all)
	return slices.Compact(all)
}
