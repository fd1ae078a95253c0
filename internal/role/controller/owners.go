package controller

import (
	"context"
	"maps"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// export returns installed queries, from the last known catalog if the store is down.
// It has the owner auto only if that is named.
func (c *controller) export(ctx context.Context, name string) (admin.Exported, error) {
	err := c.catalogCopy.fetch(ctx, 0, storeViewTimeout)
	state := c.catalogCopy.current()
	if err != nil && !isOwn(state) {
		return nil, storeError(err)
	}
	if name == plan.AutoOwner {
		queries := slices.Clone(autoQueries(state))
		for i := range queries {
			queries[i].Copies = nil // Once a user installs them, they may share summaries.
		}
		return admin.Exported{{Owner: name, Owned: controlapi.Owned{Queries: queries}}}, nil
	}
	exported := admin.Exported{}
	for _, o := range state.Catalog().Owners {
		if name == "" || name == o.Name {
			exported = append(exported, admin.ExportedOwner{Owner: o.Name, Owned: state.WantedBy(o.Name).Owned})
		}
	}
	if name != "" && len(exported) == 0 {
		return nil, wire.Errorf(wire.Invalid, "the owner %.150q has installed nothing; terrace status --json lists the owners", name)
	}
	return exported, nil
}

func autoQueries(state *rules.State) []plan.Query {
	g := state.Newest(plan.Auto)
	if g == nil {
		return nil
	}
	return g.Queries
}

// changes says what an install has done, given a state that has it.
func (a *attempt) changes(outcome admin.Planned, state *rules.State) *admin.Changes {
	changes := &admin.Changes{Builds: outcome.Generation >= a.before.Next()}
	staged, _ := state.Catalog().Numbered(a.before.Basis(plan.Large).Staged)
	if staged.State == plan.Aborted {
		changes.GivenUp = staged.Number
	}
	exprs := map[string]string{}
	for _, q := range a.before.WantedBy(a.Owner).Queries {
		exprs[q.Name] = q.Expr
	}
	for _, q := range a.Queries {
		expr, had := exprs[q.Name]
		if !had {
			changes.Added = append(changes.Added, q.Name)
		} else if expr != q.Expr {
			changes.Rewritten = append(changes.Rewritten, q.Name)
		}
		delete(exprs, q.Name)
	}
	changes.Removed = slices.Sorted(maps.Keys(exprs))
	return changes
}

// queriesOf counts the queries of a generation, whose record may name only its installs.
func queriesOf(state *rules.State, g rules.Outline) (count int) {
	if g.Queries > 0 {
		return g.Queries
	}
	for _, id := range g.Installs {
		count += len(state.Wanted(id).Queries)
	}
	return count
}

// describeOwners adds the owners to a status, and the installs that were lost.
func describeOwners(status *admin.Status, state *rules.State) {
	var losers []string
	lost := 0
	for _, o := range state.Catalog().Owners {
		listed := admin.Owner{Owner: o, Queries: len(state.Wanted(o.Install.ID).Queries)}
		if !o.Active {
			listed.Generation = state.GenerationFor(o.Name)
		}
		status.Owners = append(status.Owners, listed)
		if o.Rejected != "" {
			problem(status, "install_rejected", "Its earlier queries and rules are installed again. Narrow the query or add room, then install again.",
				"the last install of the owner %q was admitted on guessed sizes, and does not fit: %s", o.Name, o.Rejected)
		}
		for _, stopped := range state.Wanted(o.Install.ID).Stopped {
			problem(status, "rule_stopped", "Its other rules run. Have the team install again, or install the rule for it as the admin.",
				"a rule of the team %q, which release 0.5.0 should have refused, has been stopped: %s", o.Name, stopped)
		}
		if o.Lost.ID != 0 {
			losers = append(losers, o.Name)
			lost = lost + len(state.Wanted(o.Lost.ID).Queries)
		}
	}
	if auto := autoQueries(state); len(auto) > 0 {
		status.Owners = append(status.Owners, admin.Owner{Owner: plan.Owner{Name: plan.AutoOwner, Active: state.Basis(plan.Auto).Staged == 0}, Queries: len(auto)})
	}
	status.LostGeneration = state.Lost()
	if state.Lost() != 0 {
		problem(status, "plan_lost", "To serve them again, run terrace plan rollback, with --owner for each. An owner's next install ends its part of this notice too.",
			"the raw store has lost the install of generation %d, and an engine has kept its %s, of %s: %q",
			state.Lost(), english.Plural(lost, "query", "queries"), english.Plural(len(losers), "owner", ""), losers[:min(len(losers), examples)])
	}
}
