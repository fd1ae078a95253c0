// Package collector keeps an engine's summaries complete and fresh.
//
// Start with round.go: a round learns what has changed, and marks panes as stale in each summary's ledger (ledger.go).
// Lanes pull the stale and missing panes, either live ones (live.go) or past ones, which come in swaths (past.go).
// A pull "lands" when its panes are stored and published to queries, a bundle at a time (bundle.go).
//
// Queries see the outcome as holdings (holding.go). copy.go copies history from another holder.
package collector

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/engine/clock"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// SealDelay is how long after its time a pane is first pulled. Senders batch for up to five seconds,
	// so by then most panes need no repair.
	SealDelay    = 5 * time.Second
	RetryAfter   = time.Second
	roundTimeout = time.Minute
)

// Env is what a collector needs of its engine.
type Env struct {
	// Self states the engine's name, link and summary memory.
	Self       plan.Node
	Follower   *catalog.Follower
	Store      *storeapi.Client
	Panes      *columns.Store
	Checkpoint statefile.Keeper[Checkpoint]
	Puller     *pull.Puller
	// Peers reaches the other engines.
	Peers     wire.Transport
	Processor *schedule.Queue
	Memory    *memory.Account
	Clock     *clock.Clock
	Log       *slog.Logger
}

// Config is a collector's settings. A zero field has its default.
type Config struct {
	// Disk is the budget for saved panes.
	Disk int64
	// MergeFrom is the fewest shards of one region that are merged there.
	MergeFrom int
}

// Collector keeps this engine's summaries complete and fresh.
// Rounds learn what changed. Lanes pull whatever the ledgers then lack.
type Collector struct {
	id          string
	follower    *catalog.Follower
	puller      *pull.Puller
	account     *memory.Account
	raw         *storeapi.Client
	store       *columns.Store
	self        plan.Node
	peers       wire.Transport
	processor   *schedule.Queue
	checkpoint  statefile.Keeper[Checkpoint]
	clock       *clock.Clock
	log         *slog.Logger
	roundWanted await.Signal
	lanes       sync.WaitGroup
	// batchBytes is about the most that one pull brings from one shard.
	batchBytes int64
	// mergeFrom is the fewest shards of one region that are merged there.
	mergeFrom  int
	censusRoom censusRoom
	// budget is the engine's summary memory.
	budget int64
	disk   diskBudget
	// lastReads has what the last read of each log saw, and unanswered since when calls for the heads have had no answer.
	lastReads  sync.Map
	unanswered atomic.Pointer[time.Time]
	// saved is the checkpoint of the store's manifest, or nil. After the start, only saves use it.
	saved *Checkpoint
	// checkSavedCatalog runs replaceRetired.
	checkSavedCatalog sync.Once
	// copied counts the bytes of the panes that came from other engines.
	copied atomic.Int64
	// lateRounds counts the rounds that found live panes late.
	lateRounds atomic.Int64
	// askingForChanges lets one group of rules at a time ask the store, since its answer may do for the next.
	askingForChanges await.Gate

	mu sync.RWMutex
	// moved is closed and replaced whenever anything below changes.
	moved       chan struct{}
	generations map[uint64]*generation
	// shards are those that have a cursor.
	shards map[int]*shard
	// reflected has positions that stand for all the records that the panes and the cursors reflect.
	reflected []objectlog.Position
	// era changes whenever all panes are dropped, and so with each start. eraBegan is when it last did.
	era      uint64
	eraBegan time.Time
	// cut is the heads that the last complete round read.
	headPositions storeapi.Positions
	// forgottenBefore is the time before which some log has deleted its samples, or math.MinInt64.
	forgottenBefore int64
	// gaps are those of the heads, and the cleared ones that stale panes may still show. The slice is replaced, and never changed.
	gaps []query.Gap
	// agentTimeRepaid is when this engine's share of the agents' time will have covered what its queries have taken.
	agentTimeRepaid time.Time
	// begun is set by the first complete round. Only then are panes pulled.
	begun bool
	// asOf is when the last complete round began.
	asOf int64
	// lateSince is when the first of an unbroken run of rounds ended that found live panes late, or zero.
	lateSince time.Time
	// repairsOverdueSince is the same for stale panes that have long waited for their repair.
	repairsOverdueSince time.Time
	// rounds counts the rounds that have begun. completed is the number of the last complete one, or 0 if the era has had none.
	rounds, completed int
	// roundBegan is when the latest round began, complete or not. demanded is set while a query waits for another to begin.
	roundBegan int64
	demanded   bool
	// through is the newest time that is sealed. Callers of wait raise it early, up to sealEarly.
	through, sealEarly int64
	// written is the newest sample time that a round has heard of.
	written int64
	// landedBefore is a time before which every pane landed that no ledger has a landing for.
	landedBefore int64
	// censuses are those of the last few rounds, oldest first.
	censuses []DatedCensus
	problem  error
	// recentChanges is for the ruler.
	recentChanges recentChanges
	// restored is the saved checkpoint, until the first round takes up its panes.
	restored *Checkpoint
}

