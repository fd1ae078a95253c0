package controller

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

func TestStatusSaysThatAGapPausesRetention(t *testing.T) {
	for cause, pauses := range map[objectlog.Cause]bool{objectlog.Restored: true, objectlog.LostEpoch: true, objectlog.Damaged: false} {
		var status admin.Status
		describeGaps(&status, []admin.Log{{LogStatus: storeapi.LogStatus{Gaps: []objectlog.Gap{{Cause: cause}}}}}, nil)
		require.Len(t, status.Problems, 1)
		require.Equal(t, pauses, strings.Contains(status.Problems[0].Message, "Retention deletes nothing"), cause)
	}
}

func TestStatusHasOneProblemForALogsGapsAndSaysHowToGiveUpRemovedAgents(t *testing.T) {
	log := storeapi.LogStatus{
		Gaps:    []objectlog.Gap{{ID: "first", Cause: objectlog.Damaged}, {ID: "second", Cause: objectlog.LostEpoch}},
		Mending: map[string]header.Mending{"second": {Agents: []string{"down", "retired"}, Elsewhere: []string{"scrapped"}}},
	}
	var status admin.Status
	describeGaps(&status, []admin.Log{{LogStatus: log}}, map[string]int64{"retired": 1, "scrapped": 1, "unknown": 1})
	require.Len(t, status.Problems, 1)
	require.Regexp(t, `gap first: damage.*gap second: lost_epoch.*waits for the agents down, retired, scrapped`, status.Problems[0].Message)
	require.Contains(t, status.Problems[0].Remedy, "--give-up retired,scrapped --url")
	require.Contains(t, status.Problems[0].Remedy, "clear-gap first second --url")
}
