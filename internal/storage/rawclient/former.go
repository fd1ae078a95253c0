package rawclient

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A copy of Terrace's own store has the stamp too. It may still run, as on the machine that the store was moved from.
// The cluster's store is the one that the leader uses, so a node compares the run that answers it with the leader's.

const (
	compareEvery = 10 * time.Second
	// comparePatience is the longest that the first calls to a run wait for a controller.
	comparePatience = 2 * time.Second
)

// ErrFormerStore means that the store has the cluster's stamp, but the leader uses another.
var ErrFormerStore = errors.New("it is a copy of this cluster's raw store, and the controllers use another; give every node the same --raw-url")

// Leader returns the start of the store that the leader has checked after a time, and a pulse which that store has.
// Both are 0 if no controller can say.
type Leader func(ctx context.Context, after time.Time) (started int64, pulse plan.Position)

// Follow makes the calls of a bound client fail while Terrace's own store is not the one that the leader uses.
// It is called before the client is used.
func (r *Remote) Follow(leader Leader) {
	if r.Syncs() {
		r.guard.leader = leader
	}
}

// comparison is what is known of one run of the store.
type comparison struct {
	run string
	// seen is when it first answered, and first is closed once it has been compared.
	seen  time.Time
	first chan struct{}

	mu sync.Mutex
	// due is when it is next compared. It is zero while that is under way.
	due    time.Time
	former bool
}

// refuseFormer fails if an answer is from a run that the leader does not use. Only a run's first answers wait for that to be known.
func (g *guard) refuseFormer(ctx context.Context, run string) error {
	if g.leader == nil || run == "" {
		return nil
	}
	g.mu.Lock()
	if g.compared == nil || g.compared.run != run {
		g.compared = &comparison{run: run, seen: time.Now(), first: make(chan struct{})}
		go func(c *comparison) { g.compare(c); close(c.first) }(g.compared)
	}
	c := g.compared
	g.mu.Unlock()
	select {
	case <-c.first:
	case <-ctx.Done():
		return ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.due.IsZero() && time.Now().After(c.due) {
		c.due = time.Time{}
		go g.compare(c)
	}
	if c.former {
		return ErrFormerStore
	}
	return nil
}

// compare leaves the last verdict standing if it reaches none, so writes go on without a controller.
func (g *guard) compare(c *comparison) {
	former, err := g.isFormer(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.due = time.Now().Add(compareEvery); err == nil {
		c.former = former
	}
}

// isFormer needs a check that began while this run was up. An earlier one may be of the same folder, before a restart or a restore.
func (g *guard) isFormer(c *comparison) (bool, error) {
	ours, err := time.Parse(time.RFC3339Nano, c.run)
	if err != nil {
		return false, err
	}
	asking, cancel := context.WithTimeout(context.Background(), comparePatience)
	defer cancel()
	started, pulse := g.leader(asking, c.seen)
	if started == 0 || pulse == 0 {
		return false, fmt.Errorf("no controller has checked the store since %v", c.seen)
	} else if started == ours.UnixMilli() {
		return false, nil
	}
	// The leader may not have accepted this start yet. The store then has its pulse.
	reading, cancel := context.WithTimeout(context.Background(), comparePatience)
	defer cancel()
	has, err := g.hasMarker(reading, PulseWriter, pulse)
	return !has, err
}
