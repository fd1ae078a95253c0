// Package replicas makes the replicas of a sender, such as an HA pair of Prometheus servers, count once.
//
// It removes the label that names the replica, and drops a sample if its own series has one from another replica within
// a scrape interval. It decides for each series and not for a whole sender, because Prometheus shards its queue by
// series: when one replica dies, its series end at different times, and the other must fill in from each of them.
//
// That takes one agent that sees all the replicas, so the agent holds a lease on each group of series (lease.go).
// It remembers which replica it has lately kept of each series (track.go), and reads the raw store where that
// does not decide, as after a restart or a takeover. Nothing is kept on disk.
package replicas

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// readTimeout is within a sender's usual 30 s.
	readTimeout = 20 * time.Second
	readsAtOnce = 8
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
	// Write stores series. After an error they may still come to be stored, but not after a later Settle has succeeded.
	Write  func(context.Context, []rawclient.Series) ([]rawclient.Refusal, error)
	Settle func(context.Context) error
	// Lease calls controlapi.Lease for the member.
	Lease func(context.Context, controlapi.LeaseRequest) (controlapi.LeaseReply, error)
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

	mu sync.Mutex
	// tracks is keyed by the hash of the labels that are left.
	tracks map[uint64]*track
	// sweeps counts the calls of sweep. It is the clock by which tracks age.
	sweeps uint32
}

// New returns a filter that has no lease yet.
func New(env Env) *Filter {
	return &Filter{env: env, lease: newLease(env), tracks: map[uint64]*track{}}
}

// Resume tells the filter that the controller lists a lease of an earlier process, which Run must renew or give up.
func (f *Filter) Resume() { f.lease.resume() }

// Run renews the lease and forgets idle series, until ctx ends. It sleeps for as long as no sender has replicas.
func (f *Filter) Run(ctx context.Context) {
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
	before := len(f.tracks)
	maps.DeleteFunc(f.tracks, func(_ uint64, t *track) bool { return t.turn == nil && f.sweeps-t.swept > uint32(idleAfter/renewEvery) })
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
}

// Write is Env.Write for series that may have a replica label. Without an error, the raw store has each sample
// that was not refused, or another replica's sample of that series within a scrape interval of it.
func (f *Filter) Write(ctx context.Context, series []rawclient.Series) (refusals []rawclient.Refusal, err error) {
	if !slices.ContainsFunc(series, func(s rawclient.Series) bool { return f.replicaOf(s.Labels) != nobody }) {
		return f.env.Write(ctx, series)
	}
	// A request has several shares only if a proxy has merged the requests of several senders.
	for _, s := range f.split(series) {
		var refused []rawclient.Refusal
		if s.replica == nobody {
			refused, err = f.env.Write(ctx, s.series)
		} else {
			refused, err = f.writeShare(ctx, s)
		}
		if err != nil {
			return nil, err
		}
		for _, r := range refused {
			r.Series = s.places[r.Series]
			refusals = append(refusals, r)
		}
	}
	return refusals, nil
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

func (f *Filter) writeShare(ctx context.Context, s *share) ([]rawclient.Refusal, error) {
	groups := make([]controlapi.Group, len(s.series))
	for i, series := range s.series {
		groups[i] = f.groupOf(series.Labels)
	}
	tenures, leave, err := f.lease.enter(ctx, groups)
	if err != nil {
		return nil, err
	}
	defer leave()
	tracks, done := f.takeTurn(s.series, tenures)
	defer done()

	kept, dropped, err := f.decide(ctx, s, tracks)
	if err == nil {
		err = f.lease.check() // The wait for a turn, and the read, may have outlasted it.
	}
	var refusals []rawclient.Refusal
	if err == nil {
		refusals, err = f.env.Write(ctx, kept)
	}
	if err != nil {
		// The tracks count on samples that may or may not come to be stored.
		for _, t := range tracks {
			t.forget()
			t.inDoubt = true
		}
		return nil, err
	}
	f.env.Dropped.Add(float64(dropped))
	for i, r := range refusals {
		tracks[r.Series].forget()
		refusals[i].Times = slices.DeleteFunc(slices.Clone(r.Times), func(t int64) bool {
			_, sent := rawclient.Find(s.series[r.Series].Samples, t)
			return !sent
		})
	}
	return slices.DeleteFunc(refusals, func(r rawclient.Refusal) bool { return len(r.Times) == 0 }), nil
}

// takeTurn waits for the earlier writes of any of the series, and returns their tracks, which are the caller's until done.
// So no sample is dropped for one that is yet to be stored. The queues of one sender share no series, and do not wait.
func (f *Filter) takeTurn(series []rawclient.Series, tenures []tenure) (tracks []*track, done func()) {
	tracks = make([]*track, len(series))
	mine, earlier := make(chan struct{}), map[chan struct{}]bool{}
	f.mu.Lock()
	for i, s := range series {
		hash := s.Labels.Hash()
		t := f.tracks[hash]
		if t == nil {
			t = new(track)
			f.tracks[hash] = t
		}
		if t.turn != nil && t.turn != mine {
			earlier[t.turn] = true
		}
		tracks[i], t.turn, t.swept = t, mine, f.sweeps
	}
	f.mu.Unlock()
	for turn := range earlier {
		<-turn // Later writes wait only for this one, so it cannot leave early. Each earlier one has a deadline.
	}
	for i, t := range tracks {
		if t.tenure != tenures[i] { // Another agent may have written the series in between.
			t.tenure = tenures[i]
			t.forget()
		}
	}
	return tracks, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, t := range tracks {
			if t.turn == mine {
				t.turn = nil
			}
		}
		close(mine)
	}
}