// New returns a collector that has the panes of its last checkpoint.
func New(env Env, cfg Config) *Collector {
	c := &Collector{
		id:               env.Self.ID,
		self:             env.Self,
		follower:         env.Follower,
		puller:           env.Puller,
		raw:              env.Store,
		store:            env.Panes,
		checkpoint:       env.Checkpoint,
		peers:            env.Peers,
		processor:        env.Processor,
		clock:            env.Clock,
		log:              env.Log,
		mergeFrom:        cmp.Or(cfg.MergeFrom, mergeFrom),
		era:              uint64(time.Now().UnixNano()), // It is not random, so that a simulation replays.
		eraBegan:         time.Now(),
		forgottenBefore:  math.MinInt64,
		batchBytes:       min(env.Self.Budget/256, maxBatchBytes),
		account:          env.Memory,
		censusRoom:       newCensusRoom(env.Memory),
		budget:           env.Self.Budget,
		disk:             diskBudget{given: cfg.Disk},
		roundWanted:      await.NewSignal(),
		askingForChanges: await.NewGate(1),
		moved:            make(chan struct{}),
		generations:      map[uint64]*generation{},
		shards:           map[int]*shard{},
	}
	c.restore(env.Checkpoint)
	_, _ = c.CheckDisk() // Each report states the outcome.
	return c
}

// Run keeps the summaries fresh until ctx ends, and then saves a checkpoint.
func (c *Collector) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { c.runRounds(ctx) })
	loops.Go(func() { c.runCheckpoints(ctx, c.checkpoint) })
	loops.Go(func() { c.serveDemands(ctx) })
	loops.Go(func() { c.runCopies(ctx) })
	loops.Wait()
}

// runRounds does rounds until ctx ends.
func (c *Collector) runRounds(ctx context.Context) {
	defer c.lanes.Wait()
	for ctx.Err() == nil {
		err := c.round(ctx)
		c.update(func() {
			if (err == nil) != (c.problem == nil) && ctx.Err() == nil {
				c.log.Info("summaries", "fresh", err == nil, "err", err)
			}
			c.problem = err
		})
		if pull.IsLost(err) {
			c.dropPanes(err)
		}
		pause := RetryAfter
		if err == nil {
			pause = c.untilNextSeal()
		}
		await.SleepUnless(ctx, pause, c.roundWanted)
	}
}

// Lag returns how far as_of is behind.
func (c *Collector) Lag() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.lag()
}

// AsOf returns when the last complete round began.
func (c *Collector) AsOf() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.asOf
}

// HasRound reports whether a round has been completed since the start, or since all panes were dropped.
func (c *Collector) HasRound() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.completed > 0
}

// Await returns once done reports true, or ctx ends. It calls done after each change of the collector. Done must not call the collector.
func (c *Collector) Await(ctx context.Context, done func() bool) { _ = c.await(ctx, done) }

// AwaitSavedPanes returns once a round has confirmed the panes that the engine started with, if it had any, or ctx ends.
func (c *Collector) AwaitSavedPanes(ctx context.Context) {
	c.Await(ctx, func() bool { return !c.begun || c.completed > 0 })
}

// lag returns how far as_of is behind. Until the first round, nothing is known of any write since the start. The caller holds the lock.
func (c *Collector) lag() time.Duration {
	if c.completed == 0 {
		return time.Since(c.eraBegan)
	}
	return c.clock.Now().Sub(time.UnixMilli(c.asOf))
}

// RoundSoon has a round begin without waiting for the next grid time.
func (c *Collector) RoundSoon() { c.roundWanted.Send() }

func (c *Collector) untilNextSeal() time.Duration {
	c.mu.RLock()
	defer c.mu.RUnlock()
	next := pane.DefaultGrid().Next(c.through)
	for l := range c.ledgers {
		next = min(next, l.summary.Grid.Next(c.through))
	}
	// The upper limit keeps a clock that steps back from stopping the rounds.
	return min(time.UnixMilli(next).Add(SealDelay).Sub(c.clock.Now()), 20*time.Second)
}

// update changes the collector and wakes those who wait for it.
func (c *Collector) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	close(c.moved)
	c.moved = make(chan struct{})
}

// await returns once done, which runs under the lock, reports true.
func (c *Collector) await(ctx context.Context, done func() bool) error {
	for {
		c.mu.Lock()
		ok, moved := done(), c.moved
		c.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ledgers yields every ledger. The caller holds the lock.
func (c *Collector) ledgers(yield func(*ledger) bool) {
	for _, g := range c.generations {
		for _, l := range g.ledgers {
			if !yield(l) {
				return
			}
		}
	}
}
