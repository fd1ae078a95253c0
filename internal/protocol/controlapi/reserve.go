package controlapi

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// Reserve asks for a turn to write some series to a store that has no conditional write. It replies 0 while another agent
// has a turn with other samples for one of them, and otherwise a key: turns with one key do not contradict each other.
// An agent has one turn at a time, which its next request ends.
var Reserve = wire.Method[ReserveRequest, uint64]{Name: "controller/reserve"}

// DigestBits is how many of a reserved series' bits stand for its samples. The others stand for its labels.
const DigestBits = 24

// ReserveRequest describes a batch. One without series only ends a turn.
type ReserveRequest struct {
	Agent string
	// Sequence rises with each request of a process, so that one which was delayed changes nothing.
	Sequence int64
	// Series are sorted.
	Series []uint64
	Span   pane.Span
	// Life is how long the samples may take to land.
	Life time.Duration
}
