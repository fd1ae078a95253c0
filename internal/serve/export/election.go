package export

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// Cortex and Mimir elect one replica of an HA pair, by when its requests arrive. They answer 202 for the other, and store nothing.
// So those times are owed, for the whole source, until that replica is elected or the other's samples of them are taken.
// The ledger keeps the slots of time in which each pair and each replica has had a sample of the source taken.

const (
	slotLength = 15 * time.Second
	// maxRound is the longest time between two taken samples of a pair at which the other replica's are not missed.
	maxRound = 2 * time.Minute
)

// origin is the replica of an HA pair that a series comes from, or zero. A batch has only one,
// since Cortex and Mimir keep or drop a whole request by its first series.
type origin struct{ cluster, prometheus, replica string }

func originOf(name labels.Labels) origin {
	if !name.Has(replica.ShownLabel) {
		return origin{}
	}
	return origin{name.Get("cluster"), name.Get("prometheus"), name.Get(replica.ShownLabel)}
}

// marks returns what stands for the pair, and for this replica of it, in the ledger.
func (o origin) marks() (pair, own seriesHash) {
	text := fmt.Sprintf("pair %q %q", o.cluster, o.prometheus)
	return xxhash.Sum64String(text), xxhash.Sum64String(text + " " + o.replica)
}

// slotOf returns the start of a time's slot.
func slotOf(t int64) int64 {
	length := slotLength.Milliseconds()
	return t - (t%length+length)%length
}

// oweReplica adds times of all the series that one replica has of the source.
func (a *account) oweReplica(from origin, times pane.Spans) {
	if a.replicas[from] == nil {
		a.replicas[from] = new(debt)
		a.replicas[from].beginWait(a.book.to)
		a.replicas[from].postpone()
	}
	a.replicas[from].add(times)
	a.changed()
}

// replicaWaits reports whether a replica's new samples must follow owed ones.
func (a *account) replicaWaits(from origin) bool {
	d := a.replicas[from]
	return d != nil && len(d.Times) > 0 && d.Times.Hull().To > a.book.to.boundary()
}

// settleReplicas ends the debts of the times that the receiver has from the pair's other replica.
func (r *run) settleReplicas() {
	for _, a := range r.owed.accounts {
		for from, d := range a.replicas {
			covered := d.Times.Intersect(r.takenOfTheOther(a, from, d.Times))
			if len(covered) == 0 {
				continue
			}
			if covered[0].From == d.Times[0].From {
				d.beginWait(r.to)
				d.postpone()
			}
			d.Times = d.Times.Subtract(covered)
			a.changed()
		}
	}
}

// takenOfTheOther returns the times near some others that a taken sample of the pair's other replica follows within maxRound.
// It looks only at the last receiverWindow of those, since the earlier ones have been looked at before.
func (r *run) takenOfTheOther(a *account, from origin, near pane.Spans) pane.Spans {
	pair, own := from.marks()
	var found []pane.Span
	for _, span := range near.Subtract(upTo(near.Hull().To - receiverWindow.Milliseconds())) {
		for slot := slotOf(span.From); slot <= span.To+maxRound.Milliseconds(); slot += slotLength.Milliseconds() {
			at := momentOf(a.source, slot)
			if r.sent.has(at, pair) && !r.sent.has(at, own) {
				found = append(found, pane.Span{From: slot - maxRound.Milliseconds(), To: slot + slotLength.Milliseconds() - 1})
			}
		}
	}
	return pane.Set(found...)
}
