// Package relay passes the output of rules to the agents of the hosts that it is about.
//
// A ruler writes to one agent, and much of what it records keeps the host or instance label. If that agent claimed those
// sources, each would have two writers, and all its summaries would be evaluated from the raw store for as long as the rule ran.
// A series may be written at any agent, and more than once, so nothing here can make an answer wrong: whatever no other
// agent takes is written at this one.
package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/lru"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// An agent is a source's home for homeFor after it took other samples of it than rules' outputs. Only a home takes
	// relayed series, and it relays none. Otherwise a host's agent and the ruler's could keep each other's claims alive.
	homeFor = 5 * time.Minute
	// A route is kept for routeFor while it works. One that failed, or the lack of one, is kept for retryAfter.
	routeFor, retryAfter = 30 * time.Minute, time.Minute
	// A call that fails costs the source a second writer for 15 minutes, so it gets longer than a look-up does.
	lookUpTimeout, callTimeout = 2 * time.Second, 5 * time.Second
	callsAtOnce                = 128
	// Each cache has room for some 80,000 sources. maxBytes bounds one call, once it is decompressed.
	cacheBytes, entryBytes, maxBytes = 16 << 20, 160, 8 << 20
)

var method = wire.Method[request, reply]{Name: "agent/relay"}

type request struct {
	// Body is a Remote Write 1.0 request.
	Body []byte
}

type reply struct {
	Refusals []rawclient.Refusal
	// Declined indexes the series whose home this agent is not.
	Declined []int
}

// Env is what a Relay needs of its agent.
type Env struct {
	Member       string
	SourceLabels plan.SourceLabels
	// ReplicaLabels mark the series of replicated senders, which one agent must see all of.
	ReplicaLabels []string
	// Write stores series at this agent.
	Write func(context.Context, []rawclient.Series) ([]rawclient.Refusal, error)
	// Controller and Agents carry calls. Without them nothing is relayed.
	Controller, Agents wire.Transport
}

// Relay is safe for concurrent use.
type Relay struct {
	Env
	// home has when each source last sent this agent samples of its own.
	home   *lru.Cache[plan.Source, time.Time]
	routes *lru.Cache[plan.Source, route]
}

// route is the other members that hold a claim on a source, and have not failed since. The first is tried.
type route struct {
	members []plan.Member
	until   time.Time
}

// New returns a relay.
func New(env Env) *Relay {
	return &Relay{Env: env, home: lru.New[plan.Source, time.Time](cacheBytes), routes: lru.New[plan.Source, route](cacheBytes)}
}

func isOutput(s rawclient.Series) bool { return plan.IsRuleOutput(s.Labels) }

// Note is told of each write at this agent, and its sources.
func (r *Relay) Note(series []rawclient.Series, sources []plan.Source) {
	if slices.ContainsFunc(series, isOutput) {
		sources = nil
		for _, s := range series {
			if !isOutput(s) && len(s.Samples) > 0 {
				sources = append(sources, r.SourceLabels.Of(s.Labels))
			}
		}
	}
	now := time.Now()
	for _, source := range slices.Compact(sources) {
		r.home.Put(source, now, entryBytes+len(source))
	}
}

func (r *Relay) isHome(source plan.Source) bool {
	at, ok := r.home.Get(source)
	return ok && time.Since(at) < homeFor
}

func (r *Relay) isReplicated(series labels.Labels) bool {
	return slices.ContainsFunc(r.ReplicaLabels, series.Has)
}

