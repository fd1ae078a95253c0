package check

import (
	"regexp"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
)

// relabeled is label_replace, where that keeps all series apart. The values are those of its operand.
type relabeled struct {
	node
	target, replacement, source, pattern string
}

func (c *compiler) labelReplace(e *parser.Call) node {
	text := func(i int) string { return dialect.Unparen(e.Args[i]).(*parser.StringLiteral).Val }
	return &relabeled{c.node(e.Args[0]), text(1), text(2), text(3), text(4)}
}

func (n *relabeled) bind() ([]labels.Labels, error) {
	pattern, err := regexp.Compile("^(?s:" + n.pattern + ")$")
	if err != nil {
		return nil, err
	}
	series, err := n.node.bind()
	var all dictionary
	for i, ls := range series {
		source := ls.Get(n.source)
		if match := pattern.FindStringSubmatchIndex(source); match != nil {
			ls = labels.NewBuilder(ls).Set(n.target, string(pattern.ExpandString(nil, n.replacement, source, match))).Labels()
		}
		place := all.add(ls)
		if place != i {
			return nil, unsupported("a label_replace that joins series")
		}
	}
	return all.labels, err
}
