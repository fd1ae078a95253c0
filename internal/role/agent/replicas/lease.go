package replicas

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

const (
	renewEvery = 20 * time.Second
	// lasts is how long after a renewal or a marker the agent trusts its lease. The rest of the
	// controller's wait is for a write that is under way, and for clocks that differ.
	lasts = controlapi.TakeoverAfter - 30*time.Second
	// idleAfter is how long a group goes unwritten before it is left to other agents.
	idleAfter = 5 * time.Minute
	// refusalLasts spares the controller the retries of a sender's many queues.
	refusalLasts = time.Second
	callTimeout  = 4 * time.Second
)

var errLapsed = errors.New("the agent must renew its lease on replicated senders at the controller; retry")

// tenure numbers one unbroken time of holding a group, in which no other agent has written it.
type tenure uint32

type holding struct {
	tenure tenure
	// used is the last write, and writes counts those under way.
	used   time.Time
	writes int
	// asked means that the agent knows what the last holder has left, which is in note until it is used.
	asked bool
	note  *controlapi.Note
}

// lease is the agent's side of controlapi.Lease.
type lease struct {
	env Env
	// calling is held across each call, and the changes that follow from its reply.
	calling await.Gate
	// wanted wakes Run.
	wanted await.Signal

	mu   sync.Mutex
	held map[controlapi.Group]*holding
	// dropping are the groups that the controller may still list. One may be written again only after it is taken again.
	dropping map[controlapi.Group]bool
	// unsure means that the controller may list groups that are in neither.
	unsure  bool
	serial  int64
	tenures tenure
	// untold has the notes that the controller may lack. unheard means that the last call failed, or that its notes were not kept.
	untold  map[controlapi.Group][]byte
	unheard bool
	// until is when the lease lapses. Both of its clocks count: the monotonic one stops in a suspended machine.
	until, untilWall time.Time
	// refusal is the last one, at refusedAt, of a call for the groups in refused.
	refusal   error
	refusedAt time.Time
	refused   []controlapi.Group
}

func newLease(env Env) *lease {
	return &lease{
		env: env, calling: await.NewGate(1), wanted: await.NewSignal(),
		held: map[controlapi.Group]*holding{}, dropping: map[controlapi.Group]bool{}, untold: map[controlapi.Group][]byte{},
	}
}

func (l *lease) resume() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsure = true
	l.wanted.Send()
}

// inherit takes a group to be held since an earlier process. The first reply ends that tenure if it is not so.
func (l *lease) inherit(id controlapi.Group) tenure {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tenures++
	l.held[id] = &holding{tenure: l.tenures, used: time.Now(), asked: true}
	l.wanted.Send()
	return l.tenures
}

// holds reports whether a tenure goes on.
func (l *lease) holds(id controlapi.Group, t tenure) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held[id] != nil && l.held[id].tenure == t
}

// isReady reports whether a group can be written without a call, while the lease is valid. The caller holds mu.
func (l *lease) isReady(id controlapi.Group) bool { return l.held[id] != nil && l.held[id].asked }

func (l *lease) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.held)+len(l.dropping) == 0 && !l.unsure
}

// isValid reports whether no other agent can have taken over. The caller holds mu.
//
// The controller ends no lease whose member has a recent marker, so writes keep it alive while the controller
// is down. But a marker cannot revive it: another agent may have taken over before that was stored.
func (l *lease) isValid() bool {
	now, wall := time.Now(), l.env.Clock().Round(0)
	if !now.Before(l.until) || !wall.Before(l.untilWall) {
		l.until = time.Time{}
		return false
	}
	if marked := l.env.Marked(); !marked.After(wall) && marked.Add(lasts).After(l.untilWall) {
		l.until, l.untilWall = now.Add(lasts-wall.Sub(marked)), marked.Add(lasts)
	}
	return true
}

func (l *lease) check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isValid() {
		return errLapsed
	}
	return nil
}

// enter returns once the agent holds each of the groups, which it then keeps until leave. Only a write that has
// a new group, or finds the lease lapsed, waits for the controller.
func (l *lease) enter(ctx context.Context, groups []controlapi.Group) (tenures []tenure, leave func(), err error) {
	if tenures, leave = l.tryEnter(groups); leave != nil {
		return tenures, leave, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := l.calling.Enter(ctx); err != nil {
		return nil, nil, errLapsed
	}
	defer l.calling.Leave()
	// After a lapse, the first call finds which groups were lost, and the second asks for them.
	for {
		if tenures, leave = l.tryEnter(groups); leave != nil {
			return tenures, leave, nil
		}
		if err := l.call(ctx, groups); err != nil {
			return nil, nil, err
		}
	}
}

// tryEnter is enter without the controller. leave is nil if that takes a call.
func (l *lease) tryEnter(groups []controlapi.Group) (tenures []tenure, leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isValid() || slices.ContainsFunc(groups, func(g controlapi.Group) bool { return !l.isReady(g) }) {
		return nil, nil
	}
	entered, tenures := make([]*holding, len(groups)), make([]tenure, len(groups))
	for i, g := range groups {
		entered[i], tenures[i] = l.held[g], l.held[g].tenure
		entered[i].writes++
	}
	return tenures, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		now := time.Now()
		for _, g := range entered {
			g.used, g.writes = now, g.writes-1
		}
		l.isValid() // The write's marker extends the lease.
	}
}

