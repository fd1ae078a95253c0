package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

const (
	// shareRostersEvery is the pause between two rounds of shareRosters.
	shareRostersEvery = 2 * time.Second
	// shareRostersWithin ends a round. It outlasts a takeover.
	shareRostersWithin = time.Minute
)

// shareRosters tells this node's logs which agents the others wait for, while they have gaps.
// A log that has gone back does not know the agents that first wrote to it since, but another log may.
func (n *Node) shareRosters() {
	for await.Sleep(n.ctx, shareRostersEvery) {
		k, err := n.currentManager()
		if err == nil {
			n.shareRostersWith(k.serving())
		}
	}
}

// shareRostersWith changes nothing unless every log of samples answers.
func (n *Node) shareRostersWith(owned map[int]*ownedLog) {
	var gaps []objectlog.Gap
	for _, log := range slices.Sorted(maps.Keys(owned)) {
		if owned[log].samples != nil {
			gaps = append(gaps, owned[log].samples.SharedGaps()...)
		}
	}
	if len(gaps) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(n.ctx, shareRostersWithin)
	defer cancel()
	logs, err := n.client.SampleLogsStatus(ctx)
	if err != nil {
		return
	}
	for _, gap := range gaps {
		owned[gap.Log].samples.SetAwaitedElsewhere(gap.ID, awaitedElsewhere(logs, gap))
	}
}

// awaitedElsewhere returns the sorted agents on the rosters of other logs' gaps that have the same cause as one.
func awaitedElsewhere(logs []*storeapi.LogStatus, gap objectlog.Gap) (agents []string) {
	for _, log := range logs {
		for _, other := range log.Gaps {
			if other.Log != gap.Log && other.Cause == gap.Cause {
				agents = append(agents, log.Mending[other.ID].Agents...)
			}
		}
	}
	slices.Sort(agents)
	return slices.Compact(agents)
}
