package controller

import (
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// owedPatience is most of the time that an agent waits for the answer. A slower check costs a sender a retry.
const owedPatience = 1700 * time.Millisecond

// owed implements controlapi.Owed. What the member itself owes does not count, since its own copy has that.
// So two writers of a source each wait for the other's receipt, and neither for the end of the loss.
func (w *lossWatch) owed(ctx context.Context, r controlapi.OwedRequest) (reply controlapi.OwedReply, err error) {
	asked := time.Now()
	shared := map[int][]plan.Source{} // by ring
	err = w.replica.peek(func(s *rules.State) {
		for _, source := range r.Sources {
			if !s.Upgraded() || !s.HasOtherWriter(source, r.Member) {
				continue
			}
			origin, known := rawclient.OriginOf(s.Catalog().SourceLabels, source)
			for ring := range w.rings {
				if !known || rawclient.RingOf(w.raw, origin) == ring {
					shared[ring] = append(shared[ring], source)
				}
			}
		}
	})
	if err != nil || len(shared) == 0 {
		return reply, err
	}
	if w.pulsed.Syncs() {
		r.Within = 0 // Terrace's own store is back from a restore in a moment, and has few agents.
	}
	patient, cancel := context.WithTimeout(ctx, owedPatience)
	defer cancel()
	for ring := range shared {
		reply.Unchecked = reply.Unchecked || !w.rings[ring].awaitProbe(patient, asked.Add(-r.Within), owedPatience)
	}
	w.mu.Lock()
	confirmed := w.confirmed
	w.mu.Unlock()
	// The catalog is read last, so it has whatever those probes found.
	err = w.replica.peek(func(s *rules.State) {
		for ring := range shared {
			reply.Losses += s.Ring(ring).LastLoss
		}
		for _, loss := range s.Catalog().Losses {
			owes := func(member string) bool {
				return !confirmed[idOf(loss)][member] && !s.LapsedBy(member, w.exposedSince(loss))
			}
			for _, source := range shared[loss.Ring] {
				if loss.State == plan.Open && s.IsOwed(source, loss, r.Member, owes) {
					reply.Owed = append(reply.Owed, source)
				}
			}
		}
	})
	reply.Owed = slices.Compact(slices.Sorted(slices.Values(reply.Owed)))
	return reply, err
}
