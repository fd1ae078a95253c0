// Package aggregator merges the panes of shards of agents, and stands in for agents that do not answer.
//
// An aggregator holds nothing that an answer depends on. Its panes are a cache, checked against the
// members' positions, so any aggregator can take over any shard from an engine's cursor.
package aggregator

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/units"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/catalog"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/lineage"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

const (
	// keepMerged is how long a shard's merged panes are cached, to spare its agents when another shard is repaired.
	keepMerged = 2 * time.Hour
	// Agents are called at this pace. A round over 250 of them takes half a second.
	callsPerSecond, callsAtOnce = 2000, 32
	// idleAfter is how long a shard is kept once no engine asks for it.
	idleAfter = time.Minute
)

// Config is an aggregator's settings.
type Config struct {
	Memory  units.Base2Bytes `help:"Summary memory budget." default:"2GiB"`
	Lineage *lineage.Tracker `kong:"-"`
}

// Run runs an aggregator until ctx ends.
func Run(ctx context.Context, n *node.Node, controller *controlapi.Client, raw rawclient.Store, cfg Config) error {
	follower := catalog.NewFollower(controller, raw, lineage.Keeper(cfg.Lineage, statefile.File[catalog.State](filepath.Join(n.Dir, catalogFile))), n.Log)
	recall(ctx, controller, n.Dir)
	New(n, follower, raw, cfg, time.Now).Run(ctx)
	return nil
}

// Aggregator serves the aggregator's methods of package pull.
type Aggregator struct {
	self       plan.Node
	follower   *catalog.Follower
	credential *certs.Credential
	account    *memory.Account
	agents     wire.Transport
	router     *pull.Router
	standIns   *standIns
	clock      func() time.Time
	sealed     atomic.Pointer[sealed]
	log        *slog.Logger
	// recent holds each contributor's own panes, and merged each shard's.
	recent, merged *pull.Pool
	sent           pull.Remembered
	room           *pull.Room
	scheduler      *schedule.Scheduler

	// restarted says that the process found a catalog on its disk when it started.
	restarted bool
	started   time.Time

	mu     sync.Mutex
	shards map[int]*shard
}

// New registers an aggregator on n. The clock is its wall clock.
func New(n *node.Node, follower *catalog.Follower, raw rawclient.Store, cfg Config, clock func() time.Time) *Aggregator {
	budget, scheduler := int64(cfg.Memory), newScheduler()
	a := &Aggregator{
		self:       plan.Node{ID: n.ID, Tier: plan.Aggregator, Region: n.Region, URL: n.URL, Budget: budget},
		follower:   follower,
		credential: n.Credential,
		account:    n.Memory,
		agents:     wire.Paced{Transport: n.Transport, Limiter: rate.NewLimiter(callsPerSecond, callsAtOnce)},
		router:     pull.NewRouter(n.Transport, follower.Catalog),
		standIns:   newStandIns(raw, scheduler.Store, budget/16, n.Metrics),
		clock:      clock,
		log:        n.Log,
		recent:     pull.NewPool(budget/16*3, pull.Recent),
		sent:       pull.NewRemembered(budget / 16),
		merged:     pull.NewPool(budget/16*3, keepMerged),
		restarted:  follower.Ready() == nil,
		started:    time.Now(),
		room:       pull.NewRoom(plan.Aggregator, budget/2, scheduler.Processor),
		scheduler:  scheduler,
		shards:     map[int]*shard{},
	}
	a.room.ChargeTo(n.Memory)
	n.Memory.AddCache(memory.Cache{Bytes: a.recent.Used, Clear: a.recent.Clear})
	n.Memory.AddCache(memory.Cache{Bytes: a.merged.Used, Clear: a.merged.Clear})
	n.Memory.AddCache(memory.Cache{Bytes: a.sent.Used, Clear: a.sent.Clear})
	pull.ShardChanges.Handle(n.Peers, a.changes)
	pull.ShardPanes.Handle(n.Peers, a.panes)
	pull.ShardWarm.Handle(n.Peers, a.warm)
	pull.PartPanes.Handle(n.Peers, a.part)
	pull.ShardPrepare.Handle(n.Peers, a.prepare)
	pull.ShardMeasure.Handle(n.Peers, a.measure)
	follower.ServeHerald(n.Peers, a.self)
	a.register(n.Metrics)
	n.SetReady(follower.Ready)
	return a
}

// Run follows the catalog until ctx ends.
func (a *Aggregator) Run(ctx context.Context) {
	a.follower.Run(ctx, a.report, func(state catalog.State) {
		if err := a.follower.FetchAhead(ctx, a.self.ID); err != nil {
			a.log.Debug("cannot fetch rosters ahead", "err", err)
		}
		a.standIns.keep(state.Plans, a.clock())
		a.sent.Keep(state.Plans)
		a.dropIdle()
	})
}

