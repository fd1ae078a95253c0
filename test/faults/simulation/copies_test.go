package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

const exportMethod = "engine/export"

// In this storm every other fault moves copies between four engines.
func TestEnginesComeAndGoUnderLateWrites(t *testing.T) {
	for seed := *first; seed < *first+uint64(seedCount())/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if !*steady {
				t.Parallel()
			}
			groups := 0
			if seed%5 == 0 {
				groups = 400_000 // so that summaries have partitions
			}
			simulate(t, seed, groups, nil, func(w *world) {
				w.churn = true
				w.add("engine", 4-len(w.all("engine")))
				for _, m := range w.all("engine") {
					w.start(m)
				}
			})
		})
	}
}

// engineFault starts a fault after which some engine has panes to copy.
func (w *world) engineFault(rng *rand.Rand, _ map[*machine]disk) (what string, undo func()) {
	m, other := pick(rng, w.all("engine")), pick(rng, w.all("engine"))
	tell := func(action admin.Action) {
		w.ask(func(ctx context.Context, c *controlapi.Client) {
			_, _ = controlapi.Ask(ctx, c, admin.DrainMethod, admin.DrainRequest{Node: m.id, Action: action})
		})
	}
	switch rng.IntN(3) {
	case 0:
		tell(admin.Drain)
		return "drain " + m.id, func() { tell(admin.Undrain) }
	case 1:
		w.crash(m, rng)
		m.disk = newDisk()
		w.clients.Go(func() { time.Sleep(12 * time.Second); tell(admin.Remove) })
		return "lose and remove " + m.id, func() { w.start(m) }
	}
	// The source still offers its panes, and has not heard of the newest writes.
	lag := func(cut bool) {
		w.net.change(func() {
			for _, aggregator := range w.all("aggregator") {
				w.net.cut[[2]string{other.id, aggregator.id}] = cut
			}
		})
	}
	lag(true)
	time.Sleep(upTo(rng, 20*time.Second))
	w.crash(m, rng)
	m.disk = newDisk()
	w.start(m)
	return "empty " + m.id + " while " + other.id + " lags", func() { lag(false) }
}

func (s *story) node(m *machine, action admin.Action) {
	_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: m.id, Action: action})
	require.NoError(s.t, err)
}

// holders returns the ids of the engines that hold the story's summary.
func (s *story) holders() []string {
	reply, err := controlapi.Ask(s.ctx, s.controllers(s.client), controlapi.Catalog, controlapi.CatalogRequest{})
	require.NoError(s.t, err)
	_, _, engine := s.process(s.all("engine")[0])
	return reply.Catalog.Holders(engine.Active().Summaries[0])
}

// oldPanes returns two holders of a summary whose one burst is well behind the live panes, and saved.
func (s *story) oldPanes() (source, receiver *machine) {
	source, receiver = s.twoEngines(false)
	time.Sleep(10 * time.Minute)
	return source, receiver
}

// repair writes a late sample into the panes of the first burst.
func (s *story) repair() { s.writeOne(s.all("agent")[0], sample{0, s.bursts[0] - 70_000}) }

func TestCopiesMoveWithNoNewGenerationAndNoWorkForAgents(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		drained, lost, kept := s.threeEngines()
		time.Sleep(10 * time.Minute)
		generation := kept.engine.Active().Generation
		var history atomic.Int64
		s.meddle(func(m message) fate {
			var request pull.ShardPanesRequest
			if m.method == pull.ShardPanes.Name && wire.Decoder.Unmarshal(m.body, &request) == nil {
				for _, want := range request.Wants {
					if time.Since(time.UnixMilli(want.Span.From)) > pull.Recent+time.Minute {
						history.Add(1)
					}
				}
			}
			return fate{}
		})
		// Summaries answer throughout, and at the end the given engines hold them.
		pass := func(length time.Duration, holders ...*machine) {
			for began := time.Now(); time.Since(began) < length; time.Sleep(time.Second) {
				require.NoError(s.t, s.askRecent(drained, query.FromSummary))
			}
			var ids []string
			for _, m := range holders {
				ids = append(ids, m.id)
			}
			require.Equal(s.t, ids, s.holders())
		}
		s.add("engine", 1)
		joined := s.all("engine")[3]
		s.start(joined)
		pass(30*time.Second, lost, kept, joined)
		s.node(joined, admin.Drain)
		pass(time.Minute, lost, kept)
		s.wipe(kept)
		pass(time.Minute, lost, kept)
		s.crash(lost, s.rng)
		pass(6*time.Minute, lost, kept) // Nobody can take its place.
		s.node(joined, admin.Undrain)
		pass(time.Minute, kept, joined)
		s.start(lost)
		pass(time.Minute, lost, kept, joined)

		s.reviewBursts(s.sent, s.bursts)
		require.Zero(s.t, history.Load(), "history was pulled from the aggregators")
		require.Equal(s.t, generation, kept.engine.Active().Generation)
	})
}

