// Package suggest turns the queries that fell to raw into a query file.
package suggest

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/importer"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
)

// maxChecks bounds how often the fleet is measured and planned for. The last few tries leave out half of what is left.
const maxChecks = 10

// entry is one query of a query file.
type entry struct {
	Name    string           `yaml:"name"`
	Expr    string           `yaml:"expr"`
	Steps   []model.Duration `yaml:"steps,flow,omitempty"`
	History model.Duration   `yaml:"history,omitempty"`

	fallback query.Fallback
	query    plan.Query
	narrowed bool
}

// Check plans queries beside those that are installed.
type Check func([]plan.Query) (*planner.Report, error)

// Write prints the fallbacks that a plan could serve and has room for, the most time-consuming first, each with what it cost.
func Write(w io.Writer, fallbacks []query.Fallback, check Check) error {
	entries, leftOut, err := admitted(entriesOf(fallbacks), check)
	if err != nil { // The caller may lack the admin's certificate, or the controller be down.
		leftOut = append(leftOut, fmt.Sprintf("It could not be checked whether these fit: %.300q", err))
	}
	list := &yaml.Node{Kind: yaml.SequenceNode}
	for _, e := range entries {
		var node yaml.Node
		if err := node.Encode(e); err != nil {
			return err
		}
		node.HeadComment = fmt.Sprintf("%d requests took %.2f s in all, and read about %d samples.", e.fallback.Count, e.fallback.Seconds, e.fallback.Samples)
		if e.narrowed {
			node.HeadComment += "\nThose that reach back over a day, or have odd steps, stay raw: no plan for them was admitted."
		}
		list.Content = append(list.Content, &node)
	}
	comments := append([]string{
		"An install replaces all that its owner has, so install this together with the files now in use, or with an --owner of its own.",
	}, leftOut...)
	out := yaml.NewEncoder(w)
	out.SetIndent(2)
	return out.Encode(&yaml.Node{
		Kind:        yaml.MappingNode,
		HeadComment: strings.Join(comments, "\n"),
		Content:     []*yaml.Node{{Kind: yaml.ScalarNode, Value: "queries"}, list},
	})
}

// entriesOf returns those that a query file can state, and that some summary could serve.
func entriesOf(fallbacks []query.Fallback) (entries []entry) {
	for _, f := range total(fallbacks) {
		e := entry{Name: fmt.Sprintf("suggested_%d", len(entries)+1), Expr: f.Query, fallback: f}
		if len(f.Needs.Steps) > 0 {
			for _, step := range append(pane.DefaultGrid(), f.Needs.Steps...) {
				e.Steps = append(e.Steps, model.Duration(step)*model.Duration(time.Millisecond))
			}
		}
		if f.Needs.History > query.PlainHistory {
			e.History = model.Duration((time.Duration(f.Needs.History)*time.Millisecond - time.Minute).Truncate(time.Hour) + time.Hour)
		}
		if f.Unplanned && f.Needs.Servable && (e.read() || e.narrow()) {
			entries = append(entries, e)
		}
	}
	return entries
}

// read sets the entry's query, and reports whether there is one that a summary could serve.
func (e *entry) read() bool {
	text, _ := yaml.Marshal(map[string][]entry{"queries": {*e}}) // What fails to encode fails to be read.
	read, err := importer.Parse(e.Name, text)
	if err != nil || len(planner.Candidates(read.Queries, plan.DefaultSourceLabels())) == 0 {
		return false
	}
	e.query = read.Queries[0]
	return true
}

// narrow gives up the requests that need more than the defaults, and reports whether that leaves any.
func (e *entry) narrow() bool {
	if !e.fallback.Needs.Plain || e.History == 0 && e.Steps == nil {
		return false
	}
	e.History = 0
	e.Steps = nil
	e.narrowed = true
	return e.read()
}

// admitted narrows or leaves out entries until the rest fit, and says why. It begins with those that a refusal blames.
func admitted(entries []entry, check Check) (_ []entry, leftOut []string, _ error) {
	for try := 1; len(entries) > 0; try++ {
		queries := make([]plan.Query, len(entries))
		for i, e := range entries {
			queries[i] = e.query
		}
		report, err := check(queries)
		if err != nil {
			return entries, leftOut, err
		}
		if report.Fits {
			helped, stillRaw := helpedBy(report, entries)
			return helped, append(leftOut, stillRaw...), nil
		}
		blamed := slices.IndexFunc(entries, func(e entry) bool { return report.Refusal != nil && e.Name == report.Refusal.Query })
		longest := slices.MaxFunc(entries, func(a, b entry) int { return cmp.Compare(a.History, b.History) }).History
		var kept []entry
		for i, e := range entries {
			var suspect bool
			switch {
			case blamed >= 0 && try <= maxChecks/2:
				suspect = i == blamed
			case longest > 0: // It may pass the store's retention, for which no query is blamed.
				suspect = e.History == longest || e.History > 0 && try > maxChecks/4
			default:
				suspect = i >= len(entries)/2
			}
			if try < maxChecks && (!suspect || e.narrow()) {
				kept = append(kept, e)
			} else {
				leftOut = append(leftOut, fmt.Sprintf("Left out, since the plan would be refused: %.300q", e.Expr))
			}
		}
		entries = kept
	}
	return nil, leftOut, nil
}

// helpedBy leaves out the entries that a plan accepts and serves from raw, and says why. Those may be installed already.
func helpedBy(report *planner.Report, entries []entry) (helped []entry, leftOut []string) {
	for _, e := range entries {
		i := slices.IndexFunc(report.Queries, func(row planner.QueryReport) bool {
			return row.Name == e.query.Name && row.Expr == e.query.Expr
		})
		if i >= 0 && report.Queries[i].Served == planner.FromRaw {
			leftOut = append(leftOut, fmt.Sprintf("Left out, since a plan would serve it from raw too: %.300q: %.300q", e.Expr, report.Queries[i].Reason))
			continue
		}
		helped = append(helped, e)
	}
	return helped, leftOut
}

// total adds up each query's records from all engines, and orders them.
func total(fallbacks []query.Fallback) []query.Fallback {
	byQuery := map[string]query.Fallback{}
	for _, f := range fallbacks {
		if f.Needs == nil {
			f.Needs = query.NeedsOf(0, f.Step, f.Range)
		}
		other, known := byQuery[f.Query]
		if known {
			f.Needs = f.Needs.Join(other.Needs)
			other.Needs = f.Needs
		}
		if other.Last.After(f.Last) {
			f, other = other, f
		}
		f.Count += other.Count
		f.Seconds += other.Seconds
		f.Samples += other.Samples
		byQuery[f.Query] = f
	}
	return slices.SortedFunc(maps.Values(byQuery), func(a, b query.Fallback) int {
		return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Query, b.Query))
	})
}
