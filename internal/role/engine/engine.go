// Package engine is the top tier: it holds fleet-wide summaries, keeps them fresh and answers queries from them.
package engine

import (
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/serve/api"
	"github.com/pellucid-freight/terrace/internal/serve/console"
	"github.com/pellucid-freight/terrace/internal/storage/columns"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// Config is an engine's settings.
type Config struct {
	Memory   units.Base2Bytes `help:"Summary memory budget." default:"12GiB"`
	Limits   query.Limits     `embed:""`
	RawCores float64          `name:"query-raw-cores" default:"2" help:"Cores of a store such as Cortex that this engine's queries across hosts may use, by estimate."`
	Lineage  *lineage.Tracker `kong:"-"`
}

// Run runs an engine until ctx ends.
func Run(ctx context.Context, n *node.Node, controller *controlapi.Client, raw *rawclient.Remote, cfg Config) error {
	if !(cfg.RawCores > 0) {
		return errors.New("--query-raw-cores must be above zero")
	}
	store, err := columns.Open(filepath.Join(n.Dir, columnsFolder), n.Log)
	if err != nil {
		return err
	}
	store.LimitGeneration(int64(cfg.Memory) / 8 * 3) // the planner's share, which the running plan passes if --memory was lowered
	store.LimitCache(int64(cfg.Memory) / 64)
	e := New(n, Env{
		Follower:   catalog.NewFollower(controller, raw, lineage.Keeper(cfg.Lineage, statefile.File[catalog.State](filepath.Join(n.Dir, catalogFile))), n.Log),
		Raw:        raw.Metered(),
		Store:      store,
		Checkpoint: lineage.Keeper(cfg.Lineage, statefile.File[Checkpoint](filepath.Join(n.Dir, checkpointFile))),
		Clock:      time.Now,
		RawClock:   raw.Now,
		Kernel:     kernel(),
	}, cfg)
	api.Register(n.Public, e.Queries, raw.Metadata)
	admin.Register(n.Public, controller)
	admin.RegisterEngine(n.Public, e)
	console.Register(n.Public)
	n.SetReady(e.Started)
	e.Run(ctx)
	return store.Close()
}

// kernel returns plan.Node.Kernel.
func kernel() uint32 {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Other systems have none, whose checksum is 0.
	return crc32.ChecksumIEEE(boot)
}

// Env is what an engine needs of the world.
type Env struct {
	Kernel     uint32
	Follower   *catalog.Follower
	Raw        rawclient.Store
	Store      Store
	Checkpoint statefile.Keeper[Checkpoint]
	// Clock is the wall clock, which may be wrong.
	Clock func() time.Time
	// RawClock reads the raw store's.
	RawClock func(context.Context) (time.Time, error)
}

// Engine is the query.Summaries of one process.
type Engine struct {
	// Queries answers from this engine's summaries and those of its peers.
	Queries *query.Answerer

	*collector
	self       plan.Node
	credential *certs.Credential
	account    *memory.Account
	peers      wire.Transport
	// unwatched reaches even the peers that have been found silent.
	unwatched  wire.Transport
	checkpoint statefile.Keeper[Checkpoint]
	raw        rawclient.Store
	rechecks   await.Gate
	// rawCensuses are by selectors.
	rawCensuses *lru.Cache[string, census]
	holders     holders
	// lacking is why a starting engine has not caught up, and nil once it has.
	lacking atomic.Pointer[error]
}

// New registers an engine's methods on n.
func New(n *node.Node, env Env, cfg Config) *Engine {
	e := &Engine{
		self:        plan.Node{ID: n.ID, Tier: plan.Engine, Region: n.Region, URL: n.URL, Budget: int64(cfg.Memory), Kernel: env.Kernel},
		credential:  n.Credential,
		account:     n.Memory,
		peers:       wire.NewWatcher(n.Transport),
		unwatched:   n.Transport,
		checkpoint:  env.Checkpoint,
		raw:         env.Raw,
		rechecks:    await.NewGate(recheckAtOnce),
		rawCensuses: lru.New[string, census](rawCensusBytes),
		holders:     holders{byPeer: map[wire.Peer]*holder{}},
		collector: &collector{
			id:          n.ID,
			follower:    env.Follower,
			router:      pull.NewRouter(n.Transport, env.Follower.Catalog),
			store:       env.Store,
			pool:        pull.NewPool(int64(cfg.Memory)/16, pull.Recent),
			received:    pull.NewRemembered(int64(cfg.Memory) / 16),
			clock:       newClock(env.Clock),
			started:     time.Now(),
			rawClock:    env.RawClock,
			batchBytes:  min(int64(cfg.Memory)/256, mostBatchBytes),
			log:         n.Log,
			hurry:       await.NewSignal(),
			moved:       make(chan struct{}),
			generations: map[uint64]*generation{},
			shards:      map[int]*shard{},
		},
	}
	// With the store's cache, that is a sixteenth of the budget.
	cfg.Limits.CacheBytes = int(cfg.Memory) / 64 * 3
	cfg.Limits.RawCores = cfg.RawCores
	cfg.Limits = cfg.Limits.Within(int64(cfg.Memory))
	e.Queries = query.New(e, checkedRaw{env.Raw, e.clock.check, e.pastRetention}, cfg.Limits, n.Metrics)
	e.room = pull.NewRoom(plan.Engine, int64(cfg.Memory)/16, e.Queries.Scheduler.Processor)
	e.room.ChargeTo(n.Memory)
	n.Memory.AddCache(memory.Cache{Bytes: e.pool.Used, Clear: e.pool.Clear})
	n.Memory.AddCache(memory.Cache{Bytes: e.received.Used, Clear: e.received.Clear})
	n.Memory.AddCache(memory.Cache{Bytes: e.Queries.CacheBytes, Clear: e.Queries.ClearCaches})
	e.Queries.CheckClock = e.clock.check
	e.Queries.Losses = e.follower.Losses
	e.lacking.Store(&errFirstRound)
	e.restore(env.Checkpoint)
	e.servePeers(n.Peers)
	env.Follower.ServeHerald(n.Peers, e.self)
	e.register(n.Metrics)
	return e
}

// Run keeps the summaries fresh until ctx ends.
func (e *Engine) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { e.run(ctx) })
	loops.Go(func() { e.keepSaving(ctx, e.checkpoint) })
	loops.Go(func() { e.catchUp(ctx) })
	var known []uint64
	e.follower.Run(ctx, e.report, func(state catalog.State) {
		if numbers := slices.Sorted(maps.Keys(state.Plans)); !slices.Equal(numbers, known) {
			known = numbers
			e.roundSoon()
		}
	})
	loops.Wait()
}

