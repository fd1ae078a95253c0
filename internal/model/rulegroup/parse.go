package rulegroup

import (
	"fmt"
	"log/slog"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// groupsIn is the only reader of an installed text, so that what is checked is what runs. It returns none for a text that it
// cannot read. The command sends one group in each text, but a program may send a whole file.
func groupsIn(installed plan.RuleGroup) []rulefmt.RuleGroup {
	var file rulefmt.RuleGroups
	err := yaml.Unmarshal([]byte(installed.Text), &file)
	if err != nil {
		return nil
	}
	return file.Groups
}

// firstIn returns the group by which a text is recognised, and whose rules its RuleNumbers are for. It is empty if there is none.
func firstIn(installed plan.RuleGroup) rulefmt.RuleGroup {
	return append(groupsIn(installed), rulefmt.RuleGroup{})[0]
}

// Parse returns the groups that the engines run for a text. It fails if Prometheus would.
func Parse(installed plan.RuleGroup) ([]rulefmt.RuleGroup, error) {
	_, errs := rulefmt.Parse([]byte(installed.Text), false, model.UTF8Validation, dialect.Parser(), slog.New(slog.DiscardHandler))
	if len(errs) > 0 {
		return nil, errs[0]
	}
	return groupsIn(installed), nil
}

// Check returns the first reason for which an install must refuse a text.
func Check(installed plan.RuleGroup) error {
	groups, err := Parse(installed)
	for _, group := range groups {
		for _, rule := range group.Rules {
			_, err := PatienceOf(rule.Annotations, DefaultPatience)
			if err != nil {
				return fmt.Errorf("alert %q: %w", rule.Alert, err)
			}
		}
	}
	return err
}
