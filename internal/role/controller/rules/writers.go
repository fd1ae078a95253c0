package rules

import (
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// maxWritten bounds the writes that are kept of a member. A ring that loses power begins a new run with each machine that returns.
const maxWritten = 8

// Writers is the record of the members' newest writes. If an agent's disk goes back to a snapshot together with
// the raw store's, neither can tell what that agent wrote since.
type Writers map[string][]Written

// Written is a marker that the raw store has shown.
type Written struct {
	_        struct{} `cbor:",toarray"`
	Position plan.Position
	// Run is that of the marker's ring, as last checked before the marker was read.
	Run int64
	// Seen is when this replica had read it.
	Seen time.Time `cbor:"-"`
}

// Run changes whenever the ring may have lost writes.
func (r Ring) Run() int64 { return r.Started() + r.LastLoss }

// Add notes a member's newest marker. It drops none, since the ring may just have lost the one before.
func (w Writers) Add(member string, newest Written) {
	all := w[member]
	w[member] = append(slices.Clone(all[max(0, len(all)+1-maxWritten):]), newest)
}

// Confirm takes word that a run has lasted until a time. Of a member's writes that were seen in it by then, only the newest is needed.
func (w Writers) Confirm(member string, run int64, until time.Time) {
	confirmed := func(known Written) bool { return known.Run == run && known.Seen.Before(until) }
	all := w[member]
	for i := len(all) - 1; i > 0; i-- {
		if confirmed(all[i]) {
			w[member] = append(slices.DeleteFunc(slices.Clone(all[:i]), confirmed), all[i:]...)
			return
		}
	}
}

// Forget drops the writes from before a time.
func (w Writers) Forget(before int64) {
	old := func(known Written) bool { return int64(known.Position) < before }
	for member, all := range w {
		if !slices.ContainsFunc(all, old) {
			continue
		}
		if w[member] = slices.DeleteFunc(slices.Clone(all), old); len(w[member]) == 0 {
			delete(w, member)
		}
	}
}

// Between reports whether a member has a write between two positions.
func (w Writers) Between(member string, after, before plan.Position) bool {
	return slices.ContainsFunc(w[member], func(known Written) bool { return known.Position > after && known.Position < before })
}

// Writers returns what was last saved of them.
func (s *State) Writers() Writers {
	if s.writers == nil {
		return nil
	}
	return *s.writers
}

// FleetSize counts the members that have a record.
func (s *State) FleetSize() int { return len(s.members) }

// SaveWriters keeps a record for the next leader. The caller must not change it afterwards.
func (c *Change) SaveWriters(w Writers) {
	if c.Current() { // A replica of an earlier release takes an unknown key for damage.
		c.writers = &w
	}
}
