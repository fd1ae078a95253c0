package planner

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A matcher that copies give different values is widened to a list of them, up to maxListed. With more, or with
// over maxPatterns that are no plain values, it is left out, and another team's copy then needs no new summary.
const (
	maxListed   = 32
	maxPatterns = 8
)

// FoldCopies marks the queries that differ from an earlier one only in the values of their matchers, and drops
// their forms, so that 500 teams' copies of a dashboard are planned, sent and stored as one. The queries keep
// their order. A list that is folded already is returned as it is.
func FoldCopies(queries []plan.Query) []plan.Query {
	if len(queries) > MaxQueries || slices.ContainsFunc(queries, func(q plan.Query) bool { return q.Copies != nil || q.CopyOf != 0 }) {
		return queries
	}
	var all []*template
	for i, q := range queries {
		if q.Skipped == "" {
			all = append(all, templateOf(i, q))
		}
	}
	folded := slices.Clone(queries)
	for _, family := range group(all, func(t *template) string { return t.key }) {
		fold(folded, family)
	}
	return folded
}

// Concat joins two lists of queries, each of which is folded by itself.
func Concat(first, second []plan.Query) []plan.Query {
	all := slices.Concat(FoldCopies(first), FoldCopies(second))
	for i := len(first); i < len(all); i++ {
		if all[i].CopyOf > 0 {
			all[i].CopyOf += len(first)
		}
	}
	return all
}

// template is a query as text with holes, where its matchers are.
type template struct {
	index int
	// key is equal for queries that differ in nothing but their names and the values in their holes.
	key   string
	holes []hole
}

// hole is a matcher with a value. The matcher starts at from, its operator at op, and it ends at to, in the text of a form.
type hole struct {
	form, from, op, to int
	label, value       string
	// plain is set if the matcher selects just that value.
	plain bool
}

// templateOf lexes the forms and does not parse them, which would take most of the time that planning has.
func templateOf(index int, q plan.Query) *template {
	t := &template{index: index}
	var key strings.Builder
	fmt.Fprintf(&key, "%q %q %q", q.Filters, q.Pinned, q.Unplanned)
	fmt.Fprint(&key, fragment.Target(q), q.History, q.Groups, q.GroupsPerAgent, q.PeakGroups, q.AnyWindow, q.DropDown, q.GraphOnly, q.Records != "", len(q.Spare))
	for n, form := range allForms(q) {
		fmt.Fprint(&key, form.Steps, form.History, len(t.holes))
		var item, label, op parser.Item
		copied := 0
		for lexer := parser.Lex(form.Expr); ; label, op = op, item {
			lexer.NextItem(&item)
			if item.Typ == parser.EOF || item.Typ == parser.ERROR {
				break
			}
			if h, ok := holeOf(label, op, item); ok {
				h.form = n
				t.holes = append(t.holes, h)
				key.WriteString(form.Expr[copied:item.Pos] + "\xff")
				copied = h.to
			}
		}
		key.WriteString(form.Expr[copied:] + "\xfe")
	}
	t.key = key.String()
	return t
}

// allForms returns a new list of the forms that q declares, and then its spare ones.
func allForms(q plan.Query) []plan.Form { return slices.Concat(fragment.Forms(q), q.Spare) }

// holeOf reports whether three tokens are a matcher that a summary could leave until it is read.
func holeOf(label, op, value parser.Item) (hole, bool) {
	if value.Typ != parser.STRING || !slices.Contains([]parser.ItemType{parser.EQL, parser.NEQ, parser.EQL_REGEX, parser.NEQ_REGEX}, op.Typ) {
		return hole{}, false
	}
	h := hole{from: int(label.Pos), op: int(op.Pos), to: int(value.Pos) + len(value.Val), label: label.Val}
	if label.Typ == parser.STRING {
		h.label, _ = strutil.Unquote(label.Val)
	}
	h.value, _ = strutil.Unquote(value.Val)
	h.plain = op.Typ == parser.EQL || op.Typ == parser.EQL_REGEX && regexp.QuoteMeta(h.value) == h.value
	if !h.plain && (op.Typ == parser.EQL_REGEX || op.Typ == parser.NEQ_REGEX) {
		// A copy with a mistake in its pattern must be reported, and not pass for its family.
		if _, err := syntax.Parse(h.value, syntax.Perl); err != nil {
			return hole{}, false
		}
	}
	return h, h.value != "" && h.label != "" && !plan.NamesMetric(h.label)
}

// fold marks a family of queries as copies of its first. If they cannot all share summaries, it folds each part that can.
func fold(queries []plan.Query, family []*template) {
	if len(family) < 2 {
		return
	}
	first := family[0]
	differing, apart, values := compareHoles(family)
	by := func(holes []int) [][]*template {
		return group(family, func(t *template) string {
			var key []string
			for _, i := range holes {
				key = append(key, t.holes[i].value)
			}
			return strings.Join(key, "\xff")
		})
	}
	copies := &plan.Copies{Forms: allForms(queries[first.index]), Distinct: len(by(differing))}
	for _, i := range slices.Backward(differing) {
		h := first.holes[i]
		copies.Forms[h.form].Expr = h.widened(copies.Forms[h.form].Expr, values[i])
		if copies.Values == nil {
			copies.Values = map[string]int{}
		}
		copies.Values[h.label] = max(copies.Values[h.label], len(by([]int{i})))
	}
	if n := len(fragment.Forms(queries[first.index])); n < len(copies.Forms) {
		copies.Forms, copies.Spare = copies.Forms[:n:n], copies.Forms[n:]
	}
	if len(apart) == 0 && len(differing) > 0 && !servedBy(queries[first.index], copies) {
		apart = differing
	}
	if len(apart) > 0 {
		for _, part := range by(apart) {
			fold(queries, part)
		}
		return
	}
	queries[first.index].Copies = copies
	for _, t := range family[1:] {
		q := &queries[t.index]
		// An engine finds the target of a request by its text.
		if fragment.Target(*q) == fragment.DefaultTarget {
			*q = plan.Query{Name: q.Name, Expr: q.Expr, Origin: q.Origin, Records: q.Records, DropDown: q.DropDown}
		}
		q.CopyOf = first.index + 1
	}
}

