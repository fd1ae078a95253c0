package rulegroup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Namesakes are rules of one group that have the same name and labels. A number tells them apart, and they inherit it.

type rule struct {
	// name has its labels too.
	name, expr string
	number     int
}

// rulesOf numbers namesakes by their order, unless the group has their numbers.
func rulesOf(group plan.RuleGroup) (all []rule) {
	parsed, seen := firstIn(group), map[string]int{}
	for i, text := range parsed.Rules {
		labels := map[string]string{}
		maps.Copy(labels, parsed.Labels)
		maps.Copy(labels, text.Labels)
		name := fmt.Sprintf("%q %q %q", text.Record, text.Alert, labels)
		seen[name]++
		all = append(all, rule{name, text.Expr, seen[name]})
		if len(group.RuleNumbers) == len(parsed.Rules) {
			all[i].number = group.RuleNumbers[i]
		}
	}
	return all
}

func numbersOf(rules []rule) (numbers []int) {
	for _, r := range rules {
		numbers = append(numbers, r.number)
	}
	return numbers
}

// inheritNumbers returns those of a group's rules after an edit, or nil if they follow from the order.
// Namesakes with the same expression pair off first. A new one gets a number that none has just had.
func inheritNumbers(group, before plan.RuleGroup) []int {
	rules, earlier := rulesOf(group), rulesOf(before)
	numbers, highest := make([]int, len(rules)), map[string]int{}
	free := map[string][]rule{}
	for _, r := range earlier {
		free[r.name] = append(free[r.name], r)
		highest[r.name] = max(highest[r.name], r.number)
	}
	for _, mayDiffer := range []bool{false, true} {
		for i, r := range rules {
			match := slices.IndexFunc(free[r.name], func(old rule) bool { return mayDiffer || old.expr == r.expr })
			if numbers[i] == 0 && match >= 0 {
				numbers[i] = free[r.name][match].number
				free[r.name] = slices.Delete(free[r.name], match, match+1)
			}
		}
	}
	for i, r := range rules {
		if numbers[i] == 0 {
			highest[r.name]++
			numbers[i] = highest[r.name]
		}
	}
	if slices.Equal(numbers, numbersOf(rules)) {
		return nil
	}
	return numbers
}
