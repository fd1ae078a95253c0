package pull

import (
	"context"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestABadBlockFailsOnlyItsOwnResult(t *testing.T) {
	good := Result{Blocks: []*summary.Block{block(t, testPlan(1), pane.Span{From: 10, To: 30})}, Blank: pane.Spans{{From: 0, To: 9}}}
	data, err := good.Blocks[0].MarshalBinary()
	require.NoError(t, err)
	failed := Result{Err: wire.Errorf(wire.TooLarge, "too large")}
	sent := [][]byte{data, data, data[:len(data)-1]}
	list, err := ResultList{good, {Blocks: append(good.Blocks, good.Blocks...)}, failed}.appendTo(nil, func(_ int, _ *summary.Block, out []byte) ([]byte, error) {
		out, sent = append(out, sent[0]...), sent[1:]
		return out, nil
	})
	require.NoError(t, err)
	body, err := cbor.Marshal(map[string][]byte{"Results": list})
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

func TestABlankResultTakesOneByte(t *testing.T) {
	sent := ResultList(Blank(slices.Repeat(want(testPlan(1), 10, 30), 1000)))
	data, err := sent.MarshalBinary()
	require.NoError(t, err)
	require.Less(t, len(data), 1020)
	var read ResultList
	require.NoError(t, read.UnmarshalBinary(data))
	require.Equal(t, sent, read)
}

func FuzzResultList(f *testing.F) {
	p := testPlan(1)
	blank := Blank(want(p, 10, 30))[0]
	data, _ := ResultList{blank, blank.ExpandBlank(p, want(p, 10, 30)[0]), blank, {Err: wire.Errorf(wire.Busy, "busy")}, {Samples: 7}}.MarshalBinary()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var read, again ResultList
		if read.UnmarshalBinary(data) == nil {
			data, err := read.MarshalBinary()
			require.NoError(t, err)
			require.NoError(t, again.UnmarshalBinary(data))
			require.Len(t, again, len(read))
		}
	})
}

func TestALargeReplyIsCodedInPlaceWithAllItsFields(t *testing.T) {
	one := Result{Blocks: []*summary.Block{block(t, testPlan(1), pane.Span{From: 10, To: 300})}, Blank: pane.Spans{{From: 0, To: 9}}, Samples: 7}
	reply := PanesReply{Results: slices.Repeat([]Result{one}, 1000), Along: []ResultList{{one}}, HidesBeats: true, Declined: []plan.Source{"host=a"}}
	bulk, isLarge := reply.Bulk()
	require.True(t, isLarge)
	inPlace, err := wire.Marshal(reply)
	require.NoError(t, err)
	require.Less(t, cap(inPlace), bulk.Size+1000, "the reply has outgrown its one buffer")
	copied, err := cbor.Marshal(reply)
	require.NoError(t, err)

	strict, err := cbor.DecOptions{DupMapKey: cbor.DupMapKeyEnforcedAPF}.DecMode()
	require.NoError(t, err)
	var got, want map[string]any
	require.NoError(t, strict.Unmarshal(inPlace, &got))
	require.NoError(t, strict.Unmarshal(copied, &want))
	require.Equal(t, want, got)
}
