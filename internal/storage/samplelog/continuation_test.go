package samplelog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// begin returns the write that a sender makes of one source's series.
func begin(sender *Sender, all []series.Series) (*Sending, Write) {
	g := GroupBySource(plan.DefaultSourceLabels(), all)[0]
	sending, write := sender.Begin(g.Source, all, g.Indexes), Write{Writer: agent(string(g.Source))}
	for _, index := range sending.Spelled {
		write.Series = append(write.Series, all[index])
	}
	if len(sending.Continued) > 0 {
		write.Continuations = []Continuation{sending.Continuation}
	}
	return sending, write
}

// sendBy returns how many series were continued.
func sendBy(ctx context.Context, sender *Sender, log *Log, all ...series.Series) (int, Outcome) {
	sending, write := begin(sender, all)
	pending := must(log.Append(ctx, write))
	must(pending.Wait(ctx))
	if !pending.Outcomes[0].Stale {
		sending.End(pending.Outcomes[0], pending.Refs)
	}
	return len(sending.Continued), pending.Outcomes[0]
}

func TestAContinuationThatDoesNotFollowStoresNothing(t *testing.T) {
	for name, between := range map[string]func(w *world){
		"a cut":            func(w *world) { w.must(w.Cut); w.put("b", floats(`other{host="h"}`, 9, now()-minute)) },
		"a takeover":       (*world).restart,
		"another's sample": func(w *world) { w.put("b", floats(`cpu{host="h"}`, 100, now()-second)) },
	} {
		t.Run(name, func(t *testing.T) {
			config := manual
			config.Options.Interval = -1
			inWorld(t, config, func(w *world) {
				sender := NewSender(1 << 20)
				sendBy(w.ctx, sender, w.Log, floats(`cpu{host="h"}`, 1, now()-minute))
				between(w)
				_, outcome := sendBy(w.ctx, sender, w.Log, floats(`cpu{host="h"}`, 2, now()), floats(`new{host="h"}`, 2, now()))
				require.True(w.t, outcome.Stale)
				require.Empty(w.t, read(w.t, w.look(), now(), now()))
			})
		})
	}
}

func TestContinuedSeriesGetBeatsAndAreHeldToLimits(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.limit(cardinality.Limits{SeriesPerTeam: 1})
		sender, old, at := NewSender(1<<20), now()-5*hour, now()
		const first, second = `x{host="h",team="t",replica="a"}`, `y{host="h",team="t"}`
		sendBy(w.ctx, sender, w.Log, copyOf(first, 1, old), floats(second, 1, old+hour))
		continued, outcome := sendBy(w.ctx, sender, w.Log, copyOf(first, 1, at), floats(second, 1, at))
		require.Equal(w.t, 2, continued)
		require.Equal(w.t, []series.RefusalKind{series.KindLimit}, kinds(outcome.Refusals))
		sendBy(w.ctx, sender, w.Log, copyOf(first, 1, at+1))
		w.inEveryForm(func() { w.requireStored(withBeats(copyOf(first, 1, old, at, at+1), floats(second, 1, old+hour))...) })
	})
}

func TestASendersMemoryIsBoundedAndGoesToLiveSources(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		sender := NewSender(100 * sentSeriesBytes)
		twice := func(host string) (continued int) {
			for range 2 {
				time.Sleep(time.Second)
				continued, _ = sendBy(w.ctx, sender, w.Log, numbered(0, 500, now(), alike("host", host))...)
			}
			return continued
		}
		require.InDelta(w.t, 95, twice("a"), 5)
		require.Zero(w.t, twice("b"))
		for range 2 {
			time.Sleep(forgetSentAfter)
			twice("b")
		}
		require.InDelta(w.t, 95, twice("b"), 5)
	})
}

func TestASenderForgetsSeriesThatHaveEnded(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		sender, start := NewSender(64<<20), now()-2*hour
		for round := range 100 {
			at := start + int64(round)*minute
			scrape := append(numbered(500*round, 500*round+500, at, alike("host", "h")), floats(`up{host="h"}`, 1, at))
			continued, _ := sendBy(w.ctx, sender, w.Log, scrape...)
			require.Equal(w.t, min(round, 1), continued)
			require.Less(w.t, sender.bytes.Load(), int64(10_000*sentSeriesBytes))
		}
	})
}

func FuzzContinuation(f *testing.F) {
	at := now()
	var valid runWriter
	valid.add(1, at, 1, floats(`x`, 2.5, at+1, at+2).Samples)
	valid.add(0, at, 1, floats(`x`, 1e300, at+1).Samples)
	f.Add(valid.Runs, valid.Series, valid.Samples)
	f.Fuzz(func(t *testing.T, runs []byte, count, samples uint32) {
		log := openOn(t, buckettest.NewMemory())
		_, first := sendBy(t.Context(), NewSender(0), log, append(pods("cpu", 0, 3, at), copyOf(`up{host="h",replica="a"}`, 1, at))...)
		_, err := log.Write(t.Context(), Write{Continuations: []Continuation{{Source: "host=h", Edition: first.Edition, Series: count, Samples: samples, Runs: runs}}})
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			require.EqualValues(t, 4, log.Stats().Appended)
		}
		require.NoError(t, log.Cut(t.Context()))
	})
}
