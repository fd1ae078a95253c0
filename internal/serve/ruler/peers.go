package ruler

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Engines share the groups by a hash, among those that say that they are willing. No controller takes part, and there
// is no lease: engines that cannot reach each other both run a group, which is harmless.

const (
	// goneAfter is how long an engine may fail to answer before its groups move.
	goneAfter = 5 * time.Second
	// storeDownAfter is how long the store may fail to answer before rules wait for it.
	storeDownAfter = 10 * time.Second
	// yieldAfter is how long an engine keeps its groups while the store is down for it alone.
	yieldAfter = 10 * time.Second
)

var healthMethod = wire.Method[wire.Empty, health]{Name: "engine/ruler-health"}

// health is what an engine tells the others.
type health struct {
	Willing, ReachesStore bool
	// Failing counts its rules whose last evaluation failed, and Failure describes one.
	Failing int
	Failure string
}

// rank is higher for an engine that is better placed to run groups.
func (h health) rank() int {
	switch {
	case h.Willing:
		return 2
	case h.ReachesStore:
		return 1
	}
	return 0
}

// heard is an engine's last reply.
type heard struct {
	health
	at time.Time
}

// watch asks the store and the other engines for a sign of life at every tick, until ctx ends. No call waits for another.
func (r *Ruler) watch(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		calls.Go(func() { r.tellSent(ctx) })
		if len(r.definitions()) > 0 {
			calls.Go(func() { r.probeStore(ctx) })
			for _, peer := range r.env.Peers() {
				calls.Go(func() { r.probe(ctx, peer) })
			}
		}
		await.Sleep(ctx, tick)
	}
}

func (r *Ruler) probeStore(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	err := r.env.Store.Check(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.storeErr = err
	if err == nil {
		r.storeAnswered = time.Now()
	}
}

func (r *Ruler) probe(ctx context.Context, peer wire.Peer) {
	ctx, cancel := context.WithTimeout(ctx, goneAfter)
	defer cancel()
	reply, err := healthMethod.Call(ctx, r.env.Transport, peer, wire.Empty{})
	if err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard[peer.ID] = heard{reply, time.Now()}
}

func (r *Ruler) tellHealth(context.Context, wire.Empty) (health, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.health, nil
}

// view is what an engine knows of the cluster at one tick.
type view struct {
	// candidates are the ids of the engines that share the groups.
	candidates []string
	storeDown  bool
	// storeErr is set if the store is down for every engine.
	storeErr error
	// failing and failure are those of all engines.
	failing int
	failure string
}

// survey brings this engine's health up to date, and returns the view.
func (r *Ruler) survey(now time.Time) view {
	ready := r.env.Ready()
	r.mu.Lock()
	defer r.mu.Unlock()
	own := &r.health
	own.ReachesStore = now.Sub(r.storeAnswered) < storeDownAfter
	own.Failing, own.Failure = r.failures()
	v := view{storeDown: !own.ReachesStore && now.Sub(r.awake) >= storeDownAfter}

	engines := map[string]*health{r.env.ID: own}
	reached := own.ReachesStore
	for id, last := range r.heard {
		if now.Sub(last.at) < goneAfter {
			engines[id] = &last.health
			reached = reached || last.ReachesStore
		}
	}
	if own.ReachesStore || !reached {
		r.noWorse = now
	}
	// An engine stays willing while the store is down for all, since nobody else could read the state of its alerts.
	staysWilling := own.Willing && !own.ReachesStore && now.Sub(r.noWorse) < yieldAfter
	own.Willing = own.ReachesStore && ready || staysWilling
	if v.storeDown && !reached {
		v.storeErr = r.storeErr
	}
	best := 0
	for _, h := range engines {
		best = max(best, h.rank())
	}
	for id, h := range engines {
		if h.rank() == best {
			v.candidates = append(v.candidates, id)
		}
		v.failing += h.Failing
		v.failure = max(v.failure, h.Failure)
	}
	return v
}

// engineOf returns the engine that is to run a group. Losing an engine moves only its own groups.
func (v view) engineOf(key string) string {
	weight := func(id string) uint64 { return xxhash.Sum64String(id + key) }
	return slices.MaxFunc(v.candidates, func(a, b string) int { return cmp.Compare(weight(a), weight(b)) })
}
