package samplelog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// cutAfterTheLargestWrite puts a write into blocks. It returns that, and a way to write with only just the memory that it needed.
func (w *world) cutAfterTheLargestWrite() (sent []series.Series, send func([]series.Series) (header.Reply, error)) {
	ceiling := int64(8 << 20)
	send = func(all []series.Series) (header.Reply, error) {
		hold := memory.New(ceiling).Open(memory.Upkeep, func(error) {})
		return w.Write(memory.With(w.ctx, hold), Write{Writer: agent("a"), Series: all})
	}
	sent = pods("cpu", 0, 40_000, now())
	for _, err := send(sent); err != nil; _, err = send(sent) {
		require.ErrorIs(w.t, err, memory.ErrShort)
		ceiling += 1 << 20
	}
	w.must(w.Cut)
	return sent, send
}

func TestALateWriteFitsWhereATimelyOneDid(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		sent, send := w.cutAfterTheLargestWrite()
		w.restart() // so that no chunk is cached
		sent[0].Samples[0].T--
		sent[7].Samples[0].F++
		reply, err := send(sent)
		require.NoError(w.t, err)
		require.Len(w.t, reply.Receipts, 1, "a write is stored whole or not at all")
		require.Len(w.t, reply.Refusals, 1)
		require.Equal(w.t, 7, reply.Refusals[0].Series)
		require.EqualValues(w.t, 1, w.Stats().Appended)
	})
}

func TestTheRepeatOfAWriteThatOnlyJustFittedIsAcknowledged(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		sent, send := w.cutAfterTheLargestWrite()
		reply, err := send(sent)
		require.NoError(w.t, err)
		require.Len(w.t, reply.Receipts, 1)
		require.Empty(w.t, reply.Refusals)

		w.restart() // so that no chunk is cached
		sent[7].Samples[0].F++
		reply, err = send(sent)
		require.NoError(w.t, err)
		require.Len(w.t, reply.Refusals, 1)
		require.Equal(w.t, 7, reply.Refusals[0].Series)

		w.restart()
		sent[7].Samples[0].F--
		reply, err = send(slices.Concat(pods("new", 0, 1, now()), sent[2:], pods("new", 1, 2, now())))
		require.NoError(w.t, err)
		require.Len(w.t, reply.Receipts, 1, "a write is stored whole or not at all")
		require.EqualValues(w.t, 2, w.Stats().Appended)

		w.restart()
		_, err = send(slices.Concat(pods("more", 0, 1, now()), sent, pods("more", 1, 20_000, now())))
		require.ErrorIs(w.t, err, memory.ErrShort)
		require.Zero(w.t, w.Stats().Appended, "a write is stored whole or not at all")
	})
}
