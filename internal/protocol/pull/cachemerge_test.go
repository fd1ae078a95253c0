package pull

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

func TestAMergeIsServedWithItsPositionsAndOnlyIfItMeetsEveryFloor(t *testing.T) {
	p, c, cache := testPlan(1), &child{t: t}, NewPool(1<<20, time.Hour).NewCache()
	// ask returns the revisions of the merges whose positions come with some panes. Only the second shard has changes.
	ask := func(from, to int64, revision, since uint64) (reflected []uint64) {
		floors := []Floor{{Stamp: Stamp{View: 1, Revision: revision}}, {Stamp: Stamp{View: 2, Revision: revision}, Since: since}}
		reply := cache.ShareMerged(t.Context(), p, ShardPanesRequest{Wants: want(p, from, to), Floors: floors}, Logs{}, func(ctx context.Context, wants []Want) PanesReply {
			return PanesReply{Results: c.fetch(ctx, p, wants), Reflects: []objectlog.Position{{RecordID: objectlog.RecordID{Seq: revision}}}}
		})
		for _, position := range reply.Reflects {
			reflected = append(reflected, position.Seq)
		}
		return reflected
	}
	require.Equal(t, []uint64{5}, ask(10, 20, 5, 5))
	require.Equal(t, []uint64{6}, ask(30, 40, 6, 6))
	require.Equal(t, []uint64{5, 6}, ask(10, 40, 8, 5), "nothing has touched either merge")
	require.Equal(t, []uint64{8, 6}, ask(10, 40, 8, 6), "a write to one shard has touched the first")

	c.err = errors.New("a shard is silent")
	require.Empty(t, ask(50, 60, 9, 9))
	require.Equal(t, []uint64{8, 6}, ask(10, 40, 9, 6), "a merge that failed stands for no other")
}
