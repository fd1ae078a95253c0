package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// firstNodesWait is how long a plan waits for the first engine and aggregator of a cluster that is starting.
const firstNodesWait = 5 * time.Second

// planInputs is what a plan is made against.
type planInputs struct {
	basis    rules.Basis
	catalog  *plan.Catalog
	topology planner.Topology
	// running is the active plan, or nil.
	running *plan.Plan
	// newest is the record of the generation that the plan would follow, or nil.
	newest *rules.Installed
	// reusable are the generations that need no successor if they have the summaries of the new plan.
	reusable []*rules.Installed
	// candidates, sizes and profiles are what was measured.
	candidates []*plan.Summary
	sizes      []summary.Size
	profiles   []plan.Profile
	notes      []string
	// measuredShare is the part of the fleet that they are of.
	measuredShare float64
	// retention is as far back as the plan may reach. It is 0 for an automatic plan, which reaches no further than the last.
	retention int64
}

// draft is a plan that has been made and put to the nodes.
type draft struct {
	admin.Planned
	report *planner.Report
	// record is nil unless the plan fits.
	record *rules.Installed
	// reuses is set if its plan is that of a generation in use.
	reuses bool
	// bytes is the memory and disk that each query's summaries would take, whether or not they fit.
	bytes map[int]int64
}

// planInputsForUser is gatherPlanInputs for a plan that a user asks for.
func (c *controller) planInputsForUser(ctx context.Context, queries []plan.Query) (*planInputs, error) {
	g, err := c.gatherPlanInputs(ctx, plan.Large, queries)
	if err == nil {
		g.retention = cmp.Or(g.catalog.Retention, plan.DefaultRetention)
	}
	return g, err
}

// planningBytes is about the most that is live while queries are planned, as BenchmarkPlanningMemory shows.
// Those past the planner's limits are refused before they take more than the most.
func planningBytes(queries []plan.Query) (bytes int64) {
	const formBytes, copyBytes, textCopies, most = 16 << 10, 2 << 10, 64, 1280 << 20
	for _, q := range queries {
		if q.CopyOf > 0 {
			bytes += copyBytes + 8*int64(len(q.Expr))
			continue
		}
		bytes += formBytes + textCopies*int64(len(q.Expr))
		for _, form := range q.Forms {
			bytes += formBytes + textCopies*int64(len(form.Expr))
		}
	}
	return min(bytes, most)
}

// beginPlan waits for a gate, and returns a context to which the plan's memory is charged until end is called.
func (c *controller) beginPlan(ctx context.Context, gate await.Gate) (_ context.Context, end func(), _ error) {
	ctx = markAsked(ctx)
	err := gate.Enter(ctx)
	if err != nil {
		return nil, nil, err
	}
	hold := c.node.Memory.Open(memory.Upkeep, func(error) {}) // The account stops only queries, and requests that wait for a client.
	return memory.With(ctx, hold), func() {
		hold.Close()
		gate.Leave()
	}, nil
}

func charge(ctx context.Context, bytes int64) error {
	err := memory.HoldOf(ctx).Add(bytes)
	if err != nil {
		return wire.Errorf(wire.Unavailable, "%v", err)
	}
	return nil
}

// gatherPlanInputs reads the cluster, and measures what the queries might need.
func (c *controller) gatherPlanInputs(ctx context.Context, track plan.Track, queries []plan.Query) (*planInputs, error) {
	starting, cancel := context.WithTimeout(ctx, firstNodesWait)
	defer cancel()
	c.catalogCopy.await(starting, func(s *rules.State) bool { return canServe(s.Catalog()) }) // draft deals with what is still missing
	state, err := c.currentState(ctx)
	if err != nil {
		return nil, err
	}
	g := &planInputs{basis: state.Basis(track), catalog: state.Catalog()}
	g.newest = state.Installed(g.basis.Newest())
	active := state.Installed(g.basis.Active)
	if active != nil {
		g.running = g.catalog.Placed(active.Plan)
	}
	err = charge(ctx, planningBytes(queries))
	if err != nil {
		return nil, err
	}
	g.candidates = planner.Candidates(queries, g.catalog.SourceLabels)
	err = charge(ctx, askedBytes*int64(min(maxAsked, len(g.candidates)*len(byAggregator(g.catalog.Shards, 0)))))
	if err != nil {
		return nil, err
	}
	measured, notes := c.sizes.get(ctx, g.candidates, func(lacking []*plan.Summary) (pull.MeasureReply, []string) {
		return measure(schedule.With(ctx, c.measuringPriority()), c.node.Transport, g.catalog, lacking)
	})
	g.sizes = measured.Sizes
	g.profiles = measured.Profiles
	g.notes = notes

	up := *g.catalog
	up.Nodes = slices.DeleteFunc(slices.Clone(up.Nodes), func(n plan.Node) bool { return n.Tier == plan.Engine && g.catalog.PassesOver(n) })
	fleet := c.seen.facts().countFleet(g.catalog)
	g.measuredShare = shareMeasured(measured, len(g.catalog.Shards), len(fleet.agents))
	g.topology = planner.TopologyOf(&up, len(fleet.agents), c.agentBudget(measured.AgentBudget))
	g.topology.Sources, g.topology.AgentCores = max(g.topology.Sources, fleet.sources), c.options.AgentCores
	g.topology.Taken = state.Taken(track, len(queries))
	for _, note := range g.notes { // an automatic plan has no reply to carry them
		c.log.Warn("A measurement is incomplete", "note", note)
	}
	return g, ctx.Err()
}

