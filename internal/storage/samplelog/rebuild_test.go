package samplelog

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// losePiece loses both copies of a roll-up's first piece, and returns what puts them back.
func (w *world) losePiece(r rollUp) (putBack func()) {
	lost := map[string][]byte{}
	for _, folder := range r.Folders {
		for _, key := range w.memory.Keys(folder + pieceName(0)) {
			lost[key] = must(bucket.ReadAll(w.ctx, w.memory, key))
			w.memory.Lose(key)
		}
	}
	require.Len(w.t, lost, 2)
	return func() {
		for key, object := range lost {
			require.NoError(w.t, bucket.PutBytes(w.ctx, w.memory, key, object))
		}
	}
}

// ledger is what was acknowledged.
type ledger struct {
	writes []acknowledged
	// all has each series by its labels.
	all map[string]series.Series
}

// acknowledged has a zero position for an import, which nobody repeats.
type acknowledged struct {
	header.Receipt
	sent []series.Series
}

func (s *ledger) add(receipt header.Receipt, sent ...series.Series) {
	s.writes = append(s.writes, acknowledged{receipt, sent})
	for _, one := range sent {
		one.Samples = slices.Concat(s.all[one.Labels.String()].Samples, one.Samples)
		s.all[one.Labels.String()] = one
	}
}

// writeAtRandom writes, imports, rolls up and cuts. Each series has a value of its own.
func (w *world) writeAtRandom(random *rand.Rand) *ledger {
	s := &ledger{all: map[string]series.Series{}}
	for step := range 40 {
		time.Sleep(10 * time.Second)
		host := random.IntN(2 + step/8)
		var sent []series.Series
		for _, id := range random.Perm(4 + step/2)[:3] {
			sent = append(sent, floats(fmt.Sprintf(`m%d{host="%d"}`, id, host), float64(id), now()))
		}
		s.add(w.put(fmt.Sprint(random.IntN(5)), sent...), sent...)
		switch choice := random.IntN(20); {
		case choice < 5 || step == 0:
			w.must(w.RollUp)
		case choice == 5:
			w.must(w.Cut)
		case choice == 6:
			// A cut that has begun leaves two periods in the tail.
			w.change(func(s *state) { w.period = s.Cut + 2 })
		case choice == 7:
			require.NoError(w.t, w.cutPeriod(w.ctx, w.current().Cut+1))
		case choice == 8:
			past := floats(fmt.Sprintf(`past%d{host="%d"}`, step, random.IntN(12)), 1, now()-30*hour)
			must(w.Import(w.ctx, stream(past)))
			s.add(header.Receipt{}, past)
		}
	}
	return s
}

// requireHonest checks that the log has each write whose position it contains, and hands out no other position.
func (w *world) requireHonest(s *ledger) {
	stored := read(w.t, w.look(), math.MinInt64, math.MaxInt64)
	for _, one := range stored {
		require.Subset(w.t, s.all[one.Labels.String()].Samples, one.Samples)
	}
	headers := w.headersAfter(objectlog.Position{})
	w.requireCovered(headers, stored)
	for _, h := range headers {
		require.NoError(w.t, w.objects.Contains(w.ctx, h.Position))
	}
	for _, shard := range w.look().Head().Shards {
		require.NoError(w.t, w.objects.Contains(w.ctx, shard.Position))
	}
	for _, row := range w.look().Sources() {
		require.NoError(w.t, w.objects.Contains(w.ctx, row.First))
	}
	for _, write := range s.writes {
		if w.objects.Contains(w.ctx, write.Position) != nil {
			continue
		}
		for _, one := range write.sent {
			at := slices.IndexFunc(stored, func(other series.Series) bool { return labels.Equal(one.Labels, other.Labels) })
			require.GreaterOrEqual(w.t, at, 0, one.Labels)
			require.Subset(w.t, stored[at].Samples, one.Samples)
		}
		row, _ := w.look().Source(write.Source)
		require.Equal(w.t, write.Shard, row.Shard)
	}
}

