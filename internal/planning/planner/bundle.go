package planner

import "github.com/pellucid-freight/terrace/internal/model/plan"

// bundle joins the summaries that one form of a query reads, and so on through the summaries that forms share.
// One that is folded by aggregators takes calls of its own, and joins none.
func (s *search) bundle(all []*chosen) {
	index := map[*candidate]*chosen{}
	for _, k := range all {
		if at := k.placements[k.placed]; at.tier != plan.Aggregator && !k.derived {
			index[k.candidate], k.bundle = k, &[]*chosen{k}
		}
	}
	first := map[*request]*chosen{}
	for _, d := range s.active() {
		for _, u := range d.options[d.chosen].uses {
			switch k, lead := index[u.candidate], first[d.form]; {
			case k == nil || d.form == nil || u.aside:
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

// splitAlike gives the summaries of a bundle that are split by one label as many partitions as any of them has,
// so that one engine can answer a request for one value.
func (s *search) splitAlike(all []*chosen) {
	for _, k := range all {
		if k.bundle == nil || k.load.split.held() == 1 {
			continue
		}
		for _, other := range *k.bundle {
			if split := other.load.split; split.apart && split.by == k.load.split.by && split.partitions < k.load.split.partitions {
				other.load = s.model.loadAs(other.candidate, other.spec, other.placements[other.placed], growth, &k.load.split)
			}
		}
	}
}

// nameBundles gives each summary its bundle. The summaries are in the order of all.
func nameBundles(all []*chosen, summaries []*plan.Summary) {
	bundles := map[*[]*chosen]plan.Bundle{}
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
