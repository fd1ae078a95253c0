package replicas

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
)

// grantor is a scripted controller, and the lease of its one member.
type grantor struct {
	*lease
	t      *testing.T
	listed []controlapi.Group
	// rival has the groups of another member.
	rival       []controlapi.Group
	down, yield bool
	calls       int
	marked      time.Time
}

func withGrantor(t *testing.T, story func(*testing.T, *grantor)) {
	synctest.Test(t, func(t *testing.T) {
		g := &grantor{t: t}
		g.lease = newLease(Env{Lease: g.grant, Marked: func() time.Time { return g.marked }, Clock: time.Now, Log: slog.New(slog.DiscardHandler)})
		story(t, g)
	})
}

func (g *grantor) grant(_ context.Context, r controlapi.LeaseRequest) (reply controlapi.LeaseReply, _ error) {
	if g.calls++; g.down {
		return reply, errDown
	}
	g.listed = slices.DeleteFunc(g.listed, func(id controlapi.Group) bool { return slices.Contains(r.Drop, id) })
	if slices.ContainsFunc(r.Take, func(id controlapi.Group) bool { return slices.Contains(g.rival, id) }) {
		reply.Holder, reply.Yield = &plan.Member{Name: "the-rival"}, g.yield
	} else {
		g.listed = slices.Sorted(slices.Values(append(g.listed, r.Take...)))
	}
	reply.Held = slices.Clone(g.listed)
	return reply, nil
}

// write stores a marker under the lease on a group, and returns its tenure.
func (g *grantor) write(id controlapi.Group) (tenure, error) {
	tenures, leave, err := g.enter(g.t.Context(), []controlapi.Group{id})
	if err != nil {
		return 0, err
	}
	defer leave()
	g.marked = time.Now()
	return tenures[0], nil
}

func (g *grantor) mustWrite(id controlapi.Group) tenure {
	g.t.Helper()
	tenure, err := g.write(id)
	require.NoError(g.t, err)
	return tenure
}

func TestWritesKeepALeaseWhileTheControllerIsDown(t *testing.T) {
	withGrantor(t, func(t *testing.T, g *grantor) {
		first := g.mustWrite(1)
		g.down = true
		for range 60 {
			time.Sleep(time.Minute)
			require.Equal(t, first, g.mustWrite(1))
		}
		time.Sleep(lasts)
		g.marked = time.Now() // Another sender's write comes too late to help.
		_, err := g.write(1)
		require.ErrorIs(t, err, errDown)
		g.down = false
		require.Equal(t, first, g.mustWrite(1), "nobody took over")
	})
}

func TestAnAgentThatWasTakenOverForgetsWhatItKnew(t *testing.T) {
	withGrantor(t, func(t *testing.T, g *grantor) {
		first := g.mustWrite(1)
		time.Sleep(controlapi.TakeoverAfter)
		g.listed, g.rival = nil, []controlapi.Group{1}
		for range 100 {
			_, err := g.write(1)
			require.ErrorContains(t, err, "the-rival")
		}
		require.Equal(t, 3, g.calls, "retries reach the controller")
		time.Sleep(refusalLasts)
		g.rival = nil
		require.NotEqual(t, first, g.mustWrite(1))
	})
}

func TestAnAgentYieldsItsGroups(t *testing.T) {
	withGrantor(t, func(t *testing.T, g *grantor) {
		g.mustWrite(1)
		g.rival, g.yield = []controlapi.Group{2}, true
		_, err := g.write(2)
		require.ErrorContains(t, err, "the-rival")
		require.Empty(t, g.listed)
	})
}

func TestTheLeaseOfAnEarlierProcessIsGivenUpOnceIdle(t *testing.T) {
	withGrantor(t, func(t *testing.T, g *grantor) {
		g.listed = []controlapi.Group{1}
		g.resume()
		require.NoError(t, g.renew(t.Context()))
		require.NotEmpty(t, g.listed)
		time.Sleep(idleAfter)
		require.NoError(t, g.renew(t.Context()))
		require.Empty(t, g.listed)
		require.True(t, g.isEmpty())
	})
}
