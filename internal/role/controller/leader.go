package controller

import (
	"context"
	"errors"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	heartbeatEvery = 2 * time.Second
	// takeoverAfter is how long a controller must see the log without a record of its leader, by its own clock.
	takeoverAfter = 10 * time.Second
	// A controller that has not looked for longer than longestStall may have been paused, so its wait starts again.
	longestStall = 3 * time.Second
)

var (
	errNoLeader  = wire.Errorf(wire.NotReady, "no controller leads; one takes over after %v of silence", takeoverAfter)
	errNotLeader = wire.Errorf(wire.NotReady, "another controller has become the leader; try again")
)

// leading returns the copy, and whether it is fresh and names this controller as the leader.
func (c *controller) leading() (*rules.State, bool) {
	state := c.catalogCopy.current()
	return state, state.Leader() == c.self && c.catalogCopy.checkFresh() == nil
}

// uninterruptedTimer is how long a controller has been watching for something without a break.
type uninterruptedTimer struct{ began, last time.Time }

// elapsed returns how long the timer has run. One that was interrupted begins again.
func (v *uninterruptedTimer) elapsed() time.Duration {
	if time.Since(v.last) > longestStall {
		v.began = time.Now()
	}
	v.last = time.Now()
	return time.Since(v.began)
}

// runElection is the duty that writes the leader's heartbeats, or takes its place.
// A controller that no node reaches does neither, so one that they do reach will lead.
func (c *controller) runElection(ctx context.Context) {
	var (
		beat     objectlog.Position
		beatAt   time.Time
		silence  uninterruptedTimer
		calls    uint64
		uncalled uninterruptedTimer
		// A controller that starts may succeed an earlier process with its id at once. It does so only once, in case that is a clone.
		starting = true
	)
	for await.Sleep(ctx, retryAfter) && !c.stopping.Load() {
		state := c.catalogCopy.current()
		if c.catalogCopy.checkFresh() != nil {
			silence = uninterruptedTimer{}
			continue
		}
		if state.Beat() != beat {
			c.appendFailure.Store(nil) // The log takes records.
			beat = state.Beat()
			beatAt = time.Now()
			silence = uninterruptedTimer{}
		}
		leader, silent := state.Leader(), silence.elapsed()
		if c.calls.Load() != calls || len(state.Catalog().Nodes) == 0 {
			calls, uncalled = c.calls.Load(), uninterruptedTimer{}
		}
		patience := takeoverAfter + 3*c.store.Slack() // A heartbeat is put off, written and read.
		unreachable := uncalled.elapsed() >= patience
		var err error
		switch {
		case unreachable:
		case leader == c.self && time.Since(beatAt) >= heartbeatEvery+c.store.Slack(): // Other commits wait behind each.
			err = c.commit(ctx, c.heartbeat)
		case leader == c.self:
		case leader == rules.Leader{}, starting && leader.ID == c.self.ID, silent >= patience:
			err = c.takeOver(ctx, state)
		}
		if err != nil {
			c.warn(ctx, "Cannot write to the catalog's log", err)
			await.Sleep(ctx, heartbeatEvery)
			continue
		}
		starting = false
	}
}

func (c *controller) heartbeat(s *rules.State) ([]byte, error) {
	if s.Leader() != c.self {
		return nil, nil
	}
	return s.Heartbeat()
}

// takeOver makes this controller the leader, unless the one in a state has written since or has been succeeded.
func (c *controller) takeOver(ctx context.Context, silent *rules.State) error {
	layout, err := c.store.Layout(ctx) // The copy is fresh, so the client knows it.
	if err != nil {
		return err
	}
	err = c.change(ctx, func(ch *rules.Change) error {
		if ch.Leader() == silent.Leader() && ch.Beat() == silent.Beat() && !c.stopping.Load() {
			ch.Lead(c.self, layout)
		}
		return nil
	})
	if c.catalogCopy.current().Leader() == c.self {
		c.log.Info("Leading", "after", silent.Leader().ID)
		c.reported.Send()
	}
	return err
}

// resign gives up the lead, so that another controller need not wait for takeoverAfter. It does so only if the store answers at once.
func (c *controller) resign(ctx context.Context) {
	c.stopping.Store(true)
	_, leads := c.leading()
	if !leads {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	c.warn(ctx, "Cannot resign", c.changeAsLeader(ctx, (*rules.Change).Resign))
}

// handler serves one method.
type handler[Request, Reply any] func(context.Context, Request) (Reply, error)

// leaderError is the failure to reach a leader, as opposed to its answer.
type leaderError struct{ error }

func (e leaderError) Unwrap() error { return e.error }

// onLeader returns a handler that has the leader serve a method. It makes one attempt.
func onLeader[Request, Reply any](c *controller, m wire.Method[Request, Reply], serve handler[Request, Reply]) handler[Request, Reply] {
	forward := wire.Method[Request, Reply]{Name: m.Name + "/forwarded"} // It is not passed on again.
	forward.Handle(ownCluster{c}, func(ctx context.Context, request Request) (none Reply, _ error) {
		c.calls.Add(1)
		if c.catalogCopy.current().Leader() != c.self {
			return none, wire.Errorf(notLeader, "%s does not lead", c.self.ID)
		}
		return serve(ctx, request)
	})
	return func(ctx context.Context, request Request) (none Reply, _ error) {
		c.calls.Add(1)
		state := c.catalogCopy.current()
		leader := state.Leader()
		if leader == c.self {
			return serve(ctx, request)
		}
		if leader == (rules.Leader{}) || !isOwn(state) {
			return none, leaderError{errNoLeader}
		}
		// A paused leader would never answer.
		calling, cancel := context.WithCancel(wire.WithStore(ctx, string(state.Store())))
		defer cancel()
		go func() {
			c.catalogCopy.await(calling, func(s *rules.State) bool { return s.Leader() != leader })
			cancel()
		}()
		reply, err := forward.Call(calling, c.node.Transport, wire.Peer{ID: leader.ID, URL: leader.URL}, request)
		_, answered := errors.AsType[*wire.Error](err)
		cannotLead := wire.Is(err, notLeader) || wire.Is(err, wire.OtherStore) || wire.Is(err, wire.Unavailable)
		if err != nil && (!answered || cannotLead) {
			return none, leaderError{wire.Errorf(wire.NotReady, "the leading controller, %s, does not answer: %v", leader.ID, err)}
		}
		return reply, err
	}
}

// notLeader is the answer to a forwarded call that has come to the wrong controller.
const notLeader wire.Code = "not_leader"

// awaitingLeader returns a handler that tries again until a takeover has had its time. The methods are idempotent.
func awaitingLeader[Request, Reply any](c *controller, attempt handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, request Request) (Reply, error) {
		deadline := time.Now().Add(takeoverAfter + storeTimeout + 4*c.store.Slack())
		for {
			reply, err := attempt(ctx, request)
			if !errors.As(err, new(leaderError)) || time.Now().After(deadline) {
				return reply, err
			}
			_, storeErr := c.catalogCopy.read(ctx)
			if storeErr != nil {
				return reply, storeErr
			}
			if !await.Sleep(ctx, 2*retryAfter) {
				return reply, err
			}
		}
	}
}
