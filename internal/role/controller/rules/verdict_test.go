package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// verdictOf is the naive twin of Verdicts.Judge.
func verdictOf(a Assessment) Verdict {
	v := Verdict{Ready: true, Coarse: true}
	for _, s := range a.Summaries {
		v = v.and(Verdict{Ready: s.Ready(), Coarse: s.Coarse(), Unheld: s.Holders == 0, Outgrown: s.Outgrown(), Crossed: s.Crossed, Crowded: s.Crowded})
	}
	return v
}

// spread returns a plan whose summaries have two copies each, and a catalog with it. Every third summary has two partitions.
func spread(summaries, engines int) (*plan.Plan, *plan.Catalog) {
	p := &plan.Plan{ID: 7}
	catalog := &plan.Catalog{Generations: []plan.Generation{{Number: 1, ID: p.ID, State: plan.Staged}}}
	for i := range engines {
		catalog.Nodes = append(catalog.Nodes, plan.Node{ID: fmt.Sprint("e", i), Tier: plan.Engine})
	}
	pair := func(i int) []string { return []string{catalog.Nodes[i%engines].ID, catalog.Nodes[(i+1)%engines].ID} }
	for i := range summaries {
		s, holders := &plan.Summary{}, [][]string{pair(i)}
		if i%3 == 0 {
			s.Partitions, s.SplitBy, holders = 2, "k", append(holders, pair(i+1))
		}
		s.SetHolders(holders)
		p.Summaries = append(p.Summaries, s)
	}
	p.SetGeneration(1)
	return p, catalog
}

func reportOf(p *plan.Plan, says func(*plan.Summary) (controlapi.SummaryReport, bool)) *controlapi.NodeReport {
	g := controlapi.GenerationReport{Generation: p.Generation, ID: p.ID}
	for held := range p.Held() {
		said, isListed := says(held)
		said.Key = held.Key
		if isListed {
			g.Summaries = append(g.Summaries, said)
		}
	}
	return &controlapi.NodeReport{Generations: []controlapi.GenerationReport{g}}
}

func TestAVerdictIsWhatAnAssessmentComesTo(t *testing.T) {
	random := rand.New(rand.NewPCG(76, 3))
	rarely := func() bool { return random.IntN(60) == 0 }
	p, catalog := spread(3, 4)
	var verdicts Verdicts
	reports, seen := Reports{}, map[Verdict]bool{}
	for step := range 5000 {
		n := &catalog.Nodes[random.IntN(len(catalog.Nodes))]
		n.Down = random.IntN(8) == 0
		// An engine also reports on what it no longer holds.
		reports[n.ID] = reportOf(p, func(*plan.Summary) (controlapi.SummaryReport, bool) {
			said := controlapi.SummaryReport{Ready: random.IntN(15) > 0, Coarse: random.IntN(2) == 0, Crossed: rarely(), Crowded: rarely()}
			if rarely() {
				said.Problem = wire.Errorf([]wire.Code{wire.OverBudget, wire.Unavailable}[random.IntN(2)], "trouble")
			}
			return said, !rarely()
		})
		if rarely() {
			delete(reports, n.ID)
		}
		if rarely() {
			catalog.Placements = []*plan.Placement{{
				Generation: 1, Sets: []plan.Holding{{Engines: []string{"e0", "e2"}}, {Engines: []string{"e1", "e2", "e3"}}, {Engines: []string{"e3", "gone"}}},
				Of: [][]int{{random.IntN(3), random.IntN(3)}, {random.IntN(3)}, {random.IntN(3)}},
			}}
		}
		want := verdictOf(Assess(p, catalog, reports))
		require.Equal(t, want, verdicts.Judge(p, catalog, reports), "step %d", step)
		seen[want] = true
	}
	require.True(t, seen[Verdict{Ready: true, Coarse: true}] && seen[Verdict{Coarse: true}] && seen[Verdict{Unheld: true}] && seen[Verdict{Outgrown: true}])
}

// BenchmarkOneReport is the work after one of 12 engines has reported on its part of 17,000 summaries.
func BenchmarkOneReport(b *testing.B) {
	p, catalog := spread(17_000, 12)
	reports := Reports{}
	for _, n := range catalog.Nodes {
		reports[n.ID] = reportOf(p, func(s *plan.Summary) (controlapi.SummaryReport, bool) {
			return controlapi.SummaryReport{Ready: true}, slices.Contains(s.Engines, n.ID)
		})
	}
	b.Run("assessment", func(b *testing.B) {
		for b.Loop() {
			Assess(p, catalog, reports)
		}
	})
	b.Run("verdict", func(b *testing.B) {
		var verdicts Verdicts
		for b.Loop() {
			reports["e0"] = &controlapi.NodeReport{Generations: slices.Clone(reports["e0"].Generations)}
			verdicts.Judge(p, catalog, reports)
		}
	})
}
