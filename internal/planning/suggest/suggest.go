// Package suggest turns the queries that fell to raw into a query file.
package suggest

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/planning/planner"
)

const defaultHistory = 24 * time.Hour

// entry is one query of a query file.
type entry struct {
	Name    string           `yaml:"name"`
	Expr    string           `yaml:"expr"`
	Steps   []model.Duration `yaml:"steps,flow,omitempty"`
	History model.Duration   `yaml:"history,omitempty"`
}

// Write prints the fallbacks that a plan could serve, the most time-consuming first, each with what it cost.
func Write(w io.Writer, fallbacks []query.Fallback) error {
	list := &yaml.Node{Kind: yaml.SequenceNode}
	for _, f := range total(fallbacks) {
		if !f.Unplanned || len(planner.Candidates([]plan.Query{{Expr: f.Query}}, plan.DefaultSourceLabels())) == 0 {
			continue
		}
		e := entry{Name: fmt.Sprintf("suggested_%d", len(list.Content)+1), Expr: f.Query}
		if !slices.ContainsFunc(pane.DefaultGrid(), func(step int64) bool { return f.Step%step == 0 }) {
			for _, step := range append(pane.DefaultGrid(), f.Step) {
				e.Steps = append(e.Steps, model.Duration(step)*model.Duration(time.Millisecond))
			}
		}
		if length := time.Duration(f.Range) * time.Millisecond; length > defaultHistory {
			e.History = model.Duration(length)
		}
		var node yaml.Node
		if err := node.Encode(e); err != nil {
			return err
		}
		node.HeadComment = fmt.Sprintf("%d requests took %.2f s in all, and read about %d samples.", f.Count, f.Seconds, f.Samples)
		list.Content = append(list.Content, &node)
	}
	out := yaml.NewEncoder(w)
	out.SetIndent(2)
	return out.Encode(&yaml.Node{
		Kind:        yaml.MappingNode,
		HeadComment: "An install replaces the whole plan, so install this together with the files now in use.",
		Content:     []*yaml.Node{{Kind: yaml.ScalarNode, Value: "queries"}, list},
	})
}

// total adds up each query's records from all engines, and orders them.
func total(fallbacks []query.Fallback) []query.Fallback {
	byQuery := map[string]query.Fallback{}
	for _, f := range fallbacks {
		other := byQuery[f.Query]
		if other.Last.After(f.Last) {
			f, other = other, f
		}
		f.Count, f.Seconds, f.Samples = f.Count+other.Count, f.Seconds+other.Seconds, f.Samples+other.Samples
		byQuery[f.Query] = f
	}
	return slices.SortedFunc(maps.Values(byQuery), func(a, b query.Fallback) int {
		return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Query, b.Query))
	})
}
