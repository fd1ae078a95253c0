package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// firstNodesWait is how long a plan waits for the first engine and aggregator of a cluster that is starting.
const firstNodesWait = 5 * time.Second

// groundwork is what a plan is made against.
type groundwork struct {
	basis    rules.Basis
	catalog  *plan.Catalog
	topology planner.Topology
	// running is the active plan, or nil.
	running *plan.Plan
	// newest is the record of the staged generation, or else of the active one, or nil.
	newest *rules.Installed
	// candidates and sizes are what was measured.
	candidates []*plan.Summary
	sizes      []summary.Size
	notes      []string
	// retention is as far back as the plan may reach. It is 0 for an automatic plan, which reaches no further than the last.
	retention int64
}

// draft is a plan that has been made and put to the nodes.
type draft struct {
	admin.Planned
	// record is nil unless the plan fits.
	record *rules.Installed
	// bytes is the memory that each query's summaries would take, whether or not they fit.
	bytes map[int]int64
}

func (c *controller) check(ctx context.Context, r admin.PlanRequest) (admin.Planned, error) {
	if err := c.planning.Enter(ctx); err != nil {
		return admin.Planned{}, err
	}
	defer c.planning.Leave()
	if err := c.read(ctx, func(s *rules.State) error {
		if newest := s.Installed(s.Basis().Newest()); r.Beside && newest != nil {
			r.Queries = slices.Concat(effective(newest.Intent), r.Queries)
		}
		return nil
	}); err != nil {
		return admin.Planned{}, err
	}
	g, err := c.groundworkAsked(ctx, r.Queries)
	if err != nil {
		return admin.Planned{}, err
	}
	d, err := c.draftAsked(ctx, g, r.Queries)
	return d.Planned, err
}

func (c *controller) install(ctx context.Context, r admin.PlanRequest) (admin.Planned, error) {
	return c.stageRequest(ctx, r.Token, func(s *rules.State) (request, error) {
		if newest := s.Installed(s.Basis().Newest()); r.IfChanged && newest.Serves(r.Queries) {
			return request{done: newest, queries: r.Queries}, nil
		}
		return request{queries: r.Queries, reason: "install"}, nil
	})
}

func (c *controller) rollback(ctx context.Context, r admin.RollbackRequest) (admin.Planned, error) {
	return c.stageRequest(ctx, r.Token, func(s *rules.State) (request, error) {
		number := cmp.Or(r.Generation, s.Previous())
		if number == 0 {
			return request{}, wire.Errorf(wire.Invalid, "no retired generation has other queries than the active one; name a generation, or install")
		}
		g := s.Installed(number)
		if g == nil {
			return request{}, wire.Errorf(wire.Invalid, "generation %d is not in the catalog; terrace status lists those that are", number)
		}
		return request{queries: g.Queries, reason: fmt.Sprintf("rollback to %d", number)}, nil
	})
}

func (c *controller) abort(ctx context.Context, r admin.AbortRequest) (aborted admin.Aborted, err error) {
	err = c.change(ctx, size{records: 1}, func(ch *rules.Change) (err error) {
		aborted.Generation, err = ch.Abort(r.Generation, r.Token)
		return err
	})
	if err != nil {
		return aborted, err
	}
	return aborted, c.markDecisions(ctx)
}

// request is what a user asked to have staged, or the generation that already satisfies it.
type request struct {
	queries []plan.Query
	reason  string
	done    *rules.Installed
}

