package aggregator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

func TestEachBatchOfSourcesFitsInARead(t *testing.T) {
	for count, length := range map[int]int{0: 0, 10_000: 1, 1200: 15_000} {
		var all, joined []plan.Source
		for i := range count {
			all = append(all, plan.Source(fmt.Sprint("host=", i, strings.Repeat("x", length))))
		}
		for batch := range batches(all, func(name plan.Source) plan.Source { return name }) {
			preface, err := storeapi.Preface(storeapi.Scope{Sources: batch})
			require.NoError(t, err)
			_, err = storeapi.ReadPreface(strings.NewReader(string(preface)))
			require.NoError(t, err)
			require.LessOrEqual(t, len(batch), storeapi.MaxListed)
			joined = append(joined, batch...)
		}
		require.True(t, slices.Equal(all, joined))
	}
}

func TestQuestionsWithLongNamesAreNotJoinedIntoOneLargeCall(t *testing.T) {
	copies := slices.Repeat([]storeapi.Copy{{Source: plan.Source(strings.Repeat("x", plan.MaxSourceBytes))}}, 100)
	h := &history{}
	for range 80 {
		h.waiting = append(h.waiting, &pendingConfirm{request: storeapi.ConfirmRequest{Copies: copies}})
	}
	for len(h.waiting) > 0 {
		request, _, questions := h.nextCall()
		require.NotEmpty(t, questions)
		require.LessOrEqual(t, len(request.Copies)*plan.MaxSourceBytes, 2*batchNameBytes)
	}
}
