package store

import (
	"cmp"
	"errors"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	defaultTakeoverAfter = 10 * time.Second
	// defaultNextTakeoverAfter leaves a replay over half of the 45 s or so after which engines refuse instant queries.
	defaultNextTakeoverAfter = 20 * time.Second
)

// Timers pace the upkeep of a node's logs. A zero field means its default.
//
// Their flags are hidden, since other nodes' time limits count on the defaults. Tests of faults shorten them,
// so that a minute meets hundreds of roll-ups, cuts, deletions and takeovers.
type Timers struct {
	// RollUpEvery and CutEvery are those of a samplelog.Config.
	RollUpEvery time.Duration `hidden:""`
	CutEvery    time.Duration `hidden:""`
	// DeleteAfter is that of objectlog.Options.
	DeleteAfter time.Duration `hidden:""`
	// TakeoverAfter is how long an owner must be silent before it loses its log. After a recent takeover it is
	// NextTakeoverAfter, so that a log which kills its owners goes through the nodes more slowly.
	TakeoverAfter     time.Duration `hidden:""`
	NextTakeoverAfter time.Duration `hidden:""`
}

func (t Timers) check() error {
	if min(t.RollUpEvery, t.CutEvery, t.DeleteAfter, t.TakeoverAfter, t.NextTakeoverAfter) < 0 {
		return errors.New("the store's timers must not be negative")
	}
	return nil
}

// takeoverWait returns how long the owner of a log must be silent. One whose port refuses connections has half of that,
// since its process has most likely ended. See journal/decisions/a-refused-port-halves-the-wait.md.
func (t Timers) takeoverWait(status objectlog.Status, portRefuses bool) time.Duration {
	wait := cmp.Or(t.TakeoverAfter, defaultTakeoverAfter)
	if status.Takeovers > 0 {
		wait = cmp.Or(t.NextTakeoverAfter, defaultNextTakeoverAfter)
	}
	if portRefuses {
		return wait / 2
	}
	return wait
}
