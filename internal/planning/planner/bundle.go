package planner

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// bundle joins the summaries that one form of a query reads, and so on through the summaries that forms share.
// Those in parts join only others that are cut alike. One that is folded by aggregators takes calls of its own and joins none.
func (s *search) bundle(all []*kept) {
	index := map[*candidate]*kept{}
	for _, k := range all {
		if k.placements[k.placed].tier != plan.Aggregator {
			index[k.candidate], k.bundle = k, &[]*kept{k}
		}
	}
	var forms [][]*kept
	places := map[*request]int{}
	for _, d := range s.demands {
		for _, u := range d.options[d.chosen].uses {
			if k := index[u.candidate]; k != nil && d.form != nil {
				if _, known := places[d.form]; !known {
					places[d.form], forms = len(forms), append(forms, nil)
				}
				forms[places[d.form]] = append(forms[places[d.form]], k)
			}
		}
	}
	for _, read := range forms {
		s.cutAlike(read)
	}
	for _, read := range forms {
		leads := map[string]*kept{}
		for _, k := range read {
			switch lead := leads[k.cut()]; {
			case lead == nil:
				leads[k.cut()] = k
			case lead.bundle != k.bundle:
				for _, member := range *k.bundle {
					member.bundle, *lead.bundle = lead.bundle, append(*lead.bundle, member)
				}
			}
		}
	}
}

func (c *candidate) parts() int { return c.placements[c.placed].parts }

// cut is the same for summaries whose parts have the same groups.
func (c *candidate) cut() string {
	if c.parts() <= 1 {
		return ""
	}
	return fmt.Sprintf("%d %t %#v", c.parts(), c.clumps(c.parts()), plan.PartKey(c.Kind, c.Grouping))
}

// keysPerPart is how many part keys it takes for parts of about one size.
const keysPerPart = 16

// clumps reports whether the groups of c would fill so many parts unevenly, if they were hashed by their part keys.
func (c *candidate) clumps(parts int) bool {
	clump := c.measured.clump
	if c.measured.series == 0 && c.Keeps(labels.BucketLabel) {
		clump = bucketsAssumed
	}
	// A little over 1 is the error of two estimates.
	return parts > 1 && (c.KeepsMetric() || clump > 1.1 && max(c.size.groups, c.peak)/clump < float64(keysPerPart*parts))
}

// cutAlike gives the summaries of a form that have the same groups as many parts as the largest, if the plan still fits.
// A whole summary that other queries read stays whole, since they may join its groups.
func (s *search) cutAlike(read []*kept) {
	largest := slices.MaxFunc(read, func(a, b *kept) int { return a.parts() - b.parts() })
	key := plan.PartKey(largest.Kind, largest.Grouping)
	for _, k := range read {
		if k.parts() >= largest.parts() || k.parts() == 1 && (len(k.queries) > 1 || sketch(k.Kind)) || !plan.PartKey(k.Kind, k.Grouping).Equal(key) {
			continue
		}
		from, at := k.placed, k.placements[k.placed]
		if at.parts = largest.parts(); !slices.Contains(k.placements, at) {
			k.placements = append(k.placements, at)
		}
		if s.place(k.candidate, slices.Index(k.placements, at)); s.overflow() > 0 {
			s.place(k.candidate, from)
		}
	}
}

// nameBundles gives each summary its bundle. The summaries are in the order of all.
func nameBundles(all []*kept, summaries []*plan.Summary) {
	bundles := map[*[]*kept]plan.Bundle{}
	for i, k := range all {
		if k.bundle != nil && len(*k.bundle) > 1 {
			b, known := bundles[k.bundle]
			if !known {
				b.Number = len(bundles) + 1
			}
			b.Reach = max(b.Reach, summaries[i].Reach)
			bundles[k.bundle] = b
		}
	}
	for i, k := range all {
		summaries[i].Bundle = bundles[k.bundle]
	}
}
