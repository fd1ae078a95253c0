package plan

import "github.com/pellucid-freight/terrace/internal/model/pane"

// Profile is some agents that have the same metrics, of those that were asked about.
// An agent with sources in several shards may be in several profiles, and has the metrics of them all.
type Profile struct {
	Metrics pane.Metrics
	// Agents are the hashes of their ids.
	Agents []uint64
}
