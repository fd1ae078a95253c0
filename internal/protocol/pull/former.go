package pull

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Caller describes the node that asks an aggregator for panes.
type Caller struct {
	// PlanVersion is its plan.Version. Nodes of version 1 leave it out.
	PlanVersion int `cbor:",omitempty"`
}

// thisNode goes into each request.
var thisNode = Caller{PlanVersion: plan.Version}

// Readable returns results in a form that the caller reads.
func (c Caller) Readable(results []Result) []Result {
	if c.PlanVersion >= plan.Version {
		return results
	}
	results = slices.Clone(results)
	for i := range results {
		results[i].Blocks = slices.Clone(results[i].Blocks)
		for j, b := range results[i].Blocks {
			results[i].Blocks[j] = b.Former()
		}
	}
	return results
}