// Active implements query.Summaries.
func (e *Engine) Active() *plan.Plan {
	state := e.follower.State()
	return state.Plans[state.Catalog.Generation(plan.Active)]
}

// Outgoing implements query.Handover.
func (e *Engine) Outgoing() *plan.Plan {
	state := e.follower.State()
	return state.Plans[state.Catalog.Outgoing()]
}

// Now implements query.Summaries.
func (e *Engine) Now() time.Time { return e.clock.now() }

func (e *Engine) report() controlapi.NodeReport {
	report := controlapi.NodeReport{Node: e.self, Certificates: e.credential.Endings(), Process: e.account.Figure(), Memory: max(e.pool.Used(), e.received.Used()) + e.room.Used() + e.store.CacheBytes() + e.Queries.CacheBytes()}
	e.mu.RLock()
	defer e.mu.RUnlock()
	report.Lag = e.lag().Milliseconds()
	for _, number := range slices.Sorted(maps.Keys(e.generations)) {
		generation := controlapi.GenerationReport{Generation: number}
		for _, l := range e.generations[number].ledgers {
			if l == nil {
				continue
			}
			held, progress := e.holdingOf(l)
			summary := controlapi.SummaryReport{Key: l.summary.Key, Ready: held.whole, Coarse: held.coarse, Progress: progress, Bytes: e.store.Bytes(l.summary.Key), Problem: l.lastProblem()}
			summary.Crossed = l.summary.Local != nil && e.store.EndsUndecided(l.summary.Key)
			if summary.Problem != nil && summary.Problem.Code == wire.OverBudget {
				summary.Ready, summary.Coarse = false, false
			}
			if summary.Problem == nil {
				summary.Problem = wire.ErrorOf(e.problem)
			}
			report.Memory += summary.Bytes
			generation.Summaries = append(generation.Summaries, summary)
		}
		report.Generations = append(report.Generations, generation)
	}
	return report
}

func (e *Engine) register(metrics prometheus.Registerer) {
	metrics.MustRegister(
		node.Gauge("terrace_summary_memory_bytes", "Summary memory in use.", func() float64 { return float64(e.report().Memory) }),
		node.Gauge("terrace_summary_memory_budget_bytes", "Summary memory budget.", func() float64 { return float64(e.self.Budget) }),
		node.Gauge("terrace_engine_lag_seconds", "How far as_of is behind.", func() float64 { return float64(e.report().Lag) / 1e3 }),
		node.Gauge("terrace_engine_sources_behind", "Live sources that have not sent their data up to the last round.", func() float64 {
			last := e.censusAt(math.MaxInt64)
			return float64(last.Count(last.through, nil))
		}),
		node.Gauge("terrace_engine_active_generation", "The generation that answers queries.", func() float64 {
			return float64(e.follower.Catalog().Generation(plan.Active))
		}),
		node.Gauge("terrace_engine_summaries_not_ready", "Summaries of the active generation that cannot serve their whole history.", func() float64 {
			active, n := e.follower.Catalog().Generation(plan.Active), 0
			for _, g := range e.report().Generations {
				for _, s := range g.Summaries {
					if g.Generation == active && !s.Ready {
						n++
					}
				}
			}
			return float64(n)
		}),
	)
}
