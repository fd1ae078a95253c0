// Package ruler runs recording and alerting rules on the engines. docs/tasks/alert.md says what it promises.
//
// Prometheus's packages parse the rules, expand their templates, track `for`, and notify Alertmanager.
// This one decides when and where a group runs, moves its state between engines, and holds alerts while data is missing.
package ruler

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Other nodes are probed at every tick, and groups are begun at every step.
const tick, step = time.Second, 200 * time.Millisecond

var errWaiting = errors.New("rules wait for the raw store to answer, and then for senders to catch up")

// Store is the raw store.
type Store interface {
	storage.Queryable
	Write(context.Context, []series.Series) ([]series.Refusal, error)
	// Check fails unless the whole store answers.
	Check(context.Context) error
}

// Env is what a Ruler needs of its engine.
type Env struct {
	ID    string
	Query func(context.Context, query.Request) (*query.Answer, error)
	Store Store
	Fleet Fleet
	// Peers returns the other engines. Transport calls them, and Server serves them.
	Peers     func() []wire.Peer
	Transport wire.Transport
	Server    wire.Server
	// Ready is false while other engines are better placed to answer queries.
	Ready func() bool
	// Now is the cluster's time.
	Now func() time.Time
	// SealDelay is how long after its time a pane is complete.
	SealDelay time.Duration
	Memory    *memory.Account
	Metrics   prometheus.Registerer
	Log       *slog.Logger
}

// Ruler runs one engine's share of the groups.
type Ruler struct {
	env      Env
	settings Settings
	notifier Notifier
	metrics  metrics
	builtIn  *definition
	outages  outages
	mirror   mirror
	jobs     sync.WaitGroup

	mu sync.Mutex
	// byOwner has the installed groups. defined has them all in order, with the built-in one, and is replaced whole.
	byOwner map[string][]*definition
	defined []*definition
	// running has this engine's groups by key. Only Run changes it, and so reads it without the lock.
	running map[string]*group
	health  health
	heard   map[string]heard
	// storeAnswered is when a probe of the store last succeeded, and storeErr is the outcome of the last.
	storeAnswered time.Time
	storeErr      error
	// awake is since when the engine has had rules, and has not been paused.
	awake time.Time
	// noWorse is when it last reached the store, or no other engine did.
	noWorse time.Time
}

type metrics struct {
	evaluations, failures, missed prometheus.Counter
	queries                       *prometheus.CounterVec
	groups                        prometheus.Gauge
}

// New returns a Ruler with no rules, and registers its methods.
func New(env Env, settings Settings, notifier Notifier) *Ruler {
	with := promauto.With(env.Metrics)
	r := &Ruler{
		env: env, settings: settings, notifier: notifier, builtIn: builtIn(),
		outages: outages{lastOpen: map[string]time.Time{}},
		mirror:  mirror{byLabels: map[uint64]sentAlert{}},
		byOwner: map[string][]*definition{}, running: map[string]*group{}, heard: map[string]heard{},
		metrics: metrics{
			evaluations: with.NewCounter(prometheus.CounterOpts{Name: "terrace_rule_evaluations_total", Help: "Evaluations of rules."}),
			failures:    with.NewCounter(prometheus.CounterOpts{Name: "terrace_rule_failures_total", Help: "Times that a rule could not be evaluated, or its result not stored."}),
			missed: with.NewCounter(prometheus.CounterOpts{
				Name: "terrace_rule_group_missed_total", Help: "Evaluations of groups that were left out because the last had not ended.",
			}),
			queries: with.NewCounterVec(prometheus.CounterOpts{Name: "terrace_rule_queries_total", Help: "Answers to rules, by their source."}, []string{"source"}),
			groups:  with.NewGauge(prometheus.GaugeOpts{Name: "terrace_rule_groups", Help: "Groups that this engine runs."}),
		},
	}
	healthMethod.Handle(env.Server, r.tellHealth)
	statusMethod.Handle(env.Server, r.tellStatus)
	mirrorMethod.Handle(env.Server, r.hearSent)
	return r
}

