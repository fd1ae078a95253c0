package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

// grantMethod is the leader's half of controlapi.Lease. The replica that was asked checks the caller.
var grantMethod = wire.Method[controlapi.LeaseRequest, controlapi.LeaseReply]{Name: "controller/grant"}

// wantedFor is how long a refused request counts as waiting. Senders retry every few seconds.
const wantedFor = time.Minute

// leaseWatch is what a replica has seen of leases. It goes by the monotonic clock, so a step of the wall clock ends no lease.
// Followers watch too, so that a new leader need not begin the wait again. A replica that has just started must.
type leaseWatch struct {
	mu sync.Mutex
	// renewals has the moment when this replica learnt of each holder's last renewal.
	renewals map[string]renewal
	// wanted is when each holder last stood in the way of a member with a lesser name.
	wanted map[string]time.Time
}

type renewal struct {
	serial int64
	at     time.Time
}

// unrenewed returns how long a lease has had its serial at least.
func (w *leaseWatch) unrenewed(member string, serial int64) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.renewals == nil {
		w.renewals = map[string]renewal{}
	}
	if w.renewals[member].serial != serial {
		w.renewals[member] = renewal{serial, time.Now()}
	}
	return time.Since(w.renewals[member].at)
}

// see takes in the renewals of an update that a state has just applied.
func (w *leaseWatch) see(s *rules.State, u store.Update) {
	for _, write := range u.Writes {
		if member, serial, ok := s.Renewal(write); ok {
			w.unrenewed(member, serial)
		}
	}
}

// refused notes that a member waits for rivals, and reports whether it should yield.
// In any circle of waiting members some member waits for one with a greater name, which then yields.
func (w *leaseWatch) refused(member string, rivals []rules.Holder) (yield bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wanted == nil {
		w.wanted = map[string]time.Time{}
	}
	maps.DeleteFunc(w.wanted, func(_ string, at time.Time) bool { return time.Since(at) > wantedFor })
	for _, rival := range rivals {
		if member < rival.Name {
			w.wanted[rival.Name] = time.Now()
		}
	}
	_, yield = w.wanted[member]
	delete(w.wanted, member)
	return yield
}

func (c *controller) lease(ctx context.Context, r controlapi.LeaseRequest) (controlapi.LeaseReply, error) {
	if err := wire.CheckCaller(ctx, wire.Identity{Role: wire.Agent, ID: r.Agent}); err != nil {
		return controlapi.LeaseReply{}, err
	}
	if err := c.takeAgentCall(); err != nil {
		return controlapi.LeaseReply{}, err
	}
	return grantMethod.Call(ctx, c.leader, wire.Peer{}, r)
}

func (c *controller) grant(ctx context.Context, r controlapi.LeaseRequest) (reply controlapi.LeaseReply, err error) {
	var rivals, gone []rules.Holder
	if err := c.replica.peek(func(s *rules.State) { rivals = s.Rivals(r) }); err != nil {
		return reply, err
	}
	for _, rival := range rivals {
		if c.leases.unrenewed(rival.Name, rival.Serial) < controlapi.TakeoverAfter {
			continue
		}
		// An agent that is cut off from the controller keeps its lease for as long as it stores markers.
		newest, err := c.newestMarker(ctx, rival.Name, plan.Position(c.now()-controlapi.TakeoverAfter.Milliseconds()))
		if err != nil {
			return reply, fmt.Errorf("cannot tell whether agent %s is gone: %w", rival.Name, err)
		}
		if newest == 0 {
			gone = append(gone, rival)
		}
	}
	err = c.change(ctx, size{records: 1 + len(r.Notes)}, func(ch *rules.Change) (err error) {
		reply, err = ch.Lease(r, gone)
		return err
	})
	if err != nil {
		return reply, err
	}
	reply.Yield = reply.Holder != nil && c.leases.refused(r.Member, rivals)
	return reply, nil
}

// ageNotes lets go of the notes on groups that nobody has written for hours.
func (c *controller) ageNotes(ctx context.Context) error {
	var groups []controlapi.Group
	if err := c.replica.peek(func(s *rules.State) { groups = s.AgeingNotes() }); err != nil {
		return err
	}
	for some := range slices.Chunk(groups, batchRecords) {
		if err := c.change(ctx, size{records: len(some)}, func(ch *rules.Change) error { ch.AgeNotes(some); return nil }); err != nil {
			return err
		}
	}
	return nil
}
