package api

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/pellucid-freight/terrace/internal/execution/query"
)

// warnOfSplits has an answer name each target that two HA pairs seem to share, if its query may read that.
func (s *server) warnOfSplits(answer *query.Answer, text string) {
	if s.answerer.Splits == nil {
		return
	}
	splits := s.answerer.Splits()
	if len(splits) == 0 {
		return
	}
	expr, err := query.Parse(text)
	if err != nil {
		return // It has been answered, so it parses.
	}
	selectors := parser.ExtractSelectors(expr)
	for _, split := range splits {
		if slices.ContainsFunc(selectors, split.Affects) {
			answer.Annotations.Add(split.Warning())
		}
	}
}