// Install replaces an owner's groups.
func (r *Ruler) Install(owner string, groups []plan.RuleGroup) {
	defined, err := define(owner, groups, r.settings, r.env.SealDelay)
	if err != nil {
		r.env.Log.Error("some rules cannot be read, and are not evaluated; install them again", "owner", owner, "err", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byOwner[owner] = defined
	r.defined = nil
	for _, name := range slices.Sorted(maps.Keys(r.byOwner)) {
		r.defined = append(r.defined, r.byOwner[name]...)
	}
	if len(r.defined) > 0 {
		r.defined = append(r.defined, r.builtIn)
	}
}

func (r *Ruler) definitions() []*definition {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.defined
}

// Run evaluates groups until ctx ends. It resolves no alert then: another engine carries on.
func (r *Ruler) Run(ctx context.Context) {
	defer r.jobs.Wait()
	r.jobs.Go(func() { r.watch(ctx) })
	var last time.Time
	for await.Sleep(ctx, step) {
		now, defined := time.Now(), r.definitions()
		if len(defined)+len(r.running) == 0 {
			await.Sleep(ctx, tick)
			continue
		}
		if now.Sub(last) >= goneAfter {
			r.wake(now)
		}
		// By then it has heard from the other engines.
		if now.Sub(r.awake) >= 2*tick {
			r.step(ctx, now, defined)
		}
		last = now
	}
}

// wake begins afresh after a pause, in which other engines have taken this one's groups.
func (r *Ruler) wake(now time.Time) {
	for key := range r.running {
		r.replace(key, nil)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awake = now
}

func (r *Ruler) step(ctx context.Context, now time.Time, defined []*definition) {
	v := r.survey(now)
	shortfalls, age := r.env.Fleet.Shortfalls()
	r.outages.update(now, v.storeDown, shortfalls, age)
	removed := maps.Clone(r.running)
	for _, d := range defined {
		delete(removed, d.key)
		if v.engineOf(d.key) == r.env.ID {
			r.advance(ctx, r.adopt(ctx, d), v)
		} else {
			r.replace(d.key, nil)
		}
	}
	for key, g := range removed {
		g.stop()
		if !g.busy.Load() {
			r.replace(key, nil)
			end := g.end()
			r.jobs.Go(func() { r.retire(ctx, g.rules, end) })
		}
	}
	r.metrics.groups.Set(float64(len(r.running)))
}

// replace stops the group with some key, if it runs here, and puts g in its place unless that is nil.
func (r *Ruler) replace(key string, g *group) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old := r.running[key]
	if old != nil {
		old.stop()
		delete(r.running, key)
	}
	if g != nil {
		r.running[key] = g
	}
}

// adopt returns the running group for a definition. An edit takes effect between evaluations.
func (r *Ruler) adopt(ctx context.Context, d *definition) *group {
	old := r.running[d.key]
	if old != nil && (old.installed == d.installed || old.busy.Load()) {
		return old
	}
	g := &group{definition: d, ruler: r, rules: r.newRules(d), stop: func() {}}
	if old != nil {
		removed := g.inherit(ctx, old)
		end := old.end()
		r.begin(ctx, g, func(ctx context.Context) { r.retire(ctx, removed, end) })
	}
	r.replace(d.key, g)
	return g
}

// advance does what is due for a group. Firing alerts are repeated whether or not it can be evaluated.
func (r *Ruler) advance(ctx context.Context, g *group, v view) {
	waiting := r.outages.waiting
	if time.Since(g.resent) >= resendEvery {
		g.resend(ctx, waiting)
	}
	at := g.due(r.env.Now())
	resumes := g.waited && !waiting
	if at.Equal(g.attempted) && !resumes || g.busy.Load() {
		return
	}
	if !g.attempted.IsZero() {
		r.metrics.missed.Add(float64(max(0, at.Sub(g.attempted)/g.interval-1)))
	}
	g.attempted, g.waited = at, waiting
	switch {
	case g.key == builtInKey:
		g.report(ctx, at, findings(v, &r.outages), waiting)
		if waiting {
			r.repeatAbandoned()
		}
	case waiting:
		g.fail(errWaiting)
	default:
		lack := r.outages.missing(time.Now())
		r.begin(ctx, g, func(ctx context.Context) { g.evaluate(ctx, at, lack) })
	}
}

func (g *group) resend(ctx context.Context, withoutStore bool) {
	g.resent = time.Now()
	valid := validFor
	if withoutStore && g.key != builtInKey { // Built-in alerts are not stored, so no other engine would resolve them.
		valid = validWithoutStore
	}
	for _, r := range g.rules {
		if r.alerting != nil {
			r.alerting.sendFiring(ctx, valid)
		}
	}
}

// begin runs a job on a group that is not busy.
func (r *Ruler) begin(ctx context.Context, g *group, job func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	g.stop = cancel
	g.busy.Store(true)
	r.jobs.Go(func() {
		defer g.busy.Store(false)
		defer cancel()
		job(ctx)
	})
}

// charged returns a context whose memory counts as a query's, until release is called.
func (r *Ruler) charged(ctx context.Context) (_ context.Context, release func()) {
	ctx, stop := context.WithCancelCause(ctx)
	hold := r.env.Memory.Open(memory.Query, stop)
	return memory.With(ctx, hold), func() {
		stop(nil)
		hold.Close()
	}
}
