package planner

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// sampleBytes is about what an agent's sample store takes for a sample.
const sampleBytes = 5

// beyondDisk says why a described cluster's agents could not keep the samples that a plan's long queries read, or returns "".
// An agent keeps all of those queries' metrics for as long as the longest needs, and a metric once however many read it.
// Only declared sizes count, since a guess must not refuse a plan.
func (s *search) beyondDisk(all []*kept, p *plan.Plan) string {
	series := map[string]float64{}
	for _, k := range all {
		if k.declared != (cardinality{}) && k.spec.history+k.Input.Reach > plan.AgentsKeep {
			series[k.Input.Metric()] = max(series[k.Input.Metric()], k.size.agentSeries*k.size.rate)
		}
	}
	var perSecond float64
	for _, metric := range slices.Sorted(maps.Keys(series)) {
		perSecond += series[metric] * sampleBytes
	}
	longest := plan.KeepFor(p).Longest
	bytes := perSecond * float64((longest-plan.AgentsKeep)/second)
	if s.topology.AgentDisk == 0 || bytes <= float64(s.topology.AgentDisk) {
		return ""
	}
	return fmt.Sprintf("the plan needs about %s of disk for %s of the metrics that its long queries read, on an agent whose budget is %s; "+
		"shorten those queries' windows or history, or raise the agent's --disk", size(bytes), duration(longest), size(float64(s.topology.AgentDisk)))
}
