package samplelog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

func TestARepairKeepsWhatCanBeReadAndTakesTheRestAgain(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, manual, func(w *world) {
		at := now()
		all := make([]series.Series, 100_100)
		for i := range all {
			all[i] = series.Series{Labels: labels.FromStrings("__name__", "cpu", "id", fmt.Sprintf("%06d", i)), Samples: []series.Sample{{T: at, F: 1}}}
		}
		w.put("a", all...)
		w.must(w.Cut)
		sound := w.current().Blocks[0]
		w.memory.Lose(w.memory.Keys(sound.ID + "/checksums")...)
		require.Zero(w.t, must(w.RepairBlock(w.ctx, sound.ID)))
		block := w.current().Blocks[0]
		require.NotEqual(w.t, sound.ID, block.ID, "or damage to one label's postings would stay")
		require.Zero(w.t, w.warnings(at, at))

		w.memory.Damage(w.memory.Keys(block.ID + "/chunks/")[0], 100)
		w.restart()
		_, err := w.Write(w.ctx, Write{Series: all[:1]})
		require.ErrorIs(w.t, err, blocks.ErrDamaged)
		require.ErrorContains(w.t, err, block.ID)

		w.fail(block.ID + "/chunks/")
		_, err = w.RepairBlock(w.ctx, block.ID)
		require.ErrorIs(w.t, err, buckettest.ErrInjected, "a bucket that is down has lost nothing")
		w.path.SetPlan(nil)

		lost := must(w.RepairBlock(w.ctx, block.ID))
		require.Positive(w.t, lost)
		require.Less(w.t, lost, int64(1024), "one page has no more")
		require.Equal(w.t, 1, w.warnings(at, at))
		w.put("a", all...)
		require.Equal(w.t, lost, w.Stats().Appended)
		_, err = w.RepairBlock(w.ctx, block.ID)
		require.ErrorIs(w.t, err, ErrNoBlock)
	})
}

func TestASampleThatARepairGaveUpIsNoRepeat(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.config.Resources = NewResources(ResourceConfig{Cache: blocks.NewCache(0, nil)})
		w.restart()
		sent := floats(`cpu`, 1, now())
		w.put("a", sent)
		w.must(w.Cut)
		index := w.memory.Keys("/index")
		other := floats(`disk{host="h"}`, 1, sent.Samples[0].T)
		w.put("a", other)
		w.must(w.Cut)
		w.put("a", sent)
		w.memory.Lose(index...)
		require.EqualValues(w.t, 1, must(w.RepairBlock(w.ctx, w.current().Blocks[0].ID)))
		w.requireStored(other)
		w.put("a", sent)
		w.inEveryForm(func() { w.requireStored(sent, other) })
	})
}

func TestAResendRestoresBeatsThatWereLostWithoutTheirSamples(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		var all []series.Series
		for i := range 10_000 {
			all = append(all, copyOf(fmt.Sprintf(`up{host="h",job="%d",replica="a"}`, i), 1, at))
		}
		w.put("a", all...)
		w.must(w.Cut)
		block := w.current().Blocks[0]
		w.memory.Damage(w.memory.Keys(block.ID + "/chunks/")[0], 100) // Beats come first.
		w.restart()
		require.Positive(w.t, must(w.RepairBlock(w.ctx, block.ID)))

		receipt := w.send(Write{Writer: agent("a"), Series: all, Mending: true, Lost: w.LostTimes()}).Receipts[0]
		require.Zero(w.t, w.Stats().Appended)
		require.NotEmpty(w.t, w.headersAfter(receipt.Previous)[0].Revised, "or summaries would keep the wrong replica")
		w.requireStored(withBeats(all...)...)
	})
}

// An agent resends once for each gap, as soon as it sees that.
func TestAResendAtAnyStepOfARepairIsKept(t *testing.T) {
	t.Run("it ends", func(t *testing.T) { resendDuringARepair(t, false) })
	t.Run("it crashes", func(t *testing.T) { resendDuringARepair(t, true) })
}

func resendDuringARepair(t *testing.T, crashes bool) {
	inWorld(t, manual, func(w *world) {
		w.config.Resources = NewResources(ResourceConfig{Cache: blocks.NewCache(0, nil)})
		w.restart()
		sent, other := floats(`cpu`, 1, now()), floats(`disk{host="h"}`, 1, now())
		w.put("a", sent)
		w.must(w.Cut)
		index := w.memory.Keys("/index")
		w.put("a", other)
		w.must(w.Cut)
		w.put("a", sent) // The appender now knows it for a repeat.
		w.memory.Lose(index...)
		id := w.current().Blocks[0].ID

		goOn, repaired := make(chan struct{}), make(chan error, 1)
		w.path.SetPlan(func(r buckettest.Request) buckettest.Fault {
			if r.Op == buckettest.Create && strings.Contains(r.Key, "manifest/") && len(w.objects.OpenGaps()) > 0 {
				<-goOn
				if crashes {
					return buckettest.Fault{Err: buckettest.ErrInjected}
				}
			}
			return buckettest.Fault{}
		})
		go func() {
			_, err := w.RepairBlock(w.ctx, id)
			repaired <- err
		}()
		time.Sleep(time.Second)
		require.Len(w.t, w.objects.OpenGaps(), 1)
		_, err := w.Write(w.ctx, Write{Writer: agent("a"), Series: []series.Series{sent}, Mending: true, Lost: w.LostTimes()})
		close(goOn)
		require.NoError(w.t, err)
		require.Equal(w.t, crashes, <-repaired != nil)
		w.path.SetPlan(nil)
		if crashes {
			w.restart()
			must(w.RepairBlock(w.ctx, id))
		}
		w.inEveryForm(func() { w.requireStored(sent, other) })
	})
}