func (a *Aggregator) shard(id int) (*shard, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shards[id] == nil {
		if err := a.mayTake(id); err != nil {
			return nil, err
		}
		a.shards[id] = newShard(a, id)
	}
	a.shards[id].asked = time.Now()
	return a.shards[id], nil
}

func (a *Aggregator) dropIdle() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, s := range a.shards {
		if time.Since(s.asked) > idleAfter {
			s.cache.Clear()
			delete(a.shards, id)
		}
	}
}

func (a *Aggregator) changes(ctx context.Context, request pull.ShardChangesRequest) (pull.ShardChangesReply, error) {
	s, err := a.shard(request.Shard)
	if err != nil {
		return pull.ShardChangesReply{}, err
	}
	a.sealed.Store(&sealed{time.UnixMilli(request.Through), time.Now()})
	reply, err := s.changes(ctx, request)
	reply.Clock = a.clock().UnixMilli()
	return reply, err
}

func (a *Aggregator) panes(ctx context.Context, request pull.ShardPanesRequest) (pull.PanesReply, error) {
	p, err := a.planOf(ctx, request.Wants)
	if err != nil {
		return pull.PanesReply{}, err
	}
	s, err := a.shard(request.Shard)
	if err != nil {
		return pull.PanesReply{}, err
	}
	if err := s.reach(ctx, request.Floor); err != nil {
		return pull.PanesReply{}, err
	}
	results := s.cache.Share(ctx, p, request.Wants, companions(schedule.PriorityOf(ctx), p, request.Wants), s.gather)
	for i, want := range request.Wants {
		results[i] = results[i].Trim(want)
	}
	return a.sent.Reply(request, request.Readable(results))
}

func (a *Aggregator) warm(ctx context.Context, request pull.ShardPanesRequest) (bytes int64, _ error) {
	reply, err := a.panes(ctx, request)
	for _, result := range reply.Results {
		bytes += result.Bytes()
	}
	return bytes, err
}

func (a *Aggregator) part(ctx context.Context, request pull.PartPanesRequest) (pull.PanesReply, error) {
	wants := []pull.Want{request.Want}
	p, err := a.planOf(ctx, wants)
	if err != nil {
		return pull.PanesReply{}, err
	}
	var shards []pull.Fetch
	for _, id := range slices.Sorted(maps.Keys(request.Floors)) {
		shards = append(shards, a.router.Panes(id, func() pull.Cursor { return request.Floors[id] }))
	}
	results := a.room.Gather(ctx, p, wants, shards, pull.FanOut(schedule.PriorityOf(ctx)), pull.MergeAt(plan.Aggregator))
	return pull.PanesReply{Results: request.Readable(results)}, nil
}

// planOf returns the one plan that wants belong to.
func (a *Aggregator) planOf(ctx context.Context, wants []pull.Want) (*plan.Plan, error) {
	if len(wants) == 0 {
		return nil, wire.Errorf(wire.Invalid, "no panes were asked for")
	}
	p, err := a.follower.Plan(ctx, wants[0].Key.Generation)
	if err != nil {
		return nil, err
	}
	for _, want := range wants {
		if s := p.Summary(want.Key); want.Summary(p) == nil || want.Span.Empty() || s.Grid.Snap(want.Span) != want.Span {
			return nil, wire.Errorf(wire.Invalid, "%+v names no panes of generation %d", want, p.Generation)
		}
	}
	return p, nil
}

// mergeShard is the merger for one shard. It never folds: where aggregators fold, they do so once for each
// part, over all shards, so that no group is held on more than one of them.
func mergeShard(s *plan.Summary, times []int64) *summary.Merger {
	if s.Tier == plan.Aggregator {
		unfolded := *s
		unfolded.Tier = plan.Engine
		s = &unfolded
	}
	return summary.NewMerger(s, times, plan.Aggregator)
}

func (a *Aggregator) report() controlapi.NodeReport {
	report := controlapi.NodeReport{Node: a.self, Certificates: a.credential.Endings(), Process: a.account.Figure(), Memory: a.recent.Used() + a.merged.Used() + a.sent.Used() + a.room.Used() + a.standIns.memory()}
	for _, generation := range slices.Sorted(maps.Keys(a.follower.State().Plans)) {
		report.Generations = append(report.Generations, controlapi.GenerationReport{Generation: generation})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(a.shards)) {
		report.Shards = append(report.Shards, a.shards[id].report())
	}
	return report
}

func (a *Aggregator) register(metrics prometheus.Registerer) {
	metrics.MustRegister(
		a.scheduler,
		node.Gauge("terrace_summary_memory_bytes", "Summary memory in use.", func() float64 { return float64(a.report().Memory) }),
		node.Gauge("terrace_summary_memory_budget_bytes", "Summary memory budget.", func() float64 { return float64(a.self.Budget) }),
		node.Gauge("terrace_aggregator_late_agents", "Agents that this aggregator stands in for.", func() float64 {
			late := 0
			for _, s := range a.report().Shards {
				late += len(s.Late)
			}
			return float64(late)
		}),
	)
}