func TestALogThatLosesAnyPieceOpensAndIsMendedByResending(t *testing.T) {
	for seed := range longtest.Size[uint64](8, 60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				s := w.writeAtRandom(random)
				w.Close()
				putBack := w.losePiece(w.saved.rollUps[random.IntN(len(w.saved.rollUps))])
				if seed%3 > 0 {
					w.failToRebuild()
				}
				if seed%3 == 2 {
					putBack()
				}
				for range 2 {
					w.restart()
					gaps := w.look().Head().Gaps
					require.NotEmpty(w.t, gaps)
					w.requireHonest(s)
					require.Len(w.t, w.look().Head().Gaps, len(gaps))
				}

				for _, write := range s.writes {
					if w.objects.Contains(w.ctx, write.Position) != nil {
						reply := w.send(Write{Writer: agent("resender"), Series: write.sent, Mending: true})
						require.Empty(w.t, reply.Refusals)
					}
				}
				w.inEveryForm(func() { w.requireStored(slices.Collect(maps.Values(s.all))...) })
				for name, one := range s.all {
					require.NotEmpty(w.t, w.write(floats(name, -1, one.Samples[0].T)), "a second value")
				}
			})
		})
	}
}

// failToRebuild has an owner disown the lost records, and fail before its checkpoint.
func (w *world) failToRebuild() {
	path := buckettest.NewFaulty(w.memory, func(r buckettest.Request) (fault buckettest.Fault) {
		if r.Writes() && strings.Contains(r.Key, "/data/") {
			fault.Err = buckettest.ErrInjected
		}
		return fault
	})
	store := must(objectlog.Open(w.ctx, path))
	_, err := Open(w.ctx, store, objectlog.Claim{After: must(store.Peek(w.ctx, 0)).Epoch}, w.config)
	require.ErrorIs(w.t, err, buckettest.ErrInjected)
}

func TestSamplesAfterALostPieceAreKeptUnlessItDefinedTheirSeries(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		at := now()
		w.put("a", floats(`old{host="h"}`, 1, at))
		w.must(w.RollUp)
		w.put("a", floats(`old{host="h"}`, 1, at+1), floats(`lost{host="h"}`, 2, at+1))
		w.must(w.RollUp)
		for _, later := range []int64{at + 2, at + 3} {
			w.must(w.RollUp)
			w.put("a", floats(`old{host="h"}`, 1, later), floats(`lost{host="h"}`, 2, later), floats(`new{host="h"}`, 3, later))
		}
		w.Close()
		w.losePiece(w.saved.rollUps[1])
		w.takeOver()
		w.inEveryForm(func() {
			w.requireStored(floats(`old{host="h"}`, 1, at, at+2, at+3), floats(`new{host="h"}`, 3, at+2, at+3))
		})
	})
}

func TestALogThatLosesAPieceAndABlocksIndexOpens(t *testing.T) {
	for name, isPutBack := range map[string]bool{"lost": false, "put back": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				at := now() - hour
				resent, other := floats(`disk{host="h"}`, 1, at), floats(`disk{host="other"}`, 1, at)
				w.put("a", resent)
				w.put("a", other)
				w.must(w.Cut)
				id := w.current().Blocks[0].ID
				w.Close()
				w.losePiece(w.saved.rollUps[0])
				indexes := map[string][]byte{}
				for _, key := range w.memory.Keys("/index") {
					indexes[key] = must(bucket.ReadAll(w.ctx, w.memory, key))
					w.memory.Lose(key)
				}
				w.takeOver()
				require.NotEmpty(w.t, w.look().Head().Gaps)
				fresh := floats(`cpu{host="h"}`, 1, now())
				w.put("a", fresh)
				w.send(Write{Writer: agent("a"), Series: []series.Series{resent}, Mending: true})

				want, wantLost := []series.Series{fresh, resent}, 2
				if isPutBack {
					want, wantLost = append(want, other), 0
					for key, index := range indexes {
						require.NoError(w.t, w.memory.Create(w.ctx, key, index))
					}
				}
				time.Sleep(time.Hour) // No sweep may take the block.
				w.restart()
				_, err := w.look().Querier(at, now())
				require.ErrorContains(w.t, err, id)
				_, err = w.Write(w.ctx, Write{Writer: agent("a"), Series: []series.Series{floats(`disk{host="other"}`, 2, at)}})
				require.ErrorContains(w.t, err, id, "a second value must wait")

				before := w.look().Head().Position
				require.EqualValues(w.t, wantLost, must(w.RepairBlock(w.ctx, id)))
				w.requireCovered(w.headersAfter(before), want[2:])
				w.inEveryForm(func() { w.requireStored(want...) })
			})
		})
	}
}
