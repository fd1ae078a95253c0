package controller

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestStatusSaysThatAGapPausesRetention(t *testing.T) {
	for cause, pauses := range map[objectlog.Cause]bool{objectlog.Restored: true, objectlog.LostEpoch: true, objectlog.Damaged: false} {
		var status admin.Status
		describeStore(&status, storeFacts{logs: []admin.Log{{LogStatus: storeapi.LogStatus{Gaps: []objectlog.Gap{{Cause: cause}}}}}}, nil)
		require.Len(t, status.Problems, 1)
		require.Equal(t, pauses, strings.Contains(status.Problems[0].Message, "Retention deletes nothing"), cause)
	}
}
