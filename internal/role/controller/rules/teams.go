package rules

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// This file has what a team's own certificate may not do. An admin is held to none of it.
// journal/decisions/teams-own-keys.md has the reasons.

// Shares returns the parts of the budgets that teams may take.
func (s *State) Shares() plan.TeamShares {
	return plan.TeamShares{Default: cmp.Or(s.head.Shares.Default, plan.DefaultShare), Owners: s.head.Shares.Owners}
}

// SetShare sets an owner's share, or with no owner that of all who have none of their own. A share of 0 removes the setting.
func (c *Change) SetShare(owner string, share float64) error {
	if owner == "" {
		c.head.Shares.Default = share
		return nil
	}
	owners := map[string]float64{}
	maps.Copy(owners, c.head.Shares.Owners)
	owners[owner] = share
	if share == 0 {
		delete(owners, owner)
	}
	if len(owners) > maxOwners {
		return wire.Errorf(wire.TooLarge, "%d owners have shares of their own, which is the limit; give some of them the default", maxOwners)
	}
	c.head.Shares.Owners = owners
	return nil
}

// CheckStoredShare refuses a team's install that would take more than its share of the catalog's room for installs.
func (s *State) CheckStoredShare(owner string, owned controlapi.Owned) error {
	encoded, err := controlapi.Encode(owned)
	if err != nil {
		return err
	}
	const copies = 3 // An owner also keeps the installs that an abort and a rollback return to.
	most := int(s.Shares().Of(owner) * maxWantedBytes / copies)
	if len(encoded) > most {
		return wire.Errorf(wire.Denied, "the queries and rules of %q take %d bytes when compressed, and its share is %d; install fewer, or have an admin run terrace plan share",
			owner, len(encoded), most)
	}
	return nil
}