// renew gives up idle groups, and extends the lease on the others.
func (l *lease) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if l.isEmpty() {
		return nil
	}
	if err := l.calling.Enter(ctx); err != nil {
		return err
	}
	defer l.calling.Leave()
	// While the controller is down a group could not be had again, so only a renewal is followed by a drop.
	if err := l.call(ctx, nil); err != nil {
		return err
	}
	l.tellAll(ctx)
	return l.drop(ctx, idleAfter)
}

// drop gives up the groups that have not been written for a time. The caller holds the calling gate.
func (l *lease) drop(ctx context.Context, idle time.Duration) error {
	l.mu.Lock()
	for id, g := range l.held {
		if g.writes == 0 && time.Since(g.used) >= idle {
			delete(l.held, id)
			l.dropping[id] = true
		}
	}
	none := len(l.dropping) == 0
	l.mu.Unlock()
	if none {
		return nil
	}
	return l.call(ctx, nil)
}

// call renews the lease, and takes those of the groups that it lacks. The caller holds the calling gate.
func (l *lease) call(ctx context.Context, groups []controlapi.Group) error {
	l.mu.Lock()
	take := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(groups))), l.isReady)
	request := controlapi.LeaseRequest{Take: take, Drop: slices.Sorted(maps.Keys(l.dropping)), Serial: l.serial, Notes: l.someUntold()}
	if time.Since(l.refusedAt) < refusalLasts && slices.ContainsFunc(take, func(g controlapi.Group) bool { return contains(l.refused, g) }) {
		defer l.mu.Unlock()
		return l.refusal
	}
	l.unsure = true // The reply may be lost.
	l.mu.Unlock()
	l.wanted.Send()

	sent, sentWall := time.Now(), l.env.Clock().Round(0)
	reply, err := l.env.Lease(ctx, request)
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unheard = true
		return fmt.Errorf("a sender with replicas needs a lease from the controller; retry, and check the controller: %w", err)
	}

	l.mu.Lock()
	l.serial, l.unsure, l.until, l.untilWall = reply.Serial, false, sent.Add(lasts), sentWall.Add(lasts)
	maps.DeleteFunc(l.held, func(g controlapi.Group, _ *holding) bool { return !contains(reply.Held, g) })
	maps.DeleteFunc(l.dropping, func(g controlapi.Group, _ bool) bool {
		return !contains(reply.Held, g) || reply.Holder == nil && contains(take, g)
	})
	for _, g := range reply.Held {
		if l.held[g] == nil && !l.dropping[g] {
			l.tenures++
			l.held[g] = &holding{tenure: l.tenures, used: sent}
		}
	}
	for _, g := range take {
		if h := l.held[g]; h != nil && !h.asked && reply.Holder == nil {
			if note, ok := reply.Notes[g]; ok {
				h.note = &note
			}
			h.asked = true
		}
	}
	maps.DeleteFunc(l.untold, func(g controlapi.Group, body []byte) bool {
		return l.held[g] == nil || reply.Noted && bytes.Equal(body, request.Notes[g])
	})
	// The first request of a process has no serial, and the next will do better.
	l.unheard = len(request.Notes) > 0 && !reply.Noted && (request.Serial != 0 || reply.Serial == 0)
	if h := reply.Holder; h != nil {
		err = fmt.Errorf("agent %s (%s) takes the writes of this group of replicas; point all of them at that agent. "+
			"This one takes over once that one has been gone for 2 minutes. Senders that are not replicas of each other must differ in one of the labels %v",
			h.Name, h.URL, l.env.Group)
		l.refusal, l.refusedAt, l.refused = err, time.Now(), take
	}
	l.mu.Unlock()
	if reply.Yield {
		return errors.Join(err, l.drop(ctx, 0))
	}
	return err
}

func contains(sorted []controlapi.Group, g controlapi.Group) bool {
	_, found := slices.BinarySearch(sorted, g)
	return found
}
