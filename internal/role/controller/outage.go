package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

const (
	// stoppedAfter is how long a late agent must also have written nothing to count as stopped. A restart takes less.
	stoppedAfter = 30 * time.Second
	// A region has an outage if over one in outageShare of its agents have stopped.
	outageShare = 10
)

// describeStoppedAgents adds one problem for all regions that have an outage.
// A few are late in any large fleet, and those are only counted.
func (s clusterView) describeStoppedAgents(status *admin.Status, late map[string]bool) {
	if slices.ContainsFunc(s.store.logs, func(l admin.Log) bool { return l.Down }) {
		return // That is why they do not write.
	}
	all, stopped := map[string]int{}, map[string][]string{}
	for id, agent := range s.counts.agents {
		all[agent.Region]++
		if late[id] && status.Time-agent.Wrote >= stoppedAfter.Milliseconds() {
			stopped[agent.Region] = append(stopped[agent.Region], id)
		}
	}
	var shares, ids []string
	for _, region := range slices.Sorted(maps.Keys(stopped)) {
		if outageShare*len(stopped[region]) <= all[region] {
			continue
		}
		share := fmt.Sprintf("%d of %d", len(stopped[region]), all[region])
		if region != "" {
			share += fmt.Sprintf(" in %q", region)
		}
		shares = append(shares, share)
		ids = append(ids, stopped[region]...)
	}
	if len(ids) == 0 {
		return
	}
	slices.Sort(ids)
	problem(status, "agent_down", "Check their machines and network, or remove those that are gone for good. Until they are back, answers lack their hosts' new samples, so rates fall and series end.",
		"agents neither answer nor write: %s, such as %s", strings.Join(shares, ", "), strings.Join(ids[:min(len(ids), examples)], ", "))
}

// stalledSummaries describes the summaries that an outage has stopped. They are counted, or they would bury its cause.
type stalledSummaries struct{ unheld, failing []string }

// describe adds the failing ones to a problem that explains them, if the status has one.
func (s stalledSummaries) describe(status *admin.Status) {
	if len(s.unheld) > 0 {
		problem(status, "summary_unheld", "Start one of those engines, or another with room.",
			"no engine that is up holds %s, such as %s", english.Plural(len(s.unheld), "summary", ""), s.unheld[0])
	}
	if len(s.failing) == 0 {
		return
	}
	symptom := "engines cannot refresh " + english.Plural(len(s.failing), "summary", "")
	cause := slices.IndexFunc(status.Problems, func(p admin.Problem) bool {
		// Other aggregators take over from one that is down, and it then explains nothing.
		return status.Fleet.Unreported > 0 && slices.Contains([]string{"raw_store", "no_aggregator", "aggregator_down"}, p.Code)
	})
	if cause >= 0 {
		status.Problems[cause].Message += "; so " + symptom
		return
	}
	problem(status, "summary_failing", "Check the aggregators and the raw store. The engines keep trying.", "%s, such as %s", symptom, s.failing[0])
}

// isDown reports whether the log of a shard does not answer.
func (f storeFacts) isDown(shard int) bool {
	return len(f.logs) > 0 && f.logs[f.layout.LogOfShard(shard)].Down
}

// hasListedWriters reports whether the log of a shard has ever told this controller of its sources and agents.
// One that is first asked for a status during an outage knows of none.
func (f storeFacts) hasListedWriters(shard int) bool {
	return len(f.writers) > 0 && f.writers[shard%len(f.writers)] != nil
}

// describeSilence says which logs do not answer, and where they last were.
func describeSilence(logs []admin.Log, failure error) string {
	down, owners := 0, map[string]bool{}
	for _, log := range logs {
		if log.Down && log.Owner.ID != "" {
			down++
			owners[log.Owner.ID] = true
		}
	}
	if down == 0 {
		return failure.Error()
	}
	text := fmt.Sprintf("%d of %d logs do not answer, and were last on %s", down, len(logs), strings.Join(slices.Sorted(maps.Keys(owners)), ", "))
	if errors.Is(failure, context.DeadlineExceeded) {
		return text
	}
	return fmt.Sprintf("%s (%v)", text, failure)
}

// wrongClock is the error from which a raw node's clock is a problem.
const wrongClock = time.Minute

// describeClocks names each raw node whose clock differs from those of all its callers.
func (f storeFacts) describeClocks(status *admin.Status) {
	named := map[string]bool{}
	for _, log := range f.logs {
		if log.Down || log.ClockLead.Abs() < wrongClock || named[log.Owner.ID] {
			continue
		}
		named[log.Owner.ID] = true
		direction := "ahead of"
		if log.ClockLead < 0 {
			direction = "behind"
		}
		problem(status, "raw_clock", "Compare both sides with a true clock, and set the wrong one. While a raw node's is over 10 minutes behind, writes to its logs get a 503.",
			"the clock of %s is %v %s those of the nodes that call it", log.Owner.ID, log.ClockLead.Abs().Round(time.Second), direction)
	}
}
