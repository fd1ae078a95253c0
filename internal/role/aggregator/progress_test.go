package aggregator

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

func TestARoundDoesNotWaitForASlowCensus(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		a.write(sample("x", "h", w.at-2*minute, 1))
		a.set(func() { a.dead = true })
		w.delayReads(20 * time.Second)
		for range 4 {
			began := time.Now()
			require.NotEmpty(w, w.round().Sources)
			require.Less(w, time.Since(began), 3*time.Second)
			time.Sleep(15 * time.Second)
		}
	})
}

func TestASlowAgentThatAnswersPingsIsNotSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		pull.AgentProgress.Handle(a.handlers, func(ctx context.Context, request pull.ProgressRequest) (pull.ProgressReply, error) {
			await.Sleep(ctx, 10*time.Second)
			return a.progress(ctx, request)
		})
		a.write(sample("x", "h", w.at, 1))
		w.round()
		require.Empty(w, w.late())
	})
}

func TestAnAgentThatSaysItIsCatchingUpIsNotSilent(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		pull.AgentProgress.Handle(a.handlers, func(context.Context, pull.ProgressRequest) (pull.ProgressReply, error) {
			return pull.ProgressReply{}, wire.Errorf(wire.NotReady, "the agent lacks records up to the cursor")
		})
		a.write(sample("x", "h", w.at, 1))
		w.round()
		require.Empty(w, w.late())
		require.Equal(w, []string{"a"}, w.evaluators())
	})
}

// A call that outlives its round tells of that round's time. A source that has written since then is not behind.
func TestALateReplyDoesNotMakeAPunctualSourceBehind(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Second, 14 * time.Second, 16 * time.Second, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.delayReads(delay)
				w.raw.Write(queue("a", time.Minute, 0))
				for round := range 6 {
					next := time.After(15 * time.Second)
					w.raw.Write(queue("a", 0, 0))
					require.Zero(w, w.behind(), "round %d", round)
					<-next
				}
			})
		})
	}
}

func (w *world) delayReads(delay time.Duration) {
	w.raw.Net.Wrap(storetest.Host, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, storeapi.ReadMethod) {
				time.Sleep(delay)
			}
			next.ServeHTTP(out, r)
		})
	})
}

func TestAScrapeThatWasInFlightAtTheLastCountIsNotBehind(t *testing.T) {
	inWorld(t, func(w *world) {
		w.raw.Write(queue("a", 61*time.Second, 16*time.Second))
		w.sealDelay = 5 * time.Second
		w.round()
		w.delayReads(4 * time.Second)
		time.Sleep(14 * time.Second)
		w.raw.Write(queue("a", 15*time.Second, 0))
		require.Zero(w, w.behind())
	})
}

func TestEmptiedAgentsThatAreFetchingDoNotEachBringAStandIn(t *testing.T) {
	inWorld(t, func(w *world) {
		const agents = 20
		fetched := time.Now().Add(10 * time.Second)
		errFetching := wire.Errorf(wire.Fetching, "the agent is fetching samples")
		for i := range agents {
			a := w.agent(strconv.Itoa(i))
			a.write(sample("x", strconv.Itoa(i), w.at, 1))
			pull.AgentPanes.Handle(a.handlers, func(ctx context.Context, request pull.PanesRequest) (pull.PanesReply, error) {
				reply, err := a.panes(ctx, request)
				if time.Now().Before(fetched) {
					reply.Results = pull.Failed(request.Wants, errFetching)
				}
				return reply, err
			})
		}
		w.round()
		w.delayReads(4 * time.Second)
		// They are counted just before the agents answer. In that instant the gate may pass to stand-ins that are dropped at once.
		standIns := make(chan int, 1)
		time.AfterFunc(time.Until(fetched)-time.Millisecond, func() { standIns <- w.standInRuns() })
		sum, _ := w.pull(schedule.With(w.Context(), schedule.Live), w.requestFor(pane.Span{From: w.at, To: w.at}))
		require.Equal(w, float64(agents), sum)
		require.Equal(w, 3, <-standIns, "one at a time, for 4 s each")
		require.LessOrEqual(w, time.Since(fetched), 4*time.Second, "the pull waited for more stand-ins")
		require.Empty(w, w.late())
	})
}

func TestACensusThatWaitsForAnAgentHoldsUpNoOtherCalls(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.agent("a")
		a.write(sample("x", "h", w.at, 1))
		progress, running := a.handlers[pull.AgentProgress.Name], -1
		a.handlers[pull.AgentProgress.Name] = func(ctx context.Context, request []byte) ([]byte, error) {
			time.Sleep(time.Second)
			running = w.scheduler.Calls.Stats(schedule.Urgent).Running
			return progress(ctx, request)
		}
		w.round()
		require.Zero(w, running, "an urgent turn narrows the lanes of history")
	})
}
