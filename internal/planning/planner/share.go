package planner

import (
	"fmt"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// A team may have a share of everything that one plan is limited in. This file says whether its queries pass that.

// WithoutSpare returns queries without the forms that are planned only in spare room, which count towards no share.
func WithoutSpare(queries []plan.Query) []plan.Query {
	queries = slices.Clone(queries)
	for i := range queries {
		q := &queries[i]
		q.Spare = nil
		if q.Copies != nil {
			q.Copies = new(*q.Copies)
			q.Copies.Spare = nil
		}
	}
	return queries
}

// TextOverShare says how some queries are over a share of what one plan can read. It is empty if they are not.
func TextOverShare(queries []plan.Query, share float64) string {
	var tokens, text int
	for _, q := range FoldCopies(queries) {
		if q.CopyOf > 0 {
			continue
		}
		for _, form := range allForms(together(q)) {
			tokens += dialect.Tokens(form.Expr)
			text += len(form.Expr)
		}
	}
	switch {
	case float64(len(queries)) > share*MaxQueries:
		return partOfLimit(len(queries), MaxQueries, "queries")
	case float64(tokens) > share*maxTokens:
		return partOfLimit(tokens, maxTokens, "tokens")
	case float64(text) > share*maxText:
		return partOfLimit(text, maxText, "bytes of PromQL")
	}
	return ""
}

func partOfLimit(taken, limit int, what string) string {
	return fmt.Sprintf("%.3g%% of the %s %s that a plan may have", 100*float64(taken)/float64(limit), count(float64(limit)), what)
}

// OverShare says how the plan takes more than a share of some budget. It is empty if it does not.
func (r *Report) OverShare(share float64) string {
	most := r.Use.All.Most()
	for tier, parts := range r.Use.All {
		resource := slices.Index(parts[:], most)
		if resource >= 0 && most > share+epsilon {
			return fmt.Sprintf("%.3g%% of the %s that a plan may have on %ss", 100*most, resources[resource], tiers[tier])
		}
	}
	if float64(len(r.Summaries)) > share*maxSummaries {
		return partOfLimit(len(r.Summaries), maxSummaries, "summaries")
	}
	return ""
}
