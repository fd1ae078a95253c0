package simulation

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/engine/collector"
)

// betweenPasses is a rollout whose first pass is in a checkpoint, and whose second is held up.
type betweenPasses struct {
	*story
	generation uint64
	// finish lets the second pass go on.
	finish func()

	mu sync.Mutex
	// asked is the older panes that engines have asked for since the checkpoint, but for the second pass.
	asked pane.Spans
}

// rolledOut are the rollout's queries. The samples are of the last ten hours, so their first hours are blank.
var rolledOut = []shape{shapes[0], shapes[1]}

func (s *story) stopBetweenPasses() *betweenPasses {
	s.writeHours(1)
	held := make(chan struct{})
	b := &betweenPasses{story: s, finish: sync.OnceFunc(func() { close(held) })}
	_, _, engine := s.process(s.all("engine")[0])
	old := engine.Active().Generation
	older := pane.Spans{{To: time.Now().Add(-30 * time.Minute).UnixMilli()}}
	s.meddle(func(m message) fate {
		var past pane.Spans
		for _, w := range pulled(m).Wants {
			if w.Key.Generation > old && strings.HasPrefix(m.from, "engine") {
				past = past.Union(older.Intersect(pane.Spans{w.Span}))
			}
		}
		if len(past) == 0 {
			return fate{}
		}
		isCoarse := slices.ContainsFunc(pulled(m).Wants, func(w pull.Want) bool { return w.Coarse })
		if m.priority == schedule.Background && !isCoarse {
			return fate{holdRequest: held}
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.asked = b.asked.Union(past)
		return fate{}
	})
	var queries []plan.Query
	for _, each := range rolledOut {
		queries = append(queries, plan.Query{Name: each.expr, Expr: each.expr, History: 24 * 3600_000})
	}
	s.installQueries(s.rng, queries)
	time.Sleep(collector.CheckpointEvery + time.Minute)
	b.generation = engine.Active().Generation
	require.Greater(s.t, b.generation, old)
	require.Greater(s.t, b.takeAsked().Length(), (23 * time.Hour).Milliseconds())
	return b
}

func (b *betweenPasses) takeAsked() (asked pane.Spans) {
	b.mu.Lock()
	defer b.mu.Unlock()
	asked, b.asked = b.asked, nil
	return asked
}

// drawDay judges every engine's graphs of the day, which must come from the new generation.
func (b *betweenPasses) drawDay(step time.Duration) {
	for _, each := range rolledOut {
		require.Equal(b.t, b.generation, b.graphOver(23*time.Hour, each, step))
	}
}

// end lets the rollout end, and judges every step.
func (b *betweenPasses) end() {
	b.finish()
	waiting, cancel := context.WithTimeout(b.ctx, 10*time.Minute)
	defer cancel()
	for _, m := range b.all("engine") {
		_, _, engine := b.process(m)
		_, err := engine.Wait(waiting)
		require.NoError(b.t, err)
	}
	b.drawDay(15 * time.Second)
}

func TestEnginesThatRestartInTheSecondPassKeepTheFirst(t *testing.T) {
	tell(t, func(s *story) {
		b := s.stopBetweenPasses()
		defer b.finish()
		s.restartEngines(nil)
		require.Empty(s.t, b.takeAsked())
		b.drawDay(time.Minute)

		// The next checkpoint passes on what this run has loaded.
		time.Sleep(collector.CheckpointEvery)
		s.restartEngines(nil)
		require.Empty(s.t, b.takeAsked())
		b.drawDay(time.Minute)
		b.end()
	})
}

func TestALateWriteReachesAFirstPassThatWasOnDisk(t *testing.T) {
	for name, ago := range map[string]time.Duration{"among samples": 150 * time.Minute, "in a blank span": 20 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				b := s.stopBetweenPasses()
				defer b.finish()
				for _, m := range s.all("engine") {
					s.crash(m, s.rng)
				}
				at := time.Now().Add(-ago).Truncate(time.Minute).UnixMilli() - 20_000
				s.writeOne(s.all("agent")[0], sample{0, at})
				s.restartEngines(nil)
				asked := b.takeAsked()
				require.True(s.t, asked.Has(at+20_000))
				require.LessOrEqual(s.t, asked.Length(), (5 * time.Minute).Milliseconds(), "only what the write has touched")
				b.drawDay(time.Minute)
				b.end()
			})
		})
	}
}

func TestAnEngineThatDiesBetweenCheckpointAndManifestKeepsTheFirstPass(t *testing.T) {
	tell(t, func(s *story) {
		b := s.stopBetweenPasses()
		defer b.finish()
		var refused atomic.Int64
		s.restartEngines(func(method string) error {
			if method != "Replace" {
				return nil
			}
			refused.Add(1)
			return errors.New("the power is cut")
		})
		// The repair is in the new checkpoint, and not in the manifest that stays.
		at := time.Now().Add(-150*time.Minute).Truncate(time.Minute).UnixMilli() - 20_000
		s.writeOne(s.all("agent")[0], sample{0, at})
		time.Sleep(collector.CheckpointEvery)
		require.EqualValues(s.t, len(s.all("engine")), refused.Load())
		b.takeAsked()

		s.restartEngines(nil)
		asked := b.takeAsked()
		require.True(s.t, asked.Has(at+20_000))
		require.LessOrEqual(s.t, asked.Length(), (5 * time.Minute).Milliseconds())
		b.drawDay(time.Minute)
		b.end()
	})
}
