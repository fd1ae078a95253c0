package rulegroup

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Release 0.5.0 admitted some rules of teams that it should have refused. This file tells them, and takes them out.

// Unchecked returns the rules of a text that 0.5.0 did not check, which are those after its first group, and the others.
func Unchecked(installed plan.RuleGroup) (unchecked, checked []Output) {
	all, first := Outputs(installed), len(firstIn(installed).Rules)
	return all[first:], all[:first:first]
}

// WasMisjudged reports whether 0.5.0 took a rule to keep labels that it drops: it has a pooled quantile that names none.
func (o Output) WasMisjudged() bool {
	expr, err := dialect.Parser().ParseExpr(o.expr)
	return err == nil && dialect.Contains(expr, func(node parser.Node) bool {
		call, isCall := node.(*parser.Call)
		return isCall && call.Func.Name == dialect.PooledQuantile && len(call.Args) == 2
	})
}

// Without returns a text less some rules. The other rules keep their ids.
func Without(installed plan.RuleGroup, stopped []Output) plan.RuleGroup {
	isStopped := func(o Output) bool { return slices.ContainsFunc(stopped, o.Equal) }
	if !slices.ContainsFunc(Outputs(installed), isStopped) {
		return installed
	}
	var groups []fields
	for _, g := range groupsIn(installed) {
		var rules []fields
		for _, r := range g.Rules {
			if !isStopped(outputOf(g, r)) {
				rules = append(rules, fields{
					"record": quoted(r.Record), "alert": quoted(r.Alert), "expr": quoted(r.Expr), "for": r.For, "keep_firing_for": r.KeepFiringFor,
					"labels": quotedValues(r.Labels), "annotations": quotedValues(r.Annotations),
				})
			}
		}
		group := fields{"name": quoted(g.Name), "interval": g.Interval, "limit": g.Limit, "labels": quotedValues(g.Labels), "rules": rules}
		if g.QueryOffset != nil {
			group["query_offset"] = *g.QueryOffset
		}
		groups = append(groups, group)
	}
	text, _ := yaml.Marshal(fields{"groups": groups}) // It has only strings and numbers.
	rest := installed
	rest.Text, rest.RuleNumbers = string(text), nil
	rest.RuleNumbers = inheritNumbers(rest, installed)
	return rest
}

type fields = map[string]any

// quoted keeps the library from writing a text as a block, which it cannot always read back.
func quoted(text string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: text}
}

func quotedValues(texts map[string]string) fields {
	all := fields{}
	for name, text := range texts {
		all[name] = quoted(text)
	}
	return all
}
