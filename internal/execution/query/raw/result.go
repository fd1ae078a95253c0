package raw

import (
	"cmp"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/pellucid-freight/terrace/internal/model/census"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Result is a value from raw samples, together with all that must be said of it. Such a value has no error.
// A query that fails has a Result too, without a value.
type Result struct {
	// Value is valid until the query's session is closed.
	Value parser.Value
	// Notices have the gaps that the store warned of with its samples, and Gaps those that the agents or the raw nodes may have.
	// Neither is older than the value. Gaps may list some twice, and some that the value does not reach.
	Notices annotations.Annotations
	Gaps    []Gap
	// Route is the last that was tried.
	Route Route
	// EvaluatedAt is the last step, and AsOf a moment before which every acknowledged write is reflected.
	EvaluatedAt, AsOf int64
	// Absent is what Query.CountAbsent gave for EvaluatedAt.
	Absent census.Count
	Via    Via
	// Asked are the summaries that the agents or the raw nodes evaluated.
	Asked []*plan.Summary
	Stats Stats
}

// include adds to r what must be said of a part of its value.
func (r *Result) include(part Result) {
	r.Notices.Merge(part.Notices)
	r.Gaps = append(r.Gaps, part.Gaps...)
	r.Via |= part.Via
	r.Stats.Include(part.Stats)
	if part.Asked != nil {
		r.Asked = part.Asked
	}
}

// Gap is a gap in one of the store's logs.
type Gap struct {
	objectlog.Gap
	// Cleared is the as_of of the round that found the gap cleared, or 0. Older panes may still have the hole.
	Cleared int64 `cbor:",omitempty"`
	// MendedAsOf is the as_of of the round that found the gap mended or cleared. It is still unmended for older panes.
	MendedAsOf int64 `cbor:",omitempty"`
}

// Via is where raw samples were read.
type Via uint8

// The places. An answer may have both.
const (
	ViaAgents Via = 1 << iota
	ViaStore
)

// String returns the API's word. What read no samples at all was evaluated as the store's queries are.
func (v Via) String() string { return [...]string{"store", "agents", "store", "both"}[v] }

// Stats say where the time of an answer went.
type Stats struct {
	// Stats add up the calls to the agents, but Agents and StandIns are those of the widest call.
	pull.Stats
	Calls int
	// Reused counts the panes that an earlier request had evaluated.
	Reused int
	// Took is the time of the whole evaluation, and Waited the part spent waiting for the agents.
	Took, Waited time.Duration
	// StoreSeries and StoreSamples were fetched from the raw store by the engine. The second is an estimate.
	StoreSeries, StoreSamples int64
	// NotAgents says why the store was read in place of the agents, if they were tried.
	NotAgents string
}

// Include adds the calls of another part of the same answer.
func (s *Stats) Include(part Stats) {
	agents, standIns := max(s.Agents, part.Agents), max(s.StandIns, part.StandIns)
	s.Add(part.Stats)
	s.Agents, s.StandIns = agents, standIns
	s.Calls += part.Calls
	s.Reused += part.Reused
	s.Waited += part.Waited
	s.NotAgents = cmp.Or(part.NotAgents, s.NotAgents)
}

func (s *Stats) addCall(call pull.Stats) { s.Include(Stats{Stats: call, Calls: 1}) }
