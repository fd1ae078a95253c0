package rules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// An intruder is a team's rule that release 0.5.0 admitted through a hole in its checks, and that could write what is not the team's.

// mostNamed bounds the stopped rules that an install names.
const mostNamed = 10

type intruder struct {
	rulegroup.Output
	reason string
}

// HasIntruders reports whether StopIntruders would change an owner's install.
// A rule that was never checked may intrude on a sender, so it needs an install that has it yield.
func (s *State) HasIntruders(owner string) bool {
	hasUnchecked := func(group plan.RuleGroup) bool {
		unchecked, _ := rulegroup.Unchecked(group)
		return slices.ContainsFunc(unchecked, func(o rulegroup.Output) bool { return !o.IsAlert })
	}
	return s.isUnchecked(owner) && slices.ContainsFunc(s.WantedBy(owner).Groups, hasUnchecked) || len(s.intrudersOf(owner)) > 0
}

// isUnchecked reports whether an owner runs what it has installed as a team, under release 0.5.0.
func (s *State) isUnchecked(owner string) bool {
	w := s.WantedBy(owner)
	return w.ByTeam && !w.RulesChecked && s.Catalog().Owner(owner).Lost.ID == 0
}

func (s *State) intrudersOf(team string) (found []intruder) {
	if !s.isUnchecked(team) {
		return nil
	}
	var had []rulegroup.Output
	for _, version := range s.ruleVersions(team) {
		_, checked := rulegroup.Unchecked(version.RuleGroup)
		had = append(had, checked...)
	}
	for _, version := range s.ruleVersions(team) {
		unchecked, checked := rulegroup.Unchecked(version.RuleGroup)
		for i, o := range slices.Concat(unchecked, checked) {
			var reason string
			switch isUnchecked := i < len(unchecked); {
			case isUnchecked && checkName(o, had) != nil:
				reason = "a team may not use that name"
			case version.Until == 0 && (isUnchecked || o.WasMisjudged()):
				reason = s.whoseSeries(team, version.Since, o, isUnchecked)
			}
			if reason != "" {
				found = append(found, intruder{o, reason})
			}
		}
	}
	return found
}

// whoseSeries names another owner whose series a team's rule could write, and who has the better right to them.
// A rule that was checked has a better one than one that was not. Of two alike, the first to be installed has.
func (s *State) whoseSeries(team string, since int64, o rulegroup.Output, isUnchecked bool) (reason string) {
	for _, other := range s.Catalog().Owners {
		if other.Name == team {
			continue
		}
		w := s.Wanted(other.Install.ID)
		for _, version := range rulegroup.Current(s.ruleVersions(other.Name)) {
			wasFirst := cmp.Or(cmp.Compare(version.Since, since), cmp.Compare(other.Name, team)) < 0
			unchecked, checked := rulegroup.Unchecked(version.RuleGroup)
			var rightful []rulegroup.Output
			switch {
			case isUnchecked && (wasFirst || !w.ByTeam):
				rightful = slices.Concat(unchecked, checked)
			case isUnchecked:
				rightful = checked
			case wasFirst: // Beside any other rule, 0.5.0 either judged it rightly or left it to an admin.
				rightful = slices.DeleteFunc(checked, func(theirs rulegroup.Output) bool { return !theirs.SameName(o) || !theirs.WasMisjudged() })
			}
			if slices.ContainsFunc(rightful, o.Overlaps) {
				return fmt.Sprintf("it could write the same series as a rule of the owner %q", other.Name)
			}
		}
	}
	return ""
}

func outputsIn(intruders []intruder) (all []rulegroup.Output) {
	for _, found := range intruders {
		all = append(all, found.Output)
	}
	return all
}

// rightfulVersions returns those of an owner without its intruders, which must neither be mended nor give it a right to a name.
func (s *State) rightfulVersions(owner string) []plan.RuleVersion {
	versions, stopped := s.ruleVersions(owner), outputsIn(s.intrudersOf(owner))
	if len(stopped) == 0 {
		return versions
	}
	versions = slices.Clone(versions)
	for i := range versions {
		versions[i].RuleGroup = rulegroup.Without(versions[i].RuleGroup, stopped)
	}
	return versions
}

// StopIntruders takes them out of a team's rules, by an install with the given ID.
func (c *Change) StopIntruders(team string, id uint64) error {
	if !c.HasIntruders(team) {
		return nil
	}
	intruders := c.intrudersOf(team)
	w, named := *c.WantedBy(team), map[string]bool{}
	for _, found := range intruders {
		named[fmt.Sprintf("%.200q: %s", found.Name, found.reason)] = true
	}
	w.RulesChecked = true
	w.Stopped = slices.Sorted(maps.Keys(named))[:min(len(named), mostNamed)]
	w.Groups = slices.Clone(w.Groups)
	for i := range w.Groups {
		w.Groups[i] = rulegroup.Without(w.Groups[i], outputsIn(intruders))
	}
	return c.replace(c.Catalog().Owner(team), Edit{Owner: team, ID: id, Wanted: w})
}
