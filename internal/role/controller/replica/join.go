package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

const (
	poll       = 25 * time.Millisecond
	askTimeout = time.Second
	// patience is how long the others get to elect a leader without this replica.
	patience = 5 * time.Second
)

// The calls between replicas, on the port that etcd's own use.
var (
	standingMethod = wire.Method[wire.Empty, standing]{Name: "replica/standing"}
	// replaceMethod takes the id of a replica, and returns the members once it is a new one at its URL in --cluster.
	replaceMethod = wire.Method[string, map[string]string]{Name: "replica/replace"}
	// moveMethod is the same for a replica whose URL is another.
	moveMethod = wire.Method[address, map[string]string]{Name: "replica/move"}
)

type address struct{ ID, URL string }

// standing is what a replica says of itself. The zero value is that of one that does not answer.
type standing struct {
	// Empty means that it has no disk to start from.
	Empty bool
	// Unused means that it is empty, or has never seen an election.
	Unused bool
	// Running means that its etcd runs, and Led that it believes there is a leader.
	Running, Led bool
	// Working means that it has just read through a majority, and Vouched that what it read is current.
	Working, Vouched bool
	// Cluster is its --cluster, which may be from before another replica moved.
	Cluster map[string]string
}

// move is the next thing that a replica which is not running does.
type move int

const (
	wait    move = iota
	found        // start a cluster with the others
	renew        // join the working cluster as a new member
	resume       // start from the disk
	salvage      // start from the disk as a cluster of one, which the others then join
)

// decide is the whole rule. It is given the standing of every other replica, and how long it has waited.
func decide(d disk, others []standing, waited time.Duration) move {
	count := func(is func(standing) bool) (n int) {
		for _, s := range others {
			if is(s) {
				n++
			}
		}
		return n
	}
	if d == empty {
		switch {
		case count(func(s standing) bool { return s.Working }) > 0:
			return renew
		case count(func(s standing) bool { return s.Unused }) == len(others):
			// Every replica has answered, so there is no cluster that this could be a second to.
			return found
		}
		return wait
	}
	majority := (len(others)+1)/2 + 1
	switch {
	case count(func(s standing) bool { return s.Working && s.Vouched }) > 0:
		return renew
	case len(others) > 0 && count(func(s standing) bool { return s.Empty }) == len(others):
		// No other copy exists. If this one lacks a commit that mattered, the raw store's markers show it.
		return salvage
	case waited < patience && count(func(s standing) bool { return s.Led }) > 0:
		// A leader that remembers how far this member's log went would crash it if the disk is old.
		return wait
	case waited < patience && count(func(s standing) bool { return s.Running }) >= majority:
		return wait
	}
	return resume
}

// join returns once etcd runs.
func (r *Replica) join(ctx context.Context) (*server, error) {
	d, unreadable := r.inspect()
	if errors.Is(unreadable, errDiskInUse) {
		return nil, unreadable
	}
	r.setDisk(d)
	defer r.setDisk(unread)
	began, logged := time.Now(), time.Now()
	for {
		ids, others := r.askOthers(ctx)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		next := decide(d, others, time.Since(began))
		if next == resume && r.alone {
			next = salvage
		}
		if unreadable != nil && next != renew { // only a copy from the others can take the place of such a disk
			return nil, unreadable
		}
		switch next {
		case found:
			r.Log.Info("Starting a new catalog")
			return r.start(found, r.Cluster)
		case resume:
			return r.start(resume, r.Cluster)
		case salvage:
			r.Log.Warn("Every other replica has lost its disk, or is gone; carrying on from this one")
			return r.start(salvage, r.Cluster)
		case renew:
			i := slices.IndexFunc(others, func(s standing) bool { return s.Working && (s.Vouched || d == empty) })
			return r.renew(ctx, ids[i], others[i].Cluster[r.ID])
		case wait:
		}
		if time.Since(logged) > 2*patience {
			logged = time.Now()
			r.Log.Warn("This replica has no disk, and waits for a majority of the others or, in a new cluster, for all of them", "cluster", r.Cluster)
		}
		await.Sleep(ctx, min(max(poll, time.Since(began)/10), time.Second))
	}
}

// renew joins through a replica whose --cluster has this one at knownURL. An earlier release does not say.
func (r *Replica) renew(ctx context.Context, via, knownURL string) (_ *server, err error) {
	r.Log.Info("Joining as a new member", "through", via)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var members map[string]string
	if peer := (wire.Peer{ID: via, URL: r.Cluster[via]}); knownURL == "" || knownURL == r.Cluster[r.ID] {
		members, err = replaceMethod.Call(ctx, r.transport, peer, r.ID)
	} else {
		members, err = moveMethod.Call(ctx, r.transport, peer, address{r.ID, r.Cluster[r.ID]})
	}
	if err == nil && members[r.ID] != r.Cluster[r.ID] {
		err = fmt.Errorf("it has this replica at %s; upgrade it, or restart it with the new --cluster", members[r.ID])
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot make this replica a member: %w", via, err)
	}
	if err := r.setAside("replaced"); err != nil {
		return nil, err
	}
	return r.start(renew, members)
}