// decide returns what to store of each series, and notes it in the tracks.
func (f *Filter) decide(ctx context.Context, s *share, tracks []*track) (kept []rawclient.Series, dropped int, err error) {
	kept = slices.Clone(s.series)
	intervals := make([]int64, len(kept))
	var near, far []int
	for i, t := range tracks {
		intervals[i] = t.pace(s.replica, kept[i].Samples)
		if samples, ok := t.recall(s.replica, kept[i].Samples, intervals[i]); ok {
			dropped, kept[i].Samples = dropped+len(kept[i].Samples)-len(samples), samples
		} else if t.needsAllLater(s.replica) {
			far = append(far, i)
		} else {
			near = append(near, i)
		}
	}
	// A write that failed may still be on its way to the store, where the read would miss it.
	if slices.ContainsFunc(tracks, func(t *track) bool { return t.inDoubt }) {
		if err := f.env.Settle(ctx); err != nil {
			return nil, 0, err
		}
	}
	stored := make([]neighbours, len(kept))
	if err := f.read(ctx, s.series, near, math.MinInt64, stored); err != nil {
		return nil, 0, err
	}
	if err := f.read(ctx, s.series, far, rawclient.EndOfTime, stored); err != nil {
		return nil, 0, err
	}
	for _, i := range slices.Concat(near, far) {
		var n int
		kept[i].Samples, n = tracks[i].compare(s.replica, kept[i].Samples, intervals[i], stored[i], isCounter(kept[i]))
		dropped += n
	}
	return kept, dropped, ctx.Err()
}

// read finds the stored neighbours of the samples of the chosen series. It reads at least up to a time.
func (f *Filter) read(ctx context.Context, series []rawclient.Series, chosen []int, to int64, stored []neighbours) error {
	if len(chosen) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	some := make([]rawclient.Series, len(chosen))
	for k, i := range chosen {
		some[k] = series[i]
	}
	hull := rawclient.Hull(some)
	span := pane.Span{From: hull.From - maxInterval, To: max(hull.To+maxInterval, to)}
	err := rawclient.ReadEach(ctx, f.env.Raw, some, span, readsAtOnce, func(k int, it chunkenc.Iterator) error {
		return stored[chosen[k]].read(it, around(some[k].Samples))
	})
	if err != nil {
		return fmt.Errorf("cannot read what other replicas have sent; retry: %w", err)
	}
	return nil
}
