package controller

import (
	"cmp"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// runningGroups returns the groups of an owner that the engines evaluate.
func runningGroups(s *rules.State, name string) []plan.RuleGroup {
	owner := s.Catalog().Owner(name)
	return s.Wanted(cmp.Or(owner.Lost.ID, owner.Install.ID)).Groups
}

// checkGroups refuses groups that engines could not evaluate, and an install that would end an owner's alerts by omission.
func checkGroups(s *rules.State, name string, r admin.PlanRequest) error {
	if len(runningGroups(s, name)) > 0 && len(r.Groups) == 0 && !r.StopRules {
		return wire.Errorf(wire.Invalid,
			"the engines evaluate rules of the owner %q, and this install would end them; give --evaluate with its rule files, or --no-evaluate", name)
	}
	file, wasRuleFile := rulegroup.SkippedFileOf(r.Groups, runningGroups(s, name), r.SkippedFiles)
	if wasRuleFile {
		return wire.Errorf(wire.Invalid, "%.200q is no longer a rule file, so this install would end its rules; mend it, or else empty or remove it", file)
	}
	for _, group := range r.Groups {
		err := rulegroup.Check(group)
		if err != nil {
			return wire.Errorf(wire.Invalid, "a group of %.200q cannot be evaluated: %.1000v", group.File, err)
		}
	}
	return nil
}
