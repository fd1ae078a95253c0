package planner

import "github.com/pellucid-freight/terrace/internal/model/plan"

// bundle joins the summaries that one form of a query reads, and so on through the summaries that forms share.
// One that is pulled in parts, or folded by aggregators, takes calls of its own and joins none.
func (s *search) bundle(all []*kept) {
	index := map[*candidate]*kept{}
	for _, k := range all {
		if at := k.placements[k.placed]; at.parts <= 1 && at.tier != plan.Aggregator {
			index[k.candidate], k.bundle = k, &[]*kept{k}
		}
	}
	first := map[*request]*kept{}
	for _, d := range s.demands {
		for _, u := range d.options[d.chosen].uses {
			switch k, lead := index[u.candidate], first[d.form]; {
			case k == nil || d.form == nil:
			case lead == nil:
				first[d.form] = k
			case lead.bundle != k.bundle:
				for _, member := range *k.bundle {
					member.bundle, *lead.bundle = lead.bundle, append(*lead.bundle, member)
				}
			}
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
