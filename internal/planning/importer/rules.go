package importer

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// readRules reads the expressions of recording and alerting rules, and ignores the rest.
func (r *reader) readRules(file value) error {
	groups := file.get("groups").items()
	related := len(groups) == 0
	for _, group := range groups {
		if related = related || group.has("rules"); !group.get("rules").isList() && (!group.get("rules").isNull() || hasExpr(group)) {
			related = true
			r.note(group, `skipped group %q: its rules must be a list under "rules", each starting with "- record:" or "- alert:"`, group.get("name").text())
		}
		for _, rule := range group.get("rules").items() {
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
			r.add(q, rule.get("expr"))
		}
	}
	if !related {
		return errUnrelated
	}
	return nil
}

// hasExpr reports whether group is a rule, or has any under some key.
func hasExpr(group value) bool {
	isRule := func(v value) bool { return v.has("expr") && (v.has("record") || v.has("alert")) }
	return isRule(group) || slices.ContainsFunc(group.values(), func(v value) bool { return slices.ContainsFunc(v.list(), isRule) })
}
