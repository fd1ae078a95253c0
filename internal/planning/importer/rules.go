package importer

import (
	"cmp"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// readRules reads the expressions of recording and alerting rules, and ignores the rest.
func (r *reader) readRules(file value) error {
	groups := file.get("groups").items()
	related := len(groups) == 0
	for _, group := range groups {
		related = related || group.has("rules")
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
