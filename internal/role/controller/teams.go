package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// A team's share is judged by a plan of its queries alone, so that no other owner's install can put it over.
// That is done at each install, and again in every later plan, since series grow.

// shares returns the parts of the budgets that teams may take.
func (c *controller) shares(ctx context.Context, _ wire.Empty) (plan.TeamShares, error) {
	state, err := c.catalogCopy.read(ctx)
	if err != nil {
		return plan.TeamShares{}, err
	}
	return state.Shares(), nil
}

func (c *controller) setShare(ctx context.Context, r admin.ShareRequest) (shares plan.TeamShares, _ error) {
	err := plan.CheckShare(r.Share)
	if r.Owner != "" {
		err = cmp.Or(err, plan.CheckOwner(r.Owner))
	}
	if err != nil {
		return shares, wire.Errorf(wire.Invalid, "%v", err)
	}
	err = c.change(ctx, func(ch *rules.Change) error {
		err := ch.SetShare(r.Owner, r.Share)
		shares = ch.Shares()
		return err
	})
	return shares, err
}

// admitTeam refuses what a team's own certificate may not install. A refusal for its share is an outcome, as one for a budget is.
// An install that needs nothing new always passes, so that a team which is over its share can shrink.
func (c *controller) admitTeam(ctx context.Context, state *rules.State, team string, owned controlapi.Owned) (refusal *admin.Planned, _ error) {
	err := cmp.Or(state.CheckStoredShare(team, owned), state.CheckOutputs(team, owned, now()))
	if err == nil {
		err = c.checkSenders(ctx, state.WiderRecords(team, owned.Groups, now()))
	}
	if err != nil {
		return nil, err
	}
	share, wanted, last := state.Shares().Of(team), rules.NewWanted(owned), state.WantedBy(team)
	report := &planner.Report{Queries: []planner.QueryReport{}}
	err = planner.Validate(owned.Queries)
	if err != nil { // Planning could admit it as the copy of another query, with its share unjudged.
		report.Reason = err.Error()
		outcome, err := admin.PlannedOf(report)
		return &outcome, err
	}
	var excess string
	if wanted.AddsNeeds(last) || len(owned.Queries) > len(last.Queries) {
		excess = planner.TextOverShare(owned.Queries, share)
	}
	if excess == "" && wanted.AddsNeeds(last) {
		queries := planner.FoldCopies(owned.Queries)
		g, err := c.planInputsForUser(ctx, queries)
		if err != nil {
			return nil, err
		}
		report = g.planAlone(queries)
		excess = report.OverShare(share)
	}
	if excess == "" {
		return nil, nil
	}
	report.Fits, report.Reason = false, overShare(team, excess, share)
	outcome, err := admin.PlannedOf(report)
	return &outcome, err
}

// sendersCountFor is how long a sender's series keeps a team's rules away, which is as long as it is active.
const sendersCountFor = time.Hour

// checkSenders refuses rules that could write a series which a sender writes, as a Prometheus does with those of its own rules.
func (c *controller) checkSenders(ctx context.Context, records []rulegroup.Output) error {
	querier, err := c.store.Querier(now()-sendersCountFor.Milliseconds(), math.MaxInt64)
	if err != nil {
		return storeError(err)
	}
	defer querier.Close()
	for _, o := range records {
		asking, cancel := c.store.WithTimeout(ctx, storeTimeout)
		found, _, err := querier.LabelValues(asking, model.MetricNameLabel, nil, append(o.Selector(), replica.FromSenders())...)
		cancel()
		if err != nil {
			return storeError(err)
		}
		if len(found) > 0 {
			return wire.Errorf(wire.Denied, "the rule %.200q could write the same series as a sender has within the last hour; "+
				"rename it, keep the two apart by a label, or have an admin install it once", o.Name)
		}
	}
	return nil
}

func overShare(team, excess string, share float64) string {
	return fmt.Sprintf("the queries of the team %q need %s, and its share is %s; narrow them, or have an admin run terrace plan share", team, excess, plan.ShareText(share))
}

// planAlone plans some queries as if the cluster had no others.
func (g *planInputs) planAlone(queries []plan.Query) *planner.Report {
	alone := *g
	alone.topology.Taken, alone.running, alone.newest = planner.Shares{}, nil, nil
	report, _ := alone.plan(planner.WithoutSpare(queries))
	return report
}

// holdToShares returns an intent in which the largest queries of each team that has outgrown its share are left to raw.
// The report is that of the given intent. It returns false if no team has.
func (g *planInputs) holdToShares(state *rules.State, intent rules.Intent, report *planner.Report) (_ rules.Intent, changed bool) {
	isTeam := func(owner string) bool { return state.Wanted(intent.Installs[owner]).ByTeam }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(intent.Installs)), isTeam) {
		return intent, false
	}
	grown := map[int]rules.Growth{}
	maps.Copy(grown, intent.Grown)
	intent.Grown = grown
	for team, own := range unsharedQueries(intent.Queries, state.OwnersOf(intent)) {
		share := state.Shares().Of(team)
		// That sum is only a bound, since it has spare forms and the summaries that other owners read too.
		if !isTeam(team) || takenBy(report, own...).Most() <= share {
			continue
		}
		slices.SortStableFunc(own, func(a, b int) int { return cmp.Compare(takenBy(report, b).Most(), takenBy(report, a).Most()) })
		for demoted := 0; demoted < len(own); {
			excess := g.planAlone(planner.Select(effective(intent), func(i int) bool { return slices.Contains(own[demoted:], i) })).OverShare(share)
			if excess == "" {
				break
			}
			next := nextDemoted(demoted, len(own))
			for _, i := range own[demoted:next] {
				growth := grown[i]
				growth.Raw = overShare(team, excess, share)
				grown[i] = growth
			}
			demoted, changed = next, true
		}
	}
	return intent, changed
}

// unsharedQueries returns, by owner, the indexes of the queries that no other owner has a copy of. It leaves out the copies.
func unsharedQueries(queries []plan.Query, owners []string) map[string][]int {
	isShared := map[int]bool{}
	for i, q := range queries {
		if q.CopyOf > 0 && owners[q.CopyOf-1] != owners[i] {
			isShared[q.CopyOf-1] = true
		}
	}
	byOwner := map[string][]int{}
	for i, q := range queries {
		if q.CopyOf == 0 && !isShared[i] {
			byOwner[owners[i]] = append(byOwner[owners[i]], i)
		}
	}
	return byOwner
}

// takenBy returns the part of the room that the summaries of some queries take.
func takenBy(report *planner.Report, queries ...int) (taken planner.Shares) {
	counted := map[int]bool{}
	for _, i := range queries {
		for _, op := range report.Queries[i].Operators {
			if !counted[op.Summary] {
				counted[op.Summary] = true
				taken = taken.Plus(report.Summaries[op.Summary].Takes)
			}
		}
	}
	return taken
}
