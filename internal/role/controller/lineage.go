package controller

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// newLife names one that this replica begins. It has yet to register, so the catalog has the address that it had before.
func (c *controller) newLife(s *rules.State) string {
	return s.Mark().NextLife(s.Replicas()[c.node.ID] != c.node.URL)
}

// beginLife is the first commit of a replica that has loaded a catalog. It cannot tell whether that came from a backup.
func (c *controller) beginLife(ctx context.Context) error {
	var id string // a commit may be tried again
	return c.commit(ctx, c.catchUp, func(ch *rules.Change) {
		id = cmp.Or(id, c.newLife(ch.State))
		ch.BeginLife(id)
	})
}

// marked is the transport of the controller's own calls, which carry the catalog's mark.
type marked struct {
	*controller
	next wire.Transport
}

func (m marked) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	var papers wire.Papers
	if err := m.replica.peek(func(s *rules.State) { papers.Caller = s.Mark().String() }); err != nil {
		return nil, err
	}
	reply, err := m.next.RoundTrip(wire.Show(ctx, &papers), to, method, request)
	if wire.Is(err, wire.Diverged) { // that is for this replica, and not for the node whose call it passed on
		err = wire.Errorf(wire.Unavailable, "%v", err)
	}
	return reply, err
}

// judging is a wire.Server that serves only the callers whose marks the catalog descends from.
type judging struct {
	*controller
	next wire.Server
}

func (j judging) Serve(method string, handler wire.Handler) {
	if method == clockMethod.Name { // replicas ask that before they can serve
		j.next.Serve(method, handler)
		return
	}
	j.next.Serve(method, func(ctx context.Context, request []byte) ([]byte, error) {
		papers := wire.Shown(ctx)
		theirs, err := lineage.Parse(papers.Caller)
		if err != nil {
			return nil, wire.Errorf(wire.Invalid, "%v", err)
		}
		if err := j.judge(ctx, theirs, papers); err != nil {
			return nil, err
		}
		reply, err := handler(ctx, request)
		if err != nil || strings.HasSuffix(method, forwarded) {
			return reply, err
		}
		// The reply's mark must cover what the reply says, and the copy may have been loaded anew meanwhile.
		return reply, j.judge(ctx, theirs, papers)
	})
}

// judge fails unless the catalog descends from a caller's mark, and puts the catalog's own in the papers.
func (c *controller) judge(ctx context.Context, theirs lineage.Mark, papers *wire.Papers) (err error) {
	if papers.Caller == "" {
		return nil
	}
	verdict := func(s *rules.State) error {
		mine := s.Mark()
		papers.Callee = mine.String()
		switch {
		case mine.Descends(theirs):
			return nil
		case mine.Foreign(theirs) && !s.Succeeds(theirs.Cluster):
			return wire.Errorf(wire.NotReady, "controller %s belongs to another cluster than this node does. Check --controllers, and that the controllers and the raw store "+
				"run on their own disks. If those are gone for good, start the controllers with --replace-store=%.64s to carry on with the new ones", c.node.ID, theirs.Cluster)
		}
		return wire.Errorf(wire.Diverged, "the catalog has lost changes that the caller has seen")
	}
	if cmp.Or(c.replica.peek(func(s *rules.State) { err = verdict(s) }), err) == nil {
		return nil
	}
	if err := c.replaceFor(ctx, theirs.Cluster); err != nil {
		return err
	}
	if err = c.read(ctx, verdict); wire.Is(err, wire.Diverged) { // this replica may only have been behind
		return cmp.Or(c.losses.witness(ctx, theirs), err)
	}
	return err
}

// marker stores a marker of the catalog's position again, for an agent that has missed an earlier one.
func (c *controller) marker(ctx context.Context, _ wire.Empty) (position plan.Position, _ error) {
	if err := c.takeAgentCall(); err != nil {
		return 0, err
	}
	if err := c.read(ctx, func(s *rules.State) error {
		position = s.Catalog().Position
		return nil
	}); err != nil {
		return 0, err
	}
	return position, c.writeMarker(ctx, position)
}

// keepAbandonMarked returns the check that tells the agents which an abandoned catalog lacks. It repeats the marker, which a ring may lose.
func (c *controller) keepAbandonMarked() func(context.Context) error {
	return paced(0, 10*time.Second, time.Minute, func(ctx context.Context) error {
		store, ok := c.raw.(interface {
			MarkAbandoned(context.Context, plan.Position) error
		})
		var at plan.Position
		if err := c.replica.peek(func(s *rules.State) { at = s.Abandoned() }); err != nil || !ok || c.now()-int64(at) > rawclient.AbandonLife.Milliseconds() {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, rawTimeout)
		defer cancel()
		return store.MarkAbandoned(ctx, at)
	})
}