// compareHoles returns the indexes of the holes in which a family's templates differ. apart has those among them with a
// few patterns, by which the family must be divided. values lists, by hole, the plain values of those that have few enough.
func compareHoles(family []*template) (differing, apart []int, values [][]string) {
	values = make([][]string, len(family[0].holes))
	for i := range family[0].holes {
		seen, plain := map[string]bool{}, true
		for _, t := range family {
			seen[t.holes[i].value] = true
			plain = plain && t.holes[i].plain
		}
		if len(seen) == 1 {
			continue
		}
		differing = append(differing, i)
		if !plain && len(seen) <= maxPatterns {
			apart = append(apart, i)
		} else if plain && len(seen) <= maxListed {
			values[i] = slices.Sorted(maps.Keys(seen))
		}
	}
	return differing, apart, values
}

// widened returns the text with the hole's matcher selecting all of some values, or anything if there are none.
func (h hole) widened(text string, values []string) string {
	if len(values) == 0 {
		return text[:h.from] + strings.TrimPrefix(strings.TrimLeft(text[h.to:], " \t\r\n"), ",")
	}
	patterns := make([]string, len(values))
	for i, v := range values {
		patterns[i] = regexp.QuoteMeta(v)
	}
	return text[:h.op] + "=~" + strconv.Quote(strings.Join(patterns, "|")) + text[h.to:]
}

// servedBy reports whether the summaries of the widened forms serve the query's own. They do not if, say, the
// expression rewrites the label that differs.
func servedBy(q plan.Query, copies *plan.Copies) bool {
	names, sources := slices.Collect(maps.Keys(copies.Values)), plan.DefaultSourceLabels()
	var serve func(wide, own []fragment.Site) bool
	serve = func(wide, own []fragment.Site) bool {
		return slices.EqualFunc(wide, own, func(wide, own fragment.Site) bool {
			f := wide.Ways[0].Fragments[0]
			lifted := slices.DeleteFunc(slices.Clone(names), func(l string) bool { return !f.Input.Lifts(l) })
			if len(lifted) < len(names) && len(wide.Inner) > 0 && !wide.InnerRaw && deep(f.Input) {
				return serve(wide.Inner, own.Inner)
			}
			f = f.Keeping(lifted)
			f.Leaders = plan.Leaders{}
			_, ok := f.Serves(&own.Ways[0].Fragments[0])
			return ok
		})
	}
	return slices.EqualFunc(copies.Forms, fragment.Forms(q), func(wide, own plan.Form) bool {
		wideExpr, wideErr := dialect.Parse(wide.Expr)
		ownExpr, err := dialect.Parse(own.Expr)
		return err == nil && wideErr == nil && serve(fragment.Sites(wideExpr, sources), fragment.Sites(ownExpr, sources))
	})
}

// together returns the one query that stands for q and its copies.
func together(q plan.Query) plan.Query {
	if c := q.Copies; c != nil {
		q.Forms, q.Filters = c.Forms, slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(q.Filters), maps.Keys(c.Values)))))
		q.Spare = c.Spare
		n := min(max(c.Distinct, 1), MaxQueries)
		q.Groups, q.GroupsPerAgent = min(q.Groups*n, maxCardinality), min(q.GroupsPerAgent*min(n, firstLabelOnAgent), maxCardinality)
	}
	return q
}

// forEngines returns what an engine needs of the queries, given their rows of a report if there is one. A plan travels to every
// agent, so it has no more. A query with the default target matters only beside one with another.
func forEngines(queries []plan.Query, rows []QueryReport) (needed []plan.Query) {
	loose := slices.ContainsFunc(queries, func(q plan.Query) bool { return fragment.Target(q) > fragment.DefaultTarget })
	tight := slices.ContainsFunc(queries, func(q plan.Query) bool { return fragment.Target(q) < fragment.DefaultTarget })
	for i, q := range queries {
		if q.Records != "" {
			needed = append(needed, plan.Query{Records: q.Records})
		}
		mayBeApproximate := rows == nil || rows[i].Bound > 0
		defaultMatters := q.CopyOf == 0 && (loose || tight && mayBeApproximate)
		if fragment.Target(q) != fragment.DefaultTarget || defaultMatters {
			if fragment.Target(q) == fragment.DefaultTarget { // Its copies have no forms of their own.
				q = together(q)
			}
			for _, form := range allForms(q) {
				// Requests are matched by their structure, for which it counts what they may vary.
				outline := plan.Query{Expr: form.Expr, Error: q.Error, Filters: q.Filters}
				if len(q.Forms) > 0 {
					outline.Forms = []plan.Form{{Expr: form.Expr}}
				}
				needed = append(needed, outline)
			}
		}
	}
	order := func(a, b plan.Query) int {
		return cmp.Or(strings.Compare(a.Records, b.Records), strings.Compare(a.Expr, b.Expr), cmp.Compare(fragment.Target(a), fragment.Target(b)),
			slices.Compare(a.Filters, b.Filters), len(a.Forms)-len(b.Forms))
	}
	slices.SortFunc(needed, order)
	return slices.CompactFunc(needed, func(a, b plan.Query) bool { return order(a, b) == 0 })
}