// CheckOutputs refuses a team's install whose rules could write a series or an alert of another owner or of a sender.
// A rule that the team runs already passes as it is, since it was checked or an admin installed it.
func (s *State) CheckOutputs(team string, owned controlapi.Owned, now int64) error {
	running, ended := outputsOf(s.rightfulVersions(team), now)
	var changed []rulegroup.Output
	for _, group := range owned.Groups {
		changed = append(changed, slices.DeleteFunc(rulegroup.Outputs(group), func(o rulegroup.Output) bool {
			return slices.ContainsFunc(running[o.Name], o.Equal)
		})...)
	}
	for _, o := range changed {
		if unknown := o.Unknown(); unknown != "" {
			return wire.Errorf(wire.Denied, "the rule %.200q cannot be checked, since it has %.200q; rewrite it, or have an admin install it once", o.Name, unknown)
		}
	}
	for _, o := range slices.Concat(changed, s.newlyRecorded(team, owned.Queries)) {
		err := checkName(o, slices.Concat(running[o.Name], ended[o.Name]))
		if err != nil {
			return err
		}
	}
	if len(changed) == 0 {
		return nil
	}
	for _, owner := range s.Catalog().Owners {
		if owner.Name == team {
			continue
		}
		other := neighbour{name: owner.Name}
		other.running, other.ended = outputsOf(s.ruleVersions(owner.Name), now)
		for _, o := range changed {
			err := other.check(o, running[o.Name], ended[o.Name])
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkName refuses a name that is not for teams, unless one of the rules that the team has had has it.
func checkName(o rulegroup.Output, had []rulegroup.Output) error {
	switch {
	case slices.ContainsFunc(had, o.SameName):
	case !o.IsAlert && !strings.Contains(o.Name, ":"):
		return wire.Errorf(wire.Denied, "a team may record only metrics with a colon in their names, since senders may write the others; "+
			"rename %.200q, as in job:requests:rate5m, or have an admin install it once", o.Name)
	case o.IsBuiltIn():
		return wire.Errorf(wire.Denied, "the engines use the name %.200q by themselves; choose another", o.Name)
	}
	return nil
}

// neighbour is another owner, with its rules by name.
type neighbour struct {
	name           string
	running, ended map[string][]rulegroup.Output
}

// check refuses a team's rule that could change the neighbour's series or alerts. It takes the team's own rules of that name.
func (n neighbour) check(o rulegroup.Output, running, ended []rulegroup.Output) error {
	covers := func(had rulegroup.Output) bool { return had.Covers(o) }
	switch {
	case slices.ContainsFunc(n.running[o.Name], o.Overlaps):
		return wire.Errorf(wire.Denied, "the rule %.200q could write the same series as a rule of the owner %q; "+
			"rename it, or give both a label that tells them apart, such as team", o.Name, n.name)
	case slices.ContainsFunc(n.ended[o.Name], o.Overlaps) && !slices.ContainsFunc(slices.Concat(running, ended), covers):
		return wire.Errorf(wire.Denied, "the rule %.200q could write the same series as a rule that the owner %q had within the last 50 hours; "+
			"rename it, or have an admin install it once", o.Name, n.name)
	case o.IsAlert || !slices.ContainsFunc(n.running[o.Name], o.SameName) || slices.ContainsFunc(running, covers):
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(n.running)) {
		if slices.ContainsFunc(n.running[name], func(reader rulegroup.Output) bool { return reader.MayRead(o) }) {
			return wire.Errorf(wire.Denied, "the owner %q records %.200q too, and its rule %.200q would read your series as its own; "+
				"rename yours, have that rule select its own series by a label, or have an admin install yours once", n.name, o.Name, name)
		}
	}
	return nil
}

// WiderRecords returns those recording rules of some groups that could write a series which the owner's running rules could not.
func (s *State) WiderRecords(owner string, groups []plan.RuleGroup, now int64) (wider []rulegroup.Output) {
	running, _ := outputsOf(s.rightfulVersions(owner), now)
	for _, group := range groups {
		wider = append(wider, slices.DeleteFunc(rulegroup.Outputs(group), func(o rulegroup.Output) bool {
			return o.IsAlert || slices.ContainsFunc(running[o.Name], func(had rulegroup.Output) bool { return had.Covers(o) })
		})...)
	}
	return wider
}

// newlyRecorded returns the metrics that some queries say are recorded, and that the owner's present ones do not.
// Engines answer everyone's instant queries of such a metric from raw.
func (s *State) newlyRecorded(owner string, queries []plan.Query) (added []rulegroup.Output) {
	had := map[string]bool{"": true}
	for _, q := range s.WantedBy(owner).Queries {
		had[q.Records] = true
	}
	for _, q := range queries {
		if !had[q.Records] {
			added = append(added, rulegroup.Output{Name: q.Records})
		}
	}
	return added
}

// outputsOf returns, by name, those of some versions' rules that run, and those that have ended and whose points are still mended.
func outputsOf(versions []plan.RuleVersion, now int64) (running, ended map[string][]rulegroup.Output) {
	running, ended = map[string][]rulegroup.Output{}, map[string][]rulegroup.Output{}
	for _, version := range versions {
		into := running
		if version.Until != 0 {
			into = ended
		}
		if version.Until != 0 && now-version.Until > rulegroup.MendedFor.Milliseconds() {
			continue
		}
		for _, o := range rulegroup.Outputs(version.RuleGroup) {
			into[o.Name] = append(into[o.Name], o)
		}
	}
	return running, ended
}

// AbortAsTeam is Abort for a team's own certificate. It gives up no generation that the team has not caused, and brings back no rule
// that could write another owner's series.
func (c *Change) AbortAsTeam(team string, named, id uint64) (uint64, error) {
	g, _ := c.Catalog().Numbered(named)
	if named != 0 && g.Owner != team {
		return 0, wire.Errorf(wire.Denied, "generation %d was not staged for the team %q alone; leave the number out to take back the team's install", named, team)
	}
	owner := c.Catalog().Owner(team)
	if owner.Active || owner.Install.ID == 0 {
		return 0, wire.Errorf(wire.Invalid, "no install of the team %q is being built; to leave its active queries, roll back", team)
	}
	err := c.CheckOutputs(team, c.Wanted(c.before(owner)).Owned, c.now)
	if err != nil {
		return 0, err
	}
	return c.Abort(team, named, id)
}

// AddsNeeds reports whether an install needs something of a plan that an earlier one does not.
func (w *Wanted) AddsNeeds(earlier *Wanted) bool {
	had := earlier.digests()
	return slices.ContainsFunc(w.Needs, func(need Need) bool { return !contains(had, need.Digest) })
}

// OwnersOf returns the owner of each query of an intent. Those of an automatic plan are AutoOwner's.
func (s *State) OwnersOf(in Intent) []string {
	byName := map[string]string{}
	for _, owner := range slices.Sorted(maps.Keys(in.Installs)) {
		for _, q := range s.Wanted(in.Installs[owner]).Queries {
			byName[plannedName(owner, q.Name)] = owner
		}
	}
	owners := make([]string, len(in.Queries))
	for i, q := range in.Queries {
		owners[i] = byName[q.Name]
		if len(in.Installs) == 0 {
			owners[i] = plan.AutoOwner
		}
	}
	return owners
}

// plannedName returns the name that an owner's query has in a plan.
func plannedName(owner, query string) string {
	if owner == plan.DefaultOwner {
		return query
	}
	return owner + ": " + query
}

// handedTo returns the metrics of an owner that need not yield to senders. Those are the ones that an admin has installed, since
// a Prometheus may record them too during a move. So are those that release 0.5.0 checked, since it kept no record of who installed them.
func (s *State) handedTo(owner string) map[string]bool {
	isHanded := map[string]bool{}
	for _, version := range rulegroup.Current(s.rightfulVersions(owner)) {
		later, outputs := rulegroup.Unchecked(version.RuleGroup)
		if !s.isUnchecked(owner) {
			outputs = append(outputs, later...)
		}
		for _, o := range outputs {
			isHanded[o.Name] = isHanded[o.Name] || !o.IsAlert && !slices.Contains(version.Yields, o.Name)
		}
	}
	return isHanded
}

// markYields says, in the running versions of an install, which metrics must yield to senders.
func markYields(versions []plan.RuleVersion, isHanded map[string]bool, byTeam bool) {
	for i, version := range versions {
		if version.Until != 0 {
			continue
		}
		versions[i].Yields = nil
		for _, o := range rulegroup.Outputs(version.RuleGroup) {
			if byTeam && !o.IsAlert && !isHanded[o.Name] && !slices.Contains(versions[i].Yields, o.Name) {
				versions[i].Yields = append(versions[i].Yields, o.Name)
			}
		}
	}
}
