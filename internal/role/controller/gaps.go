package controller

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// describeGaps adds to a status one problem for each log that has gaps, since one loss can give a log two.
// removed is the catalog's agents that terrace node remove has retired.
func describeGaps(status *admin.Status, logs []admin.Log, removed map[string]int64) {
	for _, log := range logs {
		if len(log.Gaps) == 0 {
			continue
		}
		var ids, causes, times []string
		isUnmended := false
		for _, gap := range log.Gaps {
			ids = append(ids, gap.ID)
			causes = append(causes, fmt.Sprintf("gap %s: %s", gap.ID, gap.Cause))
			times = append(times, fmt.Sprintf("%s (%s)", gap.Times(), causes[len(causes)-1]))
			_, isWaiting := log.Mending[gap.ID]
			isUnmended = isUnmended || isWaiting
		}
		command := fmt.Sprintf("terrace store clear-gap %s --url RAW_NODE", strings.Join(ids, " "))
		loss := fmt.Sprintf("log %d of the raw store may lack samples %s", log.Gaps[0].Log, strings.Join(times, ", and "))
		if slices.ContainsFunc(log.Gaps, objectlog.Gap.PausesRetention) {
			loss += ". Retention deletes nothing of it until the gap is cleared"
		}
		if log.HoldsBacklogs {
			loss += ". It cannot know which agents wrote to it, so senders' backlogs get a 503 until the gap is cleared"
		}
		switch {
		case log.Gaps[0].Log == objectlog.Catalog:
			problem(status, "store_gap", "Check the queries that are installed, then run: "+command,
				"the catalog's log may have lost changes of the plan or the nodes (%s)", strings.Join(causes, "; "))
		case isUnmended:
			mending := storeapi.MendingOf([]storeapi.LogStatus{log.LogStatus}, log.Gaps...)
			problem(status, "store_gap", mendingAdvice(mending.Agents, removed)+". To wait for them all, and end the warnings, run: "+command,
				"%s. Rules and queries that are not for drawing are refused those times while it waits for %s", loss, storeapi.DescribeMending(mending))
		default:
			problem(status, "store_gap", "Agents have sent again what they hold. To see what came back, and end the warnings, run: "+command, "%s", loss)
		}
	}
}

// mendingAdvice spells out the command that gives up those of the awaited agents that an admin has removed. The store
// still waits for them, since one may have come back after the backup, and then has the only copy of its writes.
func mendingAdvice(awaited []string, removed map[string]int64) string {
	gone := slices.DeleteFunc(slices.Clone(awaited), func(agent string) bool {
		_, isRemoved := removed[agent]
		return !isRemoved
	})
	if len(gone) == 0 {
		return storeapi.MendingAdvice
	}
	return "Start any agent that is down. Some have been removed. Unless they have run since, give them up: " +
		"terrace store clear-gap --all --give-up " + strings.Join(gone, ",") + " --url RAW_NODE"
}