// stageRequest plans and stages, and starts again if the generations change meanwhile.
func (c *controller) stageRequest(ctx context.Context, token string, resolve func(*rules.State) (request, error)) (admin.Planned, error) {
	if err := c.planning.Enter(ctx); err != nil {
		return admin.Planned{}, err
	}
	defer c.planning.Leave()
	for {
		var (
			r       request
			basis   rules.Basis
			refused bool
		)
		if err := c.read(ctx, func(s *rules.State) (err error) {
			basis, r.done = s.Basis(), s.InstalledBy(token)
			switch number, answered := s.Answered(token); {
			case r.done != nil:
			case !answered:
				r, err = resolve(s)
			case number != 0:
				err = wire.Errorf(wire.Invalid, "a request with this token gave generation %d, which is no longer in the catalog", number)
			default:
				refused = true
			}
			return err
		}); err != nil {
			return admin.Planned{}, err
		}
		if r.done != nil && r.queries != nil {
			var err error
			if r.done, err = c.rename(ctx, basis, r.done, r.queries); errors.Is(err, rules.ErrOvertaken) {
				continue
			} else if err != nil {
				return admin.Planned{}, err
			}
		}
		if r.done != nil {
			return planned(r.done), c.answer(ctx, token, r.done.Plan.Generation)
		}
		if refused {
			return admin.Planned{Reason: "the plan did not fit when a request with this token was first made; use another token to try again"}, nil
		}
		g, err := c.groundworkAsked(ctx, r.queries)
		if err != nil {
			return admin.Planned{}, err
		}
		if g.basis != basis {
			continue
		}
		d, err := c.draftAsked(ctx, g, r.queries)
		if err == nil {
			err = c.stage(ctx, g, &d, token, r.reason)
		}
		if err == nil && d.Fits {
			c.sweepForInstall(ctx)
		} else if err == nil {
			err = c.answer(ctx, token, 0)
		}
		if !errors.Is(err, rules.ErrOvertaken) {
			return d.Planned, err
		}
	}
}

// answer keeps a request that has staged nothing from doing so when it is repeated.
func (c *controller) answer(ctx context.Context, token string, generation uint64) error {
	return c.do(ctx, func(ch *rules.Change) { ch.Answer(token, generation) })
}

// groundworkAsked is groundwork for a plan that a user asks for.
func (c *controller) groundworkAsked(ctx context.Context, queries []plan.Query) (*groundwork, error) {
	if err := memory.HoldOf(ctx).Add(planningBytes(queries)); err != nil {
		return nil, wire.Errorf(wire.Unavailable, "%v", err)
	}
	_ = c.recordRetention(ctx) // if the store does not answer, what it last said will do
	g, err := c.groundwork(ctx, queries)
	if err == nil {
		g.retention = cmp.Or(g.catalog.Retention, plan.DefaultRetention)
	}
	return g, err
}

// planningBytes is about what it takes to plan queries. Those past the planner's limits are refused before they take more than the most.
func planningBytes(queries []plan.Query) (bytes int64) {
	const formBytes, textCopies, most = 12 << 10, 64, 640 << 20
	for _, q := range queries {
		bytes += formBytes + textCopies*int64(len(q.Expr))
		for _, form := range q.Forms {
			bytes += formBytes + textCopies*int64(len(form.Expr))
		}
	}
	return min(bytes, most)
}

// groundwork reads the cluster, and measures what the queries might need.
func (c *controller) groundwork(ctx context.Context, queries []plan.Query) (*groundwork, error) {
	starting, cancel := context.WithTimeout(ctx, firstNodesWait)
	defer cancel()
	_ = c.replica.await(starting, func() error { // what is still missing afterwards is dealt with by draft
		isAggregator := func(n plan.Node) bool { return n.Tier == plan.Aggregator }
		if s := c.replica.state; s == nil || len(rules.Engines(s.Catalog())) == 0 || !slices.ContainsFunc(s.Catalog().Nodes, isAggregator) {
			return errJoining
		}
		return nil
	})
	g := &groundwork{}
	if err := c.read(ctx, func(s *rules.State) error {
		g.basis, g.catalog = s.Basis(), s.Catalog()
		g.newest = s.Installed(g.basis.Newest())
		if active := s.Installed(g.basis.Active); active != nil {
			g.running = active.Plan
		}
		up := *g.catalog
		up.Nodes = slices.DeleteFunc(slices.Clone(up.Nodes), func(n plan.Node) bool { return n.Tier == plan.Engine && n.Down })
		agents, budget := s.Agents(c.reports.within(recent).Late())
		g.topology = planner.TopologyOf(&up, agents, budget)
		g.topology.Sources, g.topology.AgentCores = max(g.topology.Sources, s.Sources()), c.options.AgentCores
		return nil
	}); err != nil {
		return nil, err
	}
	g.candidates = planner.Candidates(queries, g.catalog.SourceLabels)
	g.sizes, g.notes = measure(ctx, c.node.Transport, g.catalog, g.candidates)
	for _, note := range g.notes { // an automatic plan has no reply to carry them
		c.log.Warn("A measurement is incomplete", "note", note)
	}
	return g, ctx.Err()
}