// canServe reports whether a catalog has an engine that is up, and an aggregator.
func canServe(catalog *plan.Catalog) bool {
	return len(rules.Engines(catalog)) > 0 && slices.ContainsFunc(catalog.Nodes, func(n plan.Node) bool { return n.Tier == plan.Aggregator })
}

// currentState returns a catalog with the shards of every write before the call, and the numbers that nodes have heard of.
// A plan for a part of the fleet might not fit the whole, so it fails unless every log answers.
func (c *controller) currentState(ctx context.Context) (*rules.State, error) {
	err := c.refreshStoreView(ctx, storeTimeout)
	if err != nil {
		return nil, storeError(err)
	}
	err = cmp.Or(c.placeShards(ctx), c.recordRetention(ctx))
	if err != nil {
		return nil, err
	}
	err = c.changeAsLeader(ctx, func(ch *rules.Change) { ch.NumberPast(c.reports.within(rules.DownAfter).Highest()) })
	return c.catalogCopy.current(), err
}

// agentBudget returns the summary memory that a plan must fit on every agent, or 0 if that is unknown.
func (c *controller) agentBudget(measured int64) int64 {
	if measured != 0 {
		c.measuredBudget.Store(measured)
	}
	least := measured
	for _, shard := range c.reports.within(recent).Serving() {
		least = pull.LeastBudget(least, shard.AgentBudget)
	}
	return cmp.Or(least, c.measuredBudget.Load(), int64(c.options.AgentMemory))
}

// draft makes a plan and lets the nodes veto it. It changes nothing.
func (c *controller) draft(ctx context.Context, g *planInputs, intent rules.Intent) (draft, error) {
	report, concession := g.plan(effective(intent))
	if held, changed := g.holdToShares(c.catalogCopy.current(), intent, report); changed {
		intent = held
		report, concession = g.plan(effective(intent))
	}
	engines, notes := rules.Engines(g.catalog), g.notes
	reused := slices.IndexFunc(g.reusable, func(in *rules.Installed) bool { return report.Adopt(in.Plan) })
	switch {
	case reused >= 0:
		engines = g.reusable[reused].Engines
	case len(engines) == 0:
		report.Fits, report.Reason = false, "no engine is up; start one with the controllers' addresses, and install again"
	case report.Fits && beyondRetention(report.Plan, g.retention) != "":
		report.Fits, report.Reason = false, beyondRetention(report.Plan, g.retention)
	case report.Fits && g.isBlind(c.catalogCopy.current(), report.Plan):
		return draft{}, wire.Errorf(wire.Busy, "the cluster has samples, and none could be measured, so it is unknown whether the plan fits: %s. "+
			"Nothing was changed; check the aggregators and the raw store, and try again", g.notes[0])
	case report.Fits:
		report.Plan.SetGeneration(c.catalogCopy.current().Next())
		report.Plan.SetID(newID())
		veto, unasked := prepare(ctx, c.node.Transport, g.catalog, report.Plan, prepareTimeout+c.store.Slack())
		notes = slices.Concat(notes, unasked)
		if veto != "" {
			report.Fits, report.Reason = false, veto
		}
		if concession != "" {
			engines = nil // The duty that moves copies then makes the second ones.
			notes = append(notes, concession)
		}
	}
	outcome, err := admin.PlannedOf(report)
	err = cmp.Or(err, ctx.Err())
	if err != nil {
		return draft{}, err
	}
	outcome.Notes = notes
	if len(g.notes) == 0 { // otherwise the series may be on a node that did not answer
		outcome.Unseen = planner.Unseen(intent.Queries, g.candidates, g.sizes)
	}
	d := draft{Planned: outcome, report: report, reuses: reused >= 0, bytes: map[int]int64{}}
	for i, q := range report.Queries {
		for _, op := range q.Operators {
			d.bytes[i] += op.Bytes + op.Disk
		}
	}
	if report.Fits {
		d.record = &rules.Installed{
			Plan: report.Plan, Intent: intent, Engines: engines, Use: report.Use,
			Readers: readers(report), Predicted: predicted(report), Report: d.Report, Text: d.Text,
		}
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

// stage commits a draft if it fits, and notes its number. The record also has the edits that go with it.
func (c *controller) stage(ctx context.Context, g *planInputs, d *draft, cause rules.Cause, with ...func(*rules.Change) error) error {
	if d.record == nil {
		c.metrics.plans.WithLabelValues("rejected").Inc()
		return nil
	}
	err := c.change(ctx, func(ch *rules.Change) error {
		err := d.number(ch.Next()) // Another track may have taken the one that it was made with.
		for _, edit := range with {
			err = cmp.Or(err, edit(ch))
		}
		return cmp.Or(err, ch.Stage(g.basis, d.record, cause))
	})
	if err != nil {
		return err
	}
	c.metrics.plans.WithLabelValues("staged").Inc()
	c.log.Info("Staged", "generation", d.Generation, "track", cmp.Or(g.basis.Track, "large"), "reason", cause.Reason, "summaries", len(d.record.Plan.Summaries))
	return nil
}

func (d *draft) number(generation uint64) error {
	d.Generation = generation
	if d.record.Plan.Generation == generation {
		return nil
	}
	d.record.Plan.SetGeneration(generation)
	outcome, err := admin.PlannedOf(d.report)
	d.Report, d.record.Report = outcome.Report, outcome.Report
	return err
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
