package samplelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

const day = 24 * hour

func (w *world) requireShows(name string, value float64, times ...int64) {
	w.t.Helper()
	requireSame(w.t, []series.Series{floats(name, value, times...)}, w.shown())
}

// The follower's first round is over three days old when the pair first shows its interval.
func TestAWeeklyPairCountsOnceThoughEachRoundHasANewOwner(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		var led []int64
		for round := range 6 {
			before, name := w.shown(), []string{"a", "b"}[round%2]
			receipt := w.put("a", copyOf(`up{host="h",replica="`+name+`"}`, float64(1+round%2), now()))
			w.requireCovered(w.headersAfter(receipt.Previous), differences(before, w.shown()))
			if name == "a" {
				led = append(led, now())
			}
			if round > 1 {
				w.requireShows(`up{host="h"}`, 1, led...)
			}
			w.must(w.Cut)
			w.Close()
			time.Sleep(84 * time.Hour)
			w.takeOver()
		}
	})
}

func TestAnImportedDailyPairCountsOnce(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		times := every(day, now()-6*day, now()-day)
		for _, at := range times {
			must(w.Import(w.ctx, stream(withBeats(copyOf(`up{host="h",replica="a"}`, 1, at))...)))
		}
		for _, at := range times {
			must(w.Import(w.ctx, stream(withBeats(copyOf(`up{host="h",replica="b"}`, 2, at+5*hour))...)))
		}
		w.inEveryForm(func() { w.requireShows(`up{host="h"}`, 1, times...) })
	})
}

// A mending write gets no grades, so it stores a pair as an earlier release did.
func TestTheNextRoundGradesADailyPairThatWasStoredWithoutGrades(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		times := every(day, now()-20*day, now()-day)
		for _, at := range times {
			pair := []series.Series{copyOf(`up{host="h",replica="a"}`, 1, at), copyOf(`up{host="h",replica="b"}`, 2, at+5*hour)}
			require.Empty(w.t, w.send(Write{Series: pair, Mending: true, Lost: anyTime}).Refusals)
		}
		next := times[len(times)-1] + day
		w.put("a", copyOf(`up{host="h",replica="a"}`, 1, next))
		w.requireShows(`up{host="h"}`, 1, append(times, next)...)
	})
}