// draftAsked is draft for a plan that a user asks for. A cluster that has lost the room for two copies may go on with one.
func (c *controller) draftAsked(ctx context.Context, g *groundwork, queries []plan.Query) (draft, error) {
	d, err := c.draft(ctx, g, rules.Intent{Queries: queries})
	if err != nil || d.Fits || g.newest == nil || g.newest.LoneCopies() == 0 {
		return d, err
	}
	g.topology.OneCopy = true
	if d, err = c.draft(ctx, g, rules.Intent{Queries: queries}); err == nil && d.Fits && d.record.LoneCopies() > 0 {
		d.Notes = append(d.Notes, fmt.Sprintf("the engines still have no room for two copies of everything, so %d summaries get one until an engine joins", d.record.LoneCopies()))
	}
	return d, err
}

// draft makes a plan and lets the nodes veto it. It changes nothing.
func (c *controller) draft(ctx context.Context, g *groundwork, intent rules.Intent) (draft, error) {
	report := planner.Plan(effective(intent), g.topology, planner.NewMeasured(g.candidates, g.sizes), g.running)
	engines, notes := rules.Engines(g.catalog), g.notes
	switch {
	case len(engines) == 0:
		report.Fits, report.Reason = false, "no engine is up; start one with the controllers' addresses, and install again"
	case report.Fits && beyondRetention(report.Plan, g.retention) != "":
		report.Fits, report.Reason = false, beyondRetention(report.Plan, g.retention)
	case report.Fits:
		report.Plan.SetGeneration(g.basis.Last + 1)
		if c.reports.within(recent).Outdated() {
			report.Plan.Version-- // Nodes of an earlier release will build it, so it is made again after the upgrade.
		}
		veto, unasked := prepare(ctx, c.node.Transport, g.catalog, report.Plan)
		if notes = slices.Concat(notes, unasked); veto != "" {
			report.Fits, report.Reason = false, veto
		}
	}
	outcome, err := admin.PlannedOf(report)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return draft{}, err
	}
	outcome.Notes = notes
	if len(g.notes) == 0 { // otherwise the series may be on a node that did not answer
		outcome.Unseen = planner.Unseen(g.candidates, g.sizes)
	}
	d := draft{Planned: outcome, bytes: map[int]int64{}}
	for i, q := range report.Queries {
		for _, op := range q.Operators {
			d.bytes[i] += op.Bytes
		}
	}
	if report.Fits {
		d.record = &rules.Installed{Plan: report.Plan, Intent: intent, Engines: engines, Readers: readers(report), Report: d.Report, Text: d.Text}
	}
	return d, nil
}

// readers returns, for each summary of a report, the queries that read it.
func readers(report *planner.Report) [][]int {
	all := make([][]int, len(report.Summaries))
	for i, q := range report.Queries {
		for _, op := range q.Operators {
			all[op.Summary] = slices.Compact(append(all[op.Summary], i))
		}
	}
	return all
}

// stage commits a draft if it fits, and notes its number.
func (c *controller) stage(ctx context.Context, g *groundwork, d *draft, token, reason string) error {
	if d.record == nil {
		c.metrics.plans.WithLabelValues("rejected").Inc()
		return nil
	}
	d.record.Token = token
	if err := c.change(ctx, size{records: batchRecords}, func(ch *rules.Change) error { return ch.Stage(g.basis, d.record, reason) }); err != nil {
		return err
	}
	d.Generation = d.record.Plan.Generation
	c.metrics.plans.WithLabelValues("staged").Inc()
	c.log.Info("Staged", "generation", d.Generation, "reason", reason, "summaries", len(d.record.Plan.Summaries))
	c.warn(ctx, "Cannot mark the catalog yet", c.markDecisions(ctx))
	return nil
}

// effective returns the queries with what has been learnt of them.
func effective(intent rules.Intent) []plan.Query {
	queries := slices.Clone(intent.Queries)
	for i, growth := range intent.Grown {
		q := &queries[i]
		q.Groups, q.PeakGroups = max(q.Groups, growth.Groups), max(q.PeakGroups, growth.PeakGroups)
		q.Skipped = cmp.Or(q.Skipped, growth.Raw)
	}
	return queries
}