// Write is Env.Write, after passing on what it can.
func (r *Relay) Write(ctx context.Context, series []rawclient.Series) ([]rawclient.Refusal, error) {
	if r.Agents == nil {
		return r.Env.Write(ctx, series)
	}
	// foreign has the series of each source that has its home elsewhere, or nowhere.
	foreign, own := map[plan.Source][]int{}, map[plan.Source]bool{plan.Unlabelled: true}
	for i, s := range series {
		if source := r.SourceLabels.Of(s.Labels); !isOutput(s) || r.isReplicated(s.Labels) || r.isHome(source) {
			own[source] = true
		} else if len(s.Samples) > 0 {
			foreign[source] = append(foreign[source], i)
		}
	}
	for source := range own {
		delete(foreign, source)
	}
	r.lookUp(ctx, foreign)

	byMember := map[plan.Member][]int{}
	for source, indexes := range foreign {
		if route, _ := r.routes.Get(source); len(route.members) > 0 {
			byMember[route.members[0]] = append(byMember[route.members[0]], indexes...)
		}
	}
	var (
		mu       sync.Mutex
		refusals []rawclient.Refusal
		taken    = make([]bool, len(series))
		calls    errgroup.Group
	)
	calls.SetLimit(callsAtOnce)
	for member, indexes := range byMember {
		calls.Go(func() error {
			reply := r.send(ctx, member, pick(series, indexes))
			mu.Lock()
			defer mu.Unlock()
			for _, i := range indexes {
				taken[i] = true
			}
			for _, n := range reply.Declined {
				if taken[indexes[n]] = false; ctx.Err() == nil {
					r.giveUp(r.SourceLabels.Of(series[indexes[n]].Labels), member)
				}
			}
			refusals = append(refusals, renumber(reply.Refusals, indexes)...)
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	more, err := r.writeSome(ctx, series, func(i int) bool { return !taken[i] })
	return append(refusals, more...), err
}

// lookUp asks the controller for the routes that are missing or old. If it does not answer, old ones stay.
func (r *Relay) lookUp(ctx context.Context, sources map[plan.Source][]int) {
	var wanted []plan.Source
	for source := range sources {
		if route, _ := r.routes.Get(source); time.Now().After(route.until) {
			wanted = append(wanted, source)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	for some := range slices.Chunk(wanted, controlapi.MaxWritersAsked) {
		writers, err := controlapi.Writers.Call(ctx, r.Controller, wire.Peer{}, some)
		for i, source := range some {
			route, _ := r.routes.Get(source)
			route.until = time.Now().Add(retryAfter)
			if err == nil && i < len(writers) {
				if route.members = slices.DeleteFunc(writers[i], func(m plan.Member) bool { return m.Name == r.Member }); len(route.members) > 0 {
					route.until = time.Now().Add(routeFor)
				}
			}
			r.setRoute(source, route)
		}
	}
}

func (r *Relay) setRoute(source plan.Source, to route) {
	r.routes.Put(source, to, entryBytes*max(len(to.members), 1)+len(source))
}

// giveUp has later writes of a source try its next member, or stay here.
func (r *Relay) giveUp(source plan.Source, member plan.Member) {
	switch was, _ := r.routes.Get(source); {
	case len(was.members) == 0 || was.members[0] != member:
	case len(was.members) == 1:
		r.setRoute(source, route{until: time.Now().Add(retryAfter)})
	default:
		r.setRoute(source, route{members: was.members[1:], until: was.until})
	}
}

// send takes a call that fails, or a reply that makes no sense, for one that declines everything.
func (r *Relay) send(ctx context.Context, to plan.Member, series []rawclient.Series) reply {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	got, err := method.Call(ctx, r.Agents, wire.Peer{ID: to.Agent, URL: to.URL}, request{remotewrite.Encode(series)})
	outside := func(i int) bool { return i < 0 || i >= len(series) }
	if err == nil && !slices.ContainsFunc(got.Declined, outside) && !slices.ContainsFunc(got.Refusals, func(f rawclient.Refusal) bool { return outside(f.Series) }) {
		return got
	}
	got = reply{}
	for i := range series {
		got.Declined = append(got.Declined, i)
	}
	return got
}

// Serve takes what other agents relay. get returns the agent's Relay once it has one.
func Serve(s wire.Server, get func(context.Context) (*Relay, error)) {
	method.Handle(s, func(ctx context.Context, req request) (reply reply, _ error) {
		r, err := get(ctx)
		if err != nil {
			return reply, err
		}
		if size, err := snappy.DecodedLen(req.Body); err != nil || size > maxBytes {
			return reply, wire.Errorf(wire.TooLarge, "relayed series may have at most %d MiB", maxBytes>>20)
		}
		series, err := remotewrite.Decode(req.Body)
		if err != nil {
			return reply, wire.Errorf(wire.Invalid, "cannot read the relayed series: %v", err)
		}
		reply.Refusals, err = r.writeSome(ctx, series, func(i int) bool {
			// One without samples carries metadata.
			takes := len(series[i].Samples) == 0 || isOutput(series[i]) && r.isHome(r.SourceLabels.Of(series[i].Labels))
			if !takes {
				reply.Declined = append(reply.Declined, i)
			}
			return takes
		})
		return reply, err
	})
}

// writeSome stores here the series whose indexes pass a test.
func (r *Relay) writeSome(ctx context.Context, series []rawclient.Series, test func(int) bool) ([]rawclient.Refusal, error) {
	var indexes []int
	for i := range series {
		if test(i) {
			indexes = append(indexes, i)
		}
	}
	refusals, err := r.Env.Write(ctx, pick(series, indexes))
	return renumber(refusals, indexes), err
}

func pick(series []rawclient.Series, indexes []int) []rawclient.Series {
	picked := make([]rawclient.Series, len(indexes))
	for n, i := range indexes {
		picked[n] = series[i]
	}
	return picked
}

// renumber turns the refusals of picked series into those of all.
func renumber(refusals []rawclient.Refusal, indexes []int) []rawclient.Refusal {
	for n := range refusals {
		refusals[n].Series = indexes[refusals[n].Series]
	}
	return refusals
}
