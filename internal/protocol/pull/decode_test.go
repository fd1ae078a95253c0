package pull

import (
	"context"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

func TestABadBlockFailsOnlyItsOwnResult(t *testing.T) {
	good := Result{Blocks: []*summary.Block{block(t, testPlan(1), pane.Span{From: 10, To: 30})}, Blank: pane.Spans{{From: 0, To: 9}}}
	data, err := good.Blocks[0].MarshalBinary()
	require.NoError(t, err)
	failed := Result{Err: wire.Errorf(wire.TooLarge, "too large"), Took: 7}
	body, err := cbor.Marshal(map[string][]any{"Results": {good, map[string][][]byte{"Blocks": {data, data[:len(data)-1]}}, failed}})
	require.NoError(t, err)

	var reply PanesReply
	require.NoError(t, wire.Decoder.Unmarshal(body, &reply))
	require.Len(t, reply.Results, 3)
	require.Equal(t, good.Blank, reply.Results[0].Blank)
	again, err := reply.Results[0].Blocks[0].MarshalBinary()
	require.NoError(t, err)
	require.Equal(t, data, again)
	require.ErrorContains(t, reply.Results[1].Err, "malformed")
	require.Empty(t, reply.Results[1].Blocks)
	require.Equal(t, failed, reply.Results[2])
}

func TestAPanicInAMergeFailsOnlyItsOwnWant(t *testing.T) {
	p := testPlan(1)
	wants := append(want(p, 10, 10), want(p, 20, 20)...)
	child := func(context.Context, *plan.Plan, []Want) []Result {
		return []Result{{Blocks: []*summary.Block{block(t, p, wants[0].Span)}}, {Blocks: []*summary.Block{block(t, p, wants[1].Span)}}}
	}
	results := NewRoom(plan.Engine, 1<<20, oneCore()).Gather(t.Context(), p, wants, []Fetch{child}, 1, func(s *plan.Summary, times []int64) *summary.Merger {
		if times[0] == 10 {
			return new(summary.Merger) // panics when it is used
		}
		return summary.NewMerger(s, times, plan.Engine)
	})
	require.ErrorContains(t, results[0].Err, "internal error")
	require.Nil(t, results[1].Err)
}
