package lineage

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

var (
	errForsaken = wire.Errorf(wire.Unavailable, "the catalog has lost changes that this node had seen, so the node is starting again; retry shortly")
	errDiverged = wire.Errorf(wire.Unavailable, "the two nodes go by different histories of the catalog, as after a restore; this ends once both have reached a controller")
	errCopy     = wire.Errorf(wire.Unavailable, "the node at this address has not heard from its own controllers that the catalog has moved; they are out of its reach, or run another copy of it")
	errForeign  = wire.Errorf(wire.Unavailable, "the node at this address belongs to another cluster")
)

// Transport returns t with the node's mark on every call.
func (k *Tracker) Transport(t wire.Transport) wire.Transport { return transport{k, t} }

type transport struct {
	*Tracker
	next wire.Transport
}

func (t transport) RoundTrip(ctx context.Context, to wire.Peer, method string, request []byte) ([]byte, error) {
	sent, err := t.show()
	if err != nil {
		return nil, err
	}
	papers := &wire.Papers{Caller: sent.String()}
	reply, err := t.next.RoundTrip(wire.Show(ctx, papers), to, method, request)
	if err != nil && !wire.Is(err, wire.Diverged) {
		return nil, err
	}
	theirs, unreadable := Parse(papers.Callee)
	switch server, _, _ := strings.Cut(method, "/"); {
	case unreadable != nil:
		err = unreadable
	case wire.Role(server) == wire.Controller:
		err = t.heed(sent, theirs, err)
	case wire.Role(server) != wire.Agent: // an agent has checked the call, and is not trusted to move its caller on
		err = cmp.Or(err, t.meet(theirs))
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// Server returns s with a check of every caller's mark.
func (k *Tracker) Server(s wire.Server) wire.Server { return server{k, s} }

type server struct {
	*Tracker
	next wire.Server
}

func (s server) Serve(method string, handler wire.Handler) {
	s.next.Serve(method, func(ctx context.Context, request []byte) ([]byte, error) {
		papers := wire.Shown(ctx)
		theirs, err := Parse(papers.Caller)
		if err != nil {
			return nil, wire.Errorf(wire.Invalid, "%v", err)
		}
		if err := s.vet(ctx, theirs); err != nil {
			return nil, err
		}
		if err := s.meet(theirs); err != nil {
			return nil, err
		}
		papers.Callee = s.current().String() // for a reply that begins early
		reply, err := handler(ctx, request)
		// The handler may have gone by a newer catalog.
		mine, forsaken := s.show()
		papers.Callee = mine.String()
		return reply, cmp.Or(forsaken, err)
	})
}

func (k *Tracker) show() (Mark, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.next != nil {
		return Mark{}, errForsaken
	}
	return k.record.Mark, nil
}

// vet fails if a caller's catalog has moved to other addresses, until the node's own controllers have confirmed that.
// It may be a copy of the cluster, as in a restore drill, whose catalog still lists this node.
func (k *Tracker) vet(ctx context.Context, theirs Mark) error {
	unconfirmed := func() bool { return theirs.movesOn(k.current().Mark) }
	if !unconfirmed() {
		return nil
	}
	if err := k.vetting.Enter(ctx); err != nil {
		return err
	}
	defer k.vetting.Leave()
	if unconfirmed() && (k.vetted.life != theirs.life() || time.Since(k.vetted.at) >= vetAgainAfter) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), vetTimeout)
		defer cancel()
		if _, err := controlapi.Ask(ctx, k.Controller, controlapi.Store, wire.Empty{}); err != nil { // the reply's mark is taken as it passes
			k.doubted.Send() // Run has more patience.
		}
		k.vetted = vetted{life: theirs.life(), at: time.Now()}
	}
	if unconfirmed() {
		return errCopy
	}
	return nil
}

// vetted is the last life that the controllers were asked about.
type vetted struct {
	life string
	at   time.Time
}

// meet fails unless another node's mark and this one's lie on one history, and takes the later of them.
// So nodes that a restarted controller has not all reached go on working together.
func (k *Tracker) meet(theirs Mark) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch mine := k.record.Mark; {
	case k.next != nil:
		return errForsaken
	case mine.Foreign(theirs):
		k.doubted.Send() // the store may have been replaced
		return errForeign
	case mine.Descends(theirs):
		return nil
	case !theirs.Descends(mine):
		k.doubted.Send()
		return errDiverged
	case mine.Cluster != "" || theirs.Cluster == "":
		k.take(theirs)
	default:
		k.doubted.Send() // only a controller says which cluster a node is in
	}
	return nil
}

// heed acts on a controller's reply to a call that carried a mark. It has failed with wire.Diverged, or not at all.
func (k *Tracker) heed(sent, theirs Mark, refusal error) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch mine := k.record.Mark; {
	case k.next != nil:
		return errForsaken
	case refusal != nil, len(sent.Lives) > 0 && len(theirs.Lives) == 0: // the second is a catalog from before an upgrade
		k.log.Warn("the catalog has lost changes that this node had seen, or has a new raw store; dropping all that was derived from it", "had", mine, "has", theirs)
		k.next = &Mark{Cluster: cmp.Or(theirs.Cluster, mine.Cluster), Lives: theirs.Lives}
		close(k.forsaken)
		return errForsaken
	case theirs.Descends(mine), len(theirs.Lives) > 0 && mine.String() == sent.String(): // it knows more lives than it shows
		k.take(theirs)
	case !mine.Descends(theirs):
		return errDiverged // the mark has moved meanwhile, and the next call will have it judged
	}
	return nil
}
