package importer

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// asking is how a dashboard asks one query.
type asking struct {
	vars   variables
	timing timing
	// groupings are what a "Group by" variable may add to every aggregation, with the saved one first.
	groupings [][]string
}

// Request is one way in which a query is sent. Step is 0 for an instant query.
type Request struct {
	Expr        string
	Range, Step int64
}

// Requests returns what Grafana sends for one of r's queries, over all ranges up to a day. Choose gives the text
// of a variable in a matcher's value, and any other has its saved value. A query from another kind of file is
// asked in each of its forms.
func (r Result) Requests(q plan.Query, choose func(multi bool) string) (all []Request) {
	a, ok := r.panels[q.Name]
	if !ok {
		forms := q.Forms
		if len(forms) == 0 {
			forms = []plan.Form{{Expr: q.Expr}}
		}
		for _, form := range forms {
			step := minute
			if len(form.Steps) > 0 {
				step = form.Steps[0]
			}
			all = append(all, Request{form.Expr, 5 * minute, step}, Request{Expr: form.Expr})
		}
		return all
	}
	text, e := q.Expr, expander{vars: a.vars}
	for range maxSubstitutions {
		_, u := e.scan(text)
		if u == nil {
			break
		}
		values := e.values(*u, text[:u.start], text[u.end:])
		text = a.vars.fill(text, u.name, slices.Concat(values, []string{""})[0])
	}
	text = substitute(text, func(name string) (string, bool) {
		v, known := a.vars[name]
		return choose(v.multi), known
	})
	// Of the requests that differ in their range alone, the longest is kept.
	for _, asked := range slices.Backward(a.timing.requests()) {
		if asked.span > day {
			continue
		}
		request := Request{Expr: substitute(text, asked.macro)}
		if len(a.groupings) > 0 {
			request.Expr = grouped(request.Expr, a.groupings[0])
		}
		if a.timing.isGraph() {
			request.Range, request.Step = asked.span, asked.step
		}
		if !slices.ContainsFunc(all, func(o Request) bool { return o.Expr == request.Expr && o.Step == request.Step }) {
			all = append(all, request)
		}
	}
	return all
}
