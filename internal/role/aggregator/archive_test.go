package aggregator

import (
	"context"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

// Equal values take next to nothing on the disk, so a file's size says little of what it decodes to.
func TestTheArchiveChargesWhatAWindowDecodesTo(t *testing.T) {
	s := &plan.Summary{Kind: plan.Sum, Grouping: plan.Grouping{Labels: []string{"g"}}, Grid: pane.Grid{10_000}}
	times := s.Grid.Times(windowSpan(window))
	b := summary.NewBuilder(s, times)
	for g := range 5000 {
		ref, _ := b.Series(labels.FromStrings("g", strconv.Itoa(g)))
		for i := range times {
			b.Add(ref, i, 1)
		}
	}
	block, err := b.Block()
	require.NoError(t, err)
	results := []pull.Result{{Blocks: []*summary.Block{block}}}
	holdOf := func(ceiling int64) *memory.Hold { return memory.New(ceiling).Open(memory.Upkeep, func(error) {}) }

	dir := memdir.New()
	a, r := &archive{dir: dir}, new(row)
	wants := []pull.Want{{Span: windowSpan(window)}}
	write := func(hold *memory.Hold) error {
		r.Files = append(r.Files, &file{Unwritten: true})
		return a.write(hold, place{r, r.Files[0]}, wants, results)
	}
	require.ErrorIs(t, write(holdOf(block.Bytes())), memory.ErrShort)
	require.Empty(t, r.Files)
	require.NoError(t, write(nil))

	f, all := found{*r.Files[0], place{r, r.Files[0]}}, []offer{{span: wants[0].Span}}
	_, err = a.read(holdOf(block.Bytes()), f, all)
	require.ErrorIs(t, err, memory.ErrShort)
	read, _ := dir.Traffic()
	require.Zero(t, read)
	require.Len(t, r.Files, 1, "a file that found no room is still sound")

	hold := holdOf(10 * block.Bytes())
	got, err := a.read(hold, f, all)
	require.NoError(t, err)
	require.InEpsilon(t, got[0].Bytes(), hold.Bytes(), 0.3)
}

func TestAShardThatHasMovedAwayKeepsItsFilesOnlyWhileTheirPlanIsInUse(t *testing.T) {
	inWorld(t, func(w *world) {
		w.at = pane.Grid{window}.Floor(w.at - 30*minute)
		w.raw.Write(sample("x", "h", w.at, 1))
		w.round()
		repair := schedule.With(w.Context(), schedule.Repair)
		w.pull(repair, w.requestFor(windowSpan(w.at)))
		filesAfterAPass := func() map[string]int64 {
			ctx, cancel := context.WithTimeout(w.Context(), 2*archiveEvery)
			defer cancel()
			w.runArchiver(ctx)
			files, err := w.env.Panes.List()
			require.NoError(w, err)
			return files
		}
		require.Len(w, filesAfterAPass(), 1)

		w.restart()
		require.Len(w, filesAfterAPass(), 1, "the shard may come back")

		next := new(plan.Plan)
		next.SetGeneration(2)
		next.SetID(w.plan.ID + 1)
		w.env.Follower = followerOf(w, &plan.Catalog{}, next)
		w.restart()
		require.Empty(w, filesAfterAPass())
	})
}

func TestDamagedFilesOnlyCostACall(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"a flipped bit": func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		"cut short":     func(data []byte) []byte { return data[:len(data)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.at = pane.Grid{window}.Floor(w.at - 30*minute)
				a := w.agent("a")
				a.write(sample("x", "h", w.at, 1))
				w.round()
				w.oldSum(schedule.History)
				w.archiveAll()
				files, err := w.env.Panes.List()
				require.NoError(w, err)
				require.NotEmpty(w, files)
				for name := range files {
					w.env.Panes.(*memdir.Dir).Damage(name, damage)
				}
				w.merged.Clear()
				a.callsOf(pull.AgentPanes.Name)
				require.EqualValues(w, 1, w.oldSum(schedule.History))
				require.Equal(w, 1, a.callsOf(pull.AgentPanes.Name))
			})
		})
	}
}
