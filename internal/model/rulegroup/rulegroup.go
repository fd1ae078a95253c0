// Package rulegroup reads a group of rules, says what each reads and gives, and recognises the group from one install to the next.
//
// The state of a group's alerts is stored under its id. No function of one install could give a lasting id: paths
// depend on where the command ran, and lines and order change with other groups. So a group inherits its id.
package rulegroup

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Identify returns an owner's groups with their ids. Each has that of the same group of the install before, or else a new one.
func Identify(groups, before []plan.RuleGroup) []plan.RuleGroup {
	groups = slices.Clone(groups)
	for i := range groups {
		groups[i].ID, groups[i].RuleNumbers = plan.RuleGroupID{}, nil
	}
	present, earlier := locate(groups), locate(WithIDs(before))
	namesakes := byTitle(earlier)
	for title, some := range byTitle(present) {
		inherit(some, namesakes[title])
	}
	number(present, earlier)
	was := byIdentity(earlier)
	for _, group := range present {
		if old, isKept := was[group.identity()]; isKept {
			group.RuleNumbers = inheritNumbers(*group.RuleGroup, *old.RuleGroup)
		}
	}
	return groups
}

// WithIDs returns an install's groups with their ids. Those of 0.4.0 get the ids under which it stored their alerts.
func WithIDs(installed []plan.RuleGroup) []plan.RuleGroup {
	installed = slices.Clone(installed)
	number(locate(installed), nil)
	return installed
}

// title is what two groups must share to be the same.
type title struct{ file, group string }

type located struct {
	*plan.RuleGroup
	title title
	// folders are those of its file, the innermost first.
	folders []string
}

var lineSuffix = regexp.MustCompile(`(:\d+)+$`)

func locate(groups []plan.RuleGroup) []located {
	all := make([]located, len(groups))
	for i, group := range groups {
		file := lineSuffix.ReplaceAllString(group.File, "")
		folders := strings.Split(path.Dir(file), "/")
		slices.Reverse(folders)
		all[i] = located{&groups[i], title{path.Base(file), firstIn(group).Name}, folders}
	}
	return all
}

// identity tells a group from all others of its owner.
type identity struct {
	id   plan.RuleGroupID
	name string
}

func (g located) identity() identity { return identity{g.ID, g.title.group} }

func byIdentity(groups []located) map[identity]located {
	index := map[identity]located{}
	for _, group := range groups {
		index[group.identity()] = group
	}
	return index
}

func byTitle(groups []located) map[title][]located {
	index := map[title][]located{}
	for _, group := range groups {
		index[group.title] = append(index[group.title], group)
	}
	return index
}

// inherit pairs groups of one title with earlier ones. Those whose paths end in the most of the same folders go first,
// and among them those of the same object, and then those of the same text.
func inherit(groups, earlier []located) {
	deepest := slices.MaxFunc(groups, func(a, b located) int { return cmp.Compare(len(a.folders), len(b.folders)) })
	for depth := len(deepest.folders); depth >= 0; depth-- {
		folders := func(g located) string { return strings.Join(g.folders[:min(depth, len(g.folders))], "/") }
		earlier = pair(groups, earlier, func(g located) likeness { return likeness{folders(g), g.Object, g.Text} })
		earlier = pair(groups, earlier, func(g located) likeness { return likeness{folders: folders(g), object: g.Object} })
		earlier = pair(groups, earlier, func(g located) likeness { return likeness{folders: folders(g), text: g.Text} })
		earlier = pair(groups, earlier, func(g located) likeness { return likeness{folders: folders(g)} })
	}
}

type likeness struct{ folders, object, text string }

// pair gives each group that lacks an id that of an earlier one which is like it, and returns the earlier ones that are left.
func pair(groups, earlier []located, like func(located) likeness) []located {
	free := map[likeness][]plan.RuleGroupID{}
	for _, group := range earlier {
		key := like(group)
		free[key] = append(free[key], group.ID)
	}
	given := map[plan.RuleGroupID]bool{}
	for _, group := range groups {
		key := like(group)
		if group.ID.Number == 0 && len(free[key]) > 0 {
			group.ID = free[key][0]
			free[key] = free[key][1:]
			given[group.ID] = true
		}
	}
	return slices.DeleteFunc(earlier, func(group located) bool { return given[group.ID] })
}

// number gives each group that lacks an id the first that no group of its name has, or has just had.
func number(groups, earlier []located) {
	taken := map[identity]bool{}
	for _, group := range slices.Concat(groups, earlier) {
		taken[group.identity()] = true
	}
	for _, group := range groups {
		if group.ID.Number != 0 {
			continue
		}
		group.ID = plan.RuleGroupID{File: path.Base(group.File), Number: 1}
		for taken[group.identity()] {
			group.ID.Number++
		}
		taken[group.identity()] = true
	}
}
