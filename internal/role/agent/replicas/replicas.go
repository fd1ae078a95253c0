// Package replicas makes the replicas of a sender, such as an HA pair of Prometheus servers, count once.
//
// It removes the label that names the replica. Each group of series has one leading replica at each sample time
// (group.go), so the buckets of a histogram, and the two sides of a ratio or a join, come from the same scrapes.
// Another replica's sample is dropped if the leader's stands for it (judge.go). If none does yet, its request is held
// (write.go), and if the leader stays away the whole group passes to that replica. If one sample of its scrape has to be stored,
// so is the rest (scrape.go, target.go, siblings.go). A series that one replica alone has seen ends at the other's next scrape (changes.go).
// Evaluations of rules at the same time wait for each other (twins.go), but not so that the replicas hold each other up (release.go).
//
// That takes one agent that sees all the replicas, so the agent holds a lease on each group (lease.go). It keeps the
// leaders on disk and at the controller (handover.go), remembers the newest samples of each series (track.go),
// and reads the raw store for the rest, which includes what an earlier process knew (owner.go, recall.go).
package replicas

import (
	"context"
	"hash/crc32"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Labels are an agent's flags for replicated senders. All agents must have the same.
type Labels struct {
	Replica []string `name:"replica-labels" default:"__replica__,prometheus_replica" placeholder:"LABEL" help:"Labels that tell the replicas of a sender apart. They are removed, and the replicas count once."`
	Group   []string `name:"replica-group-labels" default:"cluster,prometheus,job" placeholder:"LABEL" help:"Labels that, with the source, name a group of replicated series. One agent takes each group."`
}

// Env is what a Filter needs of its agent.
type Env struct {
	Labels
	SourceLabels plan.SourceLabels
	// Raw is read, and not the agent's own copy, which lacks what another agent wrote while it had the lease.
	Raw storage.Queryable
	// Patched, unless it is nil, is Raw with that copy laid over it. It has what the store has lost, and costs much more to read.
	Patched storage.Queryable
	// Claim, unless it is nil, gets the right to read some series in Raw.
	Claim func(context.Context, []rawclient.Series) error
	// Write stores series. After an error they may still come to be stored, but not after a later Settle has succeeded.
	Write  func(context.Context, []rawclient.Series) ([]rawclient.Refusal, error)
	Settle func(context.Context) error
	// Lease calls controlapi.Lease for the member.
	Lease func(context.Context, controlapi.LeaseRequest) (controlapi.LeaseReply, error)
	// Saved is what Save was last given, by an earlier process of this member. Save keeps it durably.
	Saved Leaders
	Save  func(Leaders) error
	// Marked returns the time of the member's newest marker. Clock is the wall clock.
	Marked, Clock func() time.Time
	// Dropped counts the samples that another replica's stood for.
	Dropped prometheus.Counter
	Log     *slog.Logger
}

// Filter stands before an agent's writer. It is safe for concurrent use.
type Filter struct {
	env   Env
	lease *lease
	// began is the zero of the filter's monotonic clock.
	began time.Time
	// saving is held across Env.Save.
	saving sync.Mutex
	// postponing says that a sample has been postponed.
	postponing await.Signal
	// released takes a share to Run.
	released chan *share

	mu     sync.Mutex
	groups map[controlapi.Group]*group
	// edits counts the changes to what is saved of the groups, and saved is how many are on disk.
	edits, saved uint64
	// tracks is keyed by the hash of the labels that are left.
	tracks map[uint64]*track
	// sweeps counts the calls of sweep. It is the clock by which tracks age.
	sweeps uint32
	// reached is when each replica first wrote a group that was lately taken over.
	reached map[replica]time.Duration
	// gaveUp is when each replica last waited for a leader in vain.
	gaveUp    map[replica]time.Duration
	postponed []postponed
	requests  []*request
	// longestScrape is the longest interval that any `up` has shown. It is 1 if none has, and 0 until one has come.
	longestScrape int64
	// pruned is when the requests that are over were last forgotten.
	pruned time.Duration
	// ownersSought is when a replica last began to wait for the sender of some stored samples.
	ownersSought time.Duration
	// partnersDue is when every live replica has had time to reach this process, as after an upgrade. The first write sets it.
	partnersDue time.Duration
}

// New returns a filter that has no lease yet.
func New(env Env) *Filter {
	f := &Filter{
		env: env, lease: newLease(env), began: time.Now(), postponing: await.NewSignal(), released: make(chan *share),
		groups: map[controlapi.Group]*group{}, tracks: map[uint64]*track{}, gaveUp: map[replica]time.Duration{}, reached: map[replica]time.Duration{},
	}
	for id, record := range env.Saved {
		if len(record.Terms) > 0 {
			f.groups[id] = &group{Record: record, tenure: f.lease.inherit(id), inherited: true, inheritedPair: record.Paired}
		}
	}
	f.lease.leave(env.Saved) // The last process may have ended before it had.
	return f
}

// now is positive, so that zero can mean never.
func (f *Filter) now() time.Duration { return time.Since(f.began) + 1 }

// Resume tells the filter that the controller lists a lease of an earlier process, which Run must renew or give up.
func (f *Filter) Resume() { f.lease.resume() }

// Run renews the lease, forgets idle series and settles postponed and released samples, until ctx ends.
// It sleeps for as long as no sender has replicas.
func (f *Filter) Run(ctx context.Context) {
	var settling sync.WaitGroup
	defer settling.Wait()
	settling.Go(func() { f.runPostponed(ctx) })
	settling.Go(func() { f.runReleased(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.lease.wanted:
		}
		for busy := true; busy && await.Sleep(ctx, renewEvery); {
			if err := f.lease.renew(ctx); err != nil && ctx.Err() == nil {
				f.env.Log.Warn("could not renew the lease on replicated senders; it lasts while their writes go on", "err", err)
			}
			busy = f.sweep() > 0 || !f.lease.isEmpty()
		}
	}
}

// sweep forgets the series that have been idle for as long as a group may be, and returns how many are left.
func (f *Filter) sweep() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sweeps++
	isIdle := func(t *track) bool { return t.turn == nil && f.sweeps-t.swept > uint32(idleAfter/renewEvery) }
	maps.DeleteFunc(f.groups, func(id controlapi.Group, g *group) bool {
		if g.left == 0 && !f.lease.holds(id, g.tenure) {
			g.left, g.targets = f.now(), nil
		}
		g.forgetOld(f.now(), isIdle)
		return g.left != 0 && f.now()-g.left > rememberFor
	})
	maps.DeleteFunc(f.gaveUp, func(_ replica, at time.Duration) bool { return f.now()-at > longestHold })
	maps.DeleteFunc(f.reached, func(_ replica, at time.Duration) bool { return f.now()-at > idleAfter })
	before := len(f.tracks)
	maps.DeleteFunc(f.tracks, func(_ uint64, t *track) bool { return isIdle(t) })
	if len(f.tracks) < before/2 { // a map never shrinks by itself
		f.tracks = maps.Collect(maps.All(f.tracks))
	}
	return len(f.tracks)
}

// Tracked returns how many series the filter remembers.
func (f *Filter) Tracked() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.tracks)
}

