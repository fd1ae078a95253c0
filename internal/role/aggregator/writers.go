package aggregator

import (
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Any agent that has written a source may be able to evaluate it. Which one is asked decides only the cost, since its
// panes are checked against the log. So the choice changes only when that agent declines or is silent.

const (
	// maxWriters is how many of a source's agents are remembered.
	maxWriters = 4
	// An agent that declines a source is left alone for minDeclineBackoff, and for twice as long each time, up to maxDeclineBackoff.
	minDeclineBackoff, maxDeclineBackoff = 10 * time.Second, 10 * time.Minute
)

// address tells agents apart. Two with one id, as after a move or a clone, are two agents.
type address struct{ id, url string }

// agent is what a shard knows of one. The shard's lock guards all but address, quiet and preparing.
type agent struct {
	address
	region string
	quiet  silence
	lost   lostRace
	// wrote is the time of its newest record by the store's clock, or 0 if that is unknown.
	wrote int64
	// lastActive is when a round last found a write of it, or first heard of it.
	lastActive time.Time
	// idle means that it has answered long after that. Nothing is missing if it then stops.
	idle bool
	// served means that it has been asked for some source.
	served bool
	// called is when it was last asked for progress.
	called         time.Time
	memory, budget int64
	process        memory.Figure
	// prepared has the ids of the plans of which it has given the panes that it has.
	prepared map[uint64]bool
	// preparing lets the calls that find it without a plan send it once.
	preparing singleflight.Group
}

// peer makes a call fail unless the address has an agent's certificate with that id.
func (a *agent) peer() wire.Peer { return wire.Peer{ID: a.id, URL: a.url} }

func (a *agent) isSilent() bool { return a.quiet.lasted(0) }

func (a *agent) isRemoved(catalog *plan.Catalog) bool { return catalog.HasRemoved(a.id, a.wrote) }

func (r *sourceTable) agentOf(writer header.Writer) *agent {
	at := address{writer.ID, writer.Address}
	if r.agents[at] == nil {
		r.agents[at] = &agent{address: at, lastActive: time.Now(), prepared: map[uint64]bool{}}
	}
	r.agents[at].region = writer.Region
	return r.agents[at]
}

// sourceWriter is an agent that has added samples to a source.
type sourceWriter struct {
	agent *agent
	// metrics is the most that one of its writes has had, or 0 if that is unknown. It tells a host's agent from a ruler's.
	metrics int
	// backoff is the pause after its last decline, and retryAt when that ends. It is 0 once the agent has answered.
	backoff time.Duration
	retryAt time.Time
}

func (src *source) writerIndex(a *agent) int {
	return slices.IndexFunc(src.writers, func(h sourceWriter) bool { return h.agent == a })
}

// noteWriter takes in an agent's write. A write of only repeats adds no writer.
func (src *source) noteWriter(a *agent, written pane.Changes) {
	if len(written) == 0 {
		return
	}
	at := src.writerIndex(a)
	if at < 0 {
		if len(src.writers) == maxWriters {
			src.dropOldestWriter()
		}
		at = len(src.writers)
		src.writers = append(src.writers, sourceWriter{agent: a})
	}
	for _, change := range written {
		src.writers[at].metrics = max(src.writers[at].metrics, len(change.Metrics))
	}
}

// dropOldestWriter forgets the agent that has gone longest without a write, unless it is the one that is asked.
func (src *source) dropOldestWriter() {
	oldest := -1
	for i, h := range src.writers {
		if h.agent != src.asked && (oldest < 0 || h.agent.wrote < src.writers[oldest].agent.wrote) {
			oldest = i
		}
	}
	src.writers = slices.Delete(src.writers, oldest, oldest+1)
}

// candidate returns the agent to ask for the source's progress, or nil. If it answers, it is asked for panes too.
func (src *source) candidate() *agent {
	if src.asked != nil && !src.asked.isSilent() {
		return src.asked
	}
	var best *sourceWriter
	for i := range src.writers {
		h := &src.writers[i]
		if !h.agent.isSilent() && !time.Now().Before(h.retryAt) && (best == nil || h.metrics > best.metrics) {
			best = h
		}
	}
	if best == nil {
		return src.asked
	}
	return best.agent
}

// accept notes that an agent answers for the source, and reports whether another was asked until now.
func (src *source) accept(a *agent) (changed bool) {
	at := src.writerIndex(a)
	if at < 0 || src.asked == a {
		return false
	}
	src.writers[at].backoff, src.asked = 0, a
	return true
}

// decline notes that an agent does not answer for the source, and reports whether it was the one that is asked.
func (src *source) decline(a *agent) (changed bool) {
	at := src.writerIndex(a)
	if at < 0 {
		return false
	}
	h := &src.writers[at]
	if !time.Now().Before(h.retryAt) {
		h.backoff = min(max(minDeclineBackoff, 2*h.backoff), maxDeclineBackoff)
		h.retryAt = time.Now().Add(h.backoff)
	}
	if src.asked != a {
		return false
	}
	src.asked = nil
	return true
}

// isRemoved reports whether an operator has retired the source's own agent. A ruler's does not keep it, but a successor does.
func (src *source) isRemoved(catalog *plan.Catalog) bool {
	first := slices.IndexFunc(src.writers, func(h sourceWriter) bool { return h.agent.isRemoved(catalog) })
	if first < 0 {
		return false
	}
	for i, h := range src.writers {
		// A write of half the source's metrics is a host's. The table lists a successor first.
		succeeds := 2*h.metrics > len(src.metrics) || src.inherited && i < first
		if succeeds && !h.agent.isRemoved(catalog) {
			return false
		}
	}
	return true
}

// declined has others asked for the sources that an agent has declined.
func (s *shard) declined(a *agent, names []plan.Source) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed := false
	for _, name := range names {
		src := s.table.byName[name]
		if src != nil && src.decline(a) {
			changed = true
		}
	}
	if changed {
		s.table.regroup()
	}
}