// askOthers returns the other replicas' ids, and their standing in the same order.
func (r *Replica) askOthers(ctx context.Context) ([]string, []standing) {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Cluster)), func(id string) bool { return id == r.ID })
	others := make([]standing, len(ids))
	var calls sync.WaitGroup
	for i, id := range ids {
		calls.Go(func() { others[i] = r.ask(ctx, address{id, r.Cluster[id]}) })
	}
	calls.Wait()
	return ids, others
}

func (r *Replica) ask(ctx context.Context, at address) standing {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	s, err := standingMethod.Call(ctx, r.transport, wire.Peer{ID: at.ID, URL: at.URL}, wire.Empty{})
	if err != nil {
		return standing{}
	}
	return s
}

func (r *Replica) standing(ctx context.Context, _ wire.Empty) (standing, error) {
	r.mu.Lock()
	s, d := r.server, r.disk
	r.mu.Unlock()
	if s == nil {
		return standing{Empty: d == empty, Unused: d == empty}, nil
	}
	led := s.Leader() != 0
	return standing{Unused: s.unused(), Running: true, Led: led, Working: led && s.working(ctx), Vouched: r.Vouched(), Cluster: r.Cluster}, nil
}

// replace removes the member that a replica was, and adds a new one. The new one has promised nothing, so it may
// vote with an empty log, and the cluster is short of a member only between the two commits.
//
// The member must have the URL that the replica listens at. Replicas dial those that they follow, so a wrong one
// goes unnoticed until the leader has a snapshot to send.
func (r *Replica) replace(ctx context.Context, at address) (map[string]string, error) {
	urls, err := types.NewURLs([]string{at.URL})
	if err != nil || at.ID == r.ID || r.Cluster[at.ID] == "" {
		return nil, wire.Errorf(wire.Invalid, "%.80q at %.80q is not another replica in the --cluster of %s", at.ID, at.URL, r.ID)
	}
	r.replacing.Lock()
	defer r.replacing.Unlock()
	// A removal that is proposed without a majority could commit much later, when the member is needed.
	s := r.running()
	if s == nil || !s.working(ctx) {
		return nil, errStopped
	}
	if err := r.tidy(ctx, s); err != nil {
		return nil, err
	}
	var old []*membership.Member
	for _, m := range s.Cluster().Members() {
		id, url := r.idOf(m), m.PeerURLs[0]
		switch {
		case id != at.ID && url == at.URL:
			return nil, wire.Errorf(wire.Invalid, "%s is the URL of %s", url, id)
		case id != at.ID:
		case url != at.URL && r.ask(ctx, address{id, url}).Running:
			// A replaced machine that comes back, and its successor, would otherwise take turns at removing each other.
			return nil, wire.Errorf(wire.Invalid, "%s is running at %s; stop one of the two", id, url)
		default:
			old = append(old, m)
		}
	}
	for _, m := range old {
		if _, err := s.RemoveMember(ctx, uint64(m.ID)); err != nil {
			return nil, err
		}
	}
	now := time.Now()
	added := membership.NewMember(at.ID, urls, "", &now)
	for s.IsIDRemoved(uint64(added.ID)) { // etcd derives the id from the URL and the second
		now = now.Add(time.Second)
		added = membership.NewMember(at.ID, urls, "", &now)
	}
	members, err := s.AddMember(ctx, *added)
	if err != nil {
		return nil, err
	}
	cluster := map[string]string{}
	for _, m := range members {
		cluster[r.idOf(m)] = m.PeerURLs[0]
	}
	return cluster, nil
}

// idOf names a member. One that an earlier release added has only its URL until it starts.
func (r *Replica) idOf(m *membership.Member) string {
	for id, url := range r.Cluster {
		if m.Name == "" && slices.Contains(m.PeerURLs, url) {
			return id
		}
	}
	return m.Name
}

var errRemoved = errors.New("the others have removed the member that this disk belongs to")

// supervise returns when a running replica must stop, and says why.
func (r *Replica) supervise(ctx context.Context, s *server) error {
	for worked := time.Now(); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.StopNotify():
			return errRemoved // the only cause for which etcd stops by itself
		case err := <-s.damaged:
			return err
		case <-time.After(askTimeout):
		}
		if s.working(ctx) {
			r.keepTidy(ctx, s)
			worked = time.Now()
			continue
		}
		if r.alone = time.Since(worked) > patience && r.isLast(ctx, s); r.alone {
			return errors.New("--cluster lists no other replica, and the other members have stopped")
		}
		// Stopping helps only if joining again would do something other than resume.
		if _, others := r.askOthers(ctx); time.Since(worked) > patience && decide(usable, others, patience) != resume && !s.working(ctx) {
			return errors.New("it has no majority, and the others either work without it or have lost their disks")
		}
	}
}