// share is the series of a request that one replica sent, without the replica's labels.
type share struct {
	replica replica
	series  []rawclient.Series
	// places has the index of each series in the request.
	places []int
	// overdue marks postponed samples, whose wait is over.
	overdue bool
	// released marks those whose request has been answered while they wait.
	released bool
	// cut marks those that the filter made, which are nobody's: see changes.go.
	cut certainty
}

// Write is Env.Write for series that may have a replica label. Without an error, the raw store has each sample
// that was not refused, or another replica's sample of that series within a scrape interval of it.
func (f *Filter) Write(ctx context.Context, series []rawclient.Series) (refusals []rawclient.Refusal, err error) {
	if !slices.ContainsFunc(series, func(s rawclient.Series) bool { return f.replicaOf(s.Labels) != nobody }) {
		return f.env.Write(ctx, series)
	}
	shares := f.split(series)
	if i := slices.IndexFunc(shares, func(s *share) bool { return s.replica == nobody }); i >= 0 {
		if refusals, err = f.env.Write(ctx, shares[i].series); err != nil {
			return nil, err
		}
		for k, r := range refusals {
			refusals[k].Series = shares[i].places[r.Series]
		}
		shares = slices.Delete(shares, i, i+1)
	}
	refused, err := f.writeShares(ctx, shares...)
	if err != nil {
		return nil, err
	}
	return append(refusals, refused...), nil
}

func (f *Filter) replicaOf(series labels.Labels) (r replica) {
	for _, name := range f.env.Replica {
		if value := series.Get(name); value != "" {
			r = max(replica(crc32.Update(uint32(r), crc32.IEEETable, []byte(name+"="+value))), nobody+1)
		}
	}
	return r
}

func (f *Filter) split(series []rawclient.Series) (shares []*share) {
	byReplica, builder := map[replica]*share{}, labels.NewBuilder(labels.EmptyLabels())
	for i, s := range series {
		if len(s.Samples) == 0 {
			continue
		}
		r := f.replicaOf(s.Labels)
		to := byReplica[r]
		if to == nil {
			to = &share{replica: r}
			byReplica[r], shares = to, append(shares, to)
		}
		builder.Reset(s.Labels)
		s.Labels = builder.Del(f.env.Replica...).Labels()
		to.series, to.places = append(to.series, s), append(to.places, i)
	}
	return shares
}

// groupOf names the group of a series. Nothing in a request says which labels are the sender's own, so groups are
// small, and one pair has many. Two pairs share one only if they scrape the same job of the same source.
func (f *Filter) groupOf(series labels.Labels) controlapi.Group {
	var hash xxhash.Digest
	hash.Reset()
	source := f.env.SourceLabels.Of(series)
	_, _ = hash.WriteString(string(source)) // it cannot fail
	for _, name := range f.env.Group {
		_, _ = hash.WriteString("\xff" + series.Get(name))
	}
	return controlapi.Group(hash.Sum64())
}