func TestAnOldHolderStaysUntilTheNewOneIsReady(t *testing.T) {
	longtest.Skip(t)
	tell(t, func(s *story) {
		next, old, other := s.threeEngines()
		time.Sleep(10 * time.Minute)
		s.meddle(func(m message) fate {
			return fate{loseRequest: m.from == next.id && (m.is(exportMethod) || m.method == pull.ShardPanes.Name)}
		})
		s.node(next, admin.Undrain)
		s.node(old, admin.Drain)
		time.Sleep(2 * time.Minute)
		s.crash(other, s.rng)
		require.NoError(s.t, s.askRecent(next, query.FromSummary))
		s.start(other)
		s.meddle(nil)
		time.Sleep(time.Minute)
		require.Equal(s.t, []string{next.id, other.id}, s.holders())
		s.reviewBursts(s.sent, s.bursts)
	})
}

func TestPanesThatNoHolderSendsComeFromTheAgents(t *testing.T) {
	longtest.Skip(t)
	for _, lost := range []string{"engine/offer", "engine/reach", exportMethod} {
		t.Run(strings.TrimPrefix(lost, "engine/"), func(t *testing.T) {
			tell(t, func(s *story) {
				_, receiver := s.oldPanes()
				s.meddle(func(m message) fate { return fate{loseReply: m.is(lost)} })
				s.wipe(receiver)
				time.Sleep(30 * time.Second)
				require.NoError(s.t, receiver.engine.Started())
				s.reviewBursts(s.sent, s.bursts)
			})
		})
	}
}

// The receiver's first cursors are past the late write, so none of its rounds will ever mention it.
func TestACopyWaitsForItsSourceToHearOfARepair(t *testing.T) {
	tell(t, func(s *story) {
		source, receiver := s.oldPanes()
		var deaf, copied atomic.Bool
		deaf.Store(true)
		s.meddle(func(m message) fate {
			copied.CompareAndSwap(false, m.is(exportMethod))
			return fate{loseRequest: deaf.Load() && m.from == source.id && m.method == pull.ShardChanges.Name}
		})
		s.repair()
		s.wipe(receiver)
		time.Sleep(8 * time.Second)
		deaf.Store(false)
		s.reviewBursts(s.sent, s.bursts)
		require.True(s.t, copied.Load())
	})
}

func TestARepairOvertakesACopy(t *testing.T) {
	tell(t, func(s *story) {
		_, receiver := s.oldPanes()
		var onItsWay atomic.Bool
		held := make(chan struct{})
		s.meddle(func(m message) fate {
			var request struct{ Wants pull.Wants }
			hasBurst := func(w pull.Want) bool { return w.Span.Has(s.bursts[0] - 60_000) }
			if !m.is(exportMethod) || wire.Decoder.Unmarshal(m.body, &request) != nil || !slices.ContainsFunc(request.Wants, hasBurst) {
				return fate{}
			}
			onItsWay.Store(true)
			return fate{holdReply: held}
		})
		s.wipe(receiver)
		time.Sleep(5 * time.Second)
		require.True(s.t, onItsWay.Load())
		s.repair()
		time.Sleep(20 * time.Second)
		close(held)
		s.reviewBursts(s.sent, s.bursts)
	})
}

// The source reached the receiver's cursors, and then lost its newest repair in a crash.
func TestASourceRestartsFromAnOldDiskInMidCopy(t *testing.T) {
	tell(t, func(s *story) {
		source, receiver := s.oldPanes()
		backup := source.disk.snapshot()
		s.repair()
		s.reviewBursts(s.sent, s.bursts)
		s.meddle(func(m message) fate {
			if m.is(exportMethod) {
				return fate{delay: 8 * time.Second}
			}
			return fate{}
		})
		s.wipe(receiver)
		time.Sleep(5 * time.Second)
		s.meddle(func(m message) fate {
			return fate{loseRequest: m.from == source.id && m.method == pull.ShardChanges.Name}
		})
		s.crash(source, s.rng)
		source.disk = backup
		s.start(source)
		time.Sleep(10 * time.Second)
		s.meddle(nil)
		s.reviewBursts(s.sent, s.bursts)
	})
}

// Panes that came in different chunks can be joined only after a round. Until then the other holder must answer.
func TestAQueryAcrossChunksStaysOnSummariesDuringACopy(t *testing.T) {
	tell(t, func(s *story) {
		_, receiver := s.oldPanes()
		expr := shapes[0].expr
		s.installQueries(s.rng, []plan.Query{{Name: "a", Expr: expr, History: time.Hour.Milliseconds()}, {Name: "b", Expr: "count(x)", History: time.Hour.Milliseconds()}})
		time.Sleep(time.Minute)
		s.wipe(receiver)
		receiver.engine.AwaitAnswering(s.ctx)
		for range 300 {
			end := time.Now().Truncate(time.Minute).UnixMilli()
			a, err := receiver.engine.Queries.Query(s.ctx, query.Request{
				Query: expr + " / scalar(count(x))", Start: end - 30*60_000, End: end, Step: 60_000, MaxLag: time.Minute, Origin: query.FromSummary,
			})
			require.NoError(s.t, err)
			a.Close()
			time.Sleep(100 * time.Millisecond)
		}
	})
}
