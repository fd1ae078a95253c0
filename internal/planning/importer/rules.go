package importer

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/rulegroup"
)

// readRules reads the expressions of recording and alerting rules.
func (r *reader) readRules(file value) error {
	groups := file.get("groups").items()
	related := len(groups) == 0
	for _, group := range groups {
		related = related || group.has("rules")
		if !group.get("rules").isList() && (!group.get("rules").isNull() || hasExpr(group)) {
			related = true
			r.note(group, `skipped group %q: its rules must be a list under "rules", each starting with "- record:" or "- alert:"`, group.get("name").text())
		}
		for _, rule := range group.get("rules").items() {
			r.rulesRead[rule.node] = true
			q := plan.Query{
				Name:    cmp.Or(rule.get("record").text(), rule.get("alert").text(), group.get("name").text(), "rule"),
				Expr:    strings.TrimSpace(rule.get("expr").text()),
				Records: rule.get("record").text(),
			}
			if q.Expr == "" {
				r.note(rule, "skipped rule %q: it has no expr", q.Name)
				continue
			}
			if _, err := parse(q.Expr); err != nil {
				q.Skipped = err.Error()
			}
			if q.Skipped != "" && r.options.Evaluate {
				return rule.errorf("rule %q cannot be evaluated: %s", q.Name, q.Skipped)
			}
			r.evaluated[len(r.Queries)] = r.options.Evaluate
			r.add(q, rule.get("expr"))
		}
	}
	if !related {
		return errUnrelated
	}
	if !r.options.Evaluate {
		return nil
	}
	return r.keepGroups(groups)
}

// keepGroups writes each group as a rule file of its own.
func (r *reader) keepGroups(groups []value) error {
	named := map[string]bool{}
	for _, group := range groups {
		name := group.get("name").text()
		if named[name] {
			return group.errorf("group %q is repeated in the same file", name)
		}
		named[name] = true
		text, err := yaml.Marshal(map[string][]*yaml.Node{"groups": {group.standalone()}})
		if err != nil {
			return group.errorf("group %q: %v", name, err)
		}
		kept := plan.RuleGroup{File: r.file, Object: r.object, Text: string(text)}
		err = rulegroup.Check(kept)
		if err != nil {
			return group.errorf("group %q cannot be evaluated: %s", name, withoutPlaces(err))
		}
		r.Groups = append(r.Groups, kept)
	}
	return nil
}

// standalone returns a copy of v with no aliases or comments.
func (v value) standalone() *yaml.Node {
	node := &yaml.Node{Kind: v.node.Kind, Tag: v.node.Tag, Value: v.node.Value}
	for _, item := range v.items() {
		node.Content = append(node.Content, item.standalone())
	}
	for _, e := range v.entries() {
		node.Content = append(node.Content, e.key.standalone(), e.value.standalone())
	}
	if strings.Contains(node.Value, "\n") { // The library cannot write every such text as a block.
		node.Style = yaml.DoubleQuotedStyle
	}
	return node
}

// withoutPlaces drops the line numbers of an error in a group's copy, which are not those of the user's file.
func withoutPlaces(err error) string {
	return strings.Join(strings.Fields(regexp.MustCompile(`\b(\d+:\d+|line \d+): `).ReplaceAllString(err.Error(), "")), " ")
}

// hasExpr reports whether group is a rule, or has any under some key.
func hasExpr(group value) bool {
	isRule := func(v value) bool { return v.has("expr") && (v.has("record") || v.has("alert")) }
	return isRule(group) || slices.ContainsFunc(group.values(), func(v value) bool { return slices.ContainsFunc(v.list(), isRule) })
}
