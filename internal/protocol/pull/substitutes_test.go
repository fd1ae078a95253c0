package pull

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// scriptedRound is how an aggregator answers rounds.
type scriptedRound struct {
	took  time.Duration
	fails bool
	reply ShardChangesReply
}

// oneShard is a shard whose list is a, b and c, and which a has served. It is its own router's Transport.
type oneShard struct {
	*Router
	mu     sync.Mutex
	script map[string]scriptedRound
	asked  []string
}

func withOneShard(t *testing.T, story func(*testing.T, *oneShard)) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &plan.Catalog{Shards: []plan.Shard{{Aggregators: []string{"a", "b", "c"}}}}
		for _, id := range catalog.Shards[0].Aggregators {
			catalog.Nodes = append(catalog.Nodes, plan.Node{ID: id, Tier: plan.Aggregator})
		}
		s := &oneShard{}
		s.Router = NewRouter(s, func() *plan.Catalog { return catalog })
		s.round(t, nil)
		story(t, s)
		time.Sleep(2 * trialTimeout)
	})
}

func (s *oneShard) RoundTrip(ctx context.Context, to wire.Peer, method string, body []byte) ([]byte, error) {
	if method != ShardChanges.Name {
		return cbor.Marshal(wire.Empty{})
	}
	var request ShardChangesRequest
	if err := wire.Decoder.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	s.mu.Lock()
	round := s.script[to.ID]
	s.asked = append(s.asked, to.ID)
	s.mu.Unlock()
	if !await.Sleep(ctx, round.took) || round.fails || request.MustRead && round.reply.CannotRead {
		return nil, wire.Errorf(wire.Unavailable, "down")
	}
	return cbor.Marshal(round.reply)
}

// round returns who answered, and all who had been asked by then.
func (s *oneShard) round(t *testing.T, script map[string]scriptedRound) (id string, asked []string) {
	synctest.Wait()
	s.mu.Lock()
	s.script, s.asked = script, nil
	s.mu.Unlock()
	_, id, err := s.Changes(t.Context(), ShardChangesRequest{})
	require.NoError(t, err)
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	return id, s.asked
}

func TestAnAggregatorThatIsSlowAndThenFailsHasOneSubstitute(t *testing.T) {
	withOneShard(t, func(t *testing.T, s *oneShard) {
		id, asked := s.round(t, map[string]scriptedRound{"a": {took: MinHedgeDelay + time.Second, fails: true}, "b": {took: 2 * time.Second}})
		require.Equal(t, "b", id)
		require.NotContains(t, asked, "c")
	})
}

func TestASubstituteHasTimeToStartButNotForEver(t *testing.T) {
	for took, want := range map[time.Duration]string{longestSharedDelay - time.Second: "b", time.Hour: "c"} {
		withOneShard(t, func(t *testing.T, s *oneShard) {
			id, _ := s.round(t, map[string]scriptedRound{"a": {fails: true}, "b": {took: took}})
			require.Equal(t, want, id)
		})
	}
}

func TestAShardWithManySilentAgentsIsSlowerToMove(t *testing.T) {
	for unheard, want := range map[int]string{1: "b", 100: "a"} {
		withOneShard(t, func(t *testing.T, s *oneShard) {
			s.round(t, map[string]scriptedRound{"a": {reply: ShardChangesReply{Unheard: unheard}}})
			id, _ := s.round(t, map[string]scriptedRound{"a": {took: 8 * time.Second}})
			require.Equal(t, want, id)
		})
	}
}

func TestAShardMovesForLackOfReadsOnlyToAnAggregatorThatHasThem(t *testing.T) {
	withOneShard(t, func(t *testing.T, s *oneShard) {
		cut := scriptedRound{reply: ShardChangesReply{CannotRead: true}}
		for range 3 {
			id, _ := s.round(t, map[string]scriptedRound{"a": cut, "b": cut, "c": cut})
			require.Equal(t, "a", id)
		}
		pulls := s.route(0).pulls
		for _, want := range []string{"a", "c", "c"} {
			id, _ := s.round(t, map[string]scriptedRound{"a": cut, "b": cut})
			require.Equal(t, want, id)
		}
		require.Error(t, pulls.Err(), "pulls that wait for the stand-ins of a begin again")
		s.round(t, nil)
		id, _ := s.round(t, nil)
		require.Equal(t, "a", id)
	})
}

func TestAShardLeavesItsListIfNoneOfThatCanRead(t *testing.T) {
	withOneShard(t, func(t *testing.T, s *oneShard) {
		s.catalog().Nodes = append(s.catalog().Nodes, plan.Node{ID: "d", Tier: plan.Aggregator})
		cut := scriptedRound{reply: ShardChangesReply{CannotRead: true}}
		for _, want := range []string{"a", "d", "d"} {
			id, _ := s.round(t, map[string]scriptedRound{"a": cut, "b": cut, "c": cut})
			require.Equal(t, want, id)
		}
	})
}
