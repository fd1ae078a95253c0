package raw

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

const (
	// ShortLimit is the time past which a query at the store counts as long.
	ShortLimit = 2 * time.Second
	// FleetCalls is how many calls to all agents an engine has under way. Each is expected to take at least FleetCost.
	FleetCalls, FleetCost = 16, time.Second
	// crossingBytes has room for the names of some thousands of ordinary queries.
	crossingBytes = 4 << 20
)

// Limits cap what one query may cost, and what all of them keep.
type Limits struct {
	Timeout time.Duration
	// Points are held in memory. Series and Samples are fetched from the store.
	Points          int
	Series, Samples int64
	// Queue is how many calls of planned queries may wait for the raw nodes.
	Queue int
	// CacheBytes is the room for panes that later queries may use again.
	CacheBytes int
}

// Router is a node's access to raw samples. It is safe for concurrent use, once its fields are set.
type Router struct {
	// Agents, if set, returns the agents for a request that has arrived.
	Agents func(context.Context) (Fleet, error)
	// RawNodes, if set, returns the raw nodes that can have series of some selectors, for one request.
	RawNodes func(ctx context.Context, selectors [][]*labels.Matcher) (Fleet, error)
	// Routes is the function Routes, unless a test has chosen others.
	Routes func(Query) []Route
	// Store is the raw store, and what is known of its silence.
	Store storewatch.Watcher
	// Scheduler gives turns at the store and at the agents.
	Scheduler *schedule.Scheduler

	limits        Limits
	fallbackCalls *schedule.Queue
	stalls        stalls
	// throttled is nil until the raw nodes have had a query that yields.
	throttled atomic.Pointer[throttling]
	paneCache *lru.Cache[string, *cachedPanes]
	// crossing has the names of queries whose joins were seen to cross sources.
	crossing *lru.Cache[string, struct{}]
	// bulky has when each of some queries was too large for its few agents.
	bulky *lru.Cache[string, time.Time]
}

// NewRouter returns a Router that has only the route InEngine until Agents or RawNodes is set.
func NewRouter(store storage.Queryable, scheduler *schedule.Scheduler, limits Limits) *Router {
	return &Router{
		Routes:        Routes,
		Store:         storewatch.Watcher{Store: store},
		Scheduler:     scheduler,
		limits:        limits,
		fallbackCalls: newFallbackCalls(limits),
		paneCache:     lru.New[string, *cachedPanes](limits.CacheBytes),
		crossing:      lru.New[string, struct{}](crossingBytes),
		bulky:         lru.New[string, time.Time](crossingBytes),
	}
}

// newFallbackCalls returns the queue for the calls to raw nodes of planned queries. All of a fleet's dashboards and rules can
// come at once, and must not take the raw nodes from the queries that have no other way.
func newFallbackCalls(l Limits) *schedule.Queue {
	return schedule.New(schedule.Config{Calls: schedule.Resource{Backlog: l.Queue, Lanes: []schedule.Lane{{Slots: FleetCalls}}}}).Calls
}

// CacheBytes returns the memory that is held to speed up later queries.
func (r *Router) CacheBytes() int { return r.paneCache.Bytes() }

// ClearCache frees what CacheBytes counts.
func (r *Router) ClearCache() { r.paneCache.Clear() }
