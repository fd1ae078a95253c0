package samplelog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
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

// reopenAsUpgraded gives the log the checkpoint of a release that had no grades, and takes it over.
func (w *world) reopenAsUpgraded() {
	w.must(w.RollUp)
	old := checkpoint{Version: firstGradedVersion - 1, Through: w.saved.through, RollUps: w.saved.rollUps, Archive: w.current().archive}
	stored := objectlog.Checkpoint{Through: old.Through.Seq, State: must(cbor.Marshal(old))}
	for _, r := range old.RollUps {
		stored.Folders = append(stored.Folders, r.Folders[:]...)
	}
	for _, meta := range old.Archive.Blocks {
		stored.Folders = append(stored.Folders, meta.Folder)
	}
	require.NoError(w.t, w.objects.Checkpoint(w.ctx, stored))
	w.restart()
}

func TestAnUpgradeGradesSlowPairsThatSendNoMoreSlowRounds(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { upgradeSlowPair(t, seed) })
	}
}

func upgradeSlowPair(t *testing.T, seed uint64) {
	inWorld(t, manual, func(w *world) {
		random := rand.New(rand.NewPCG(seed, 0))
		interval := []int64{2 * hour, 7 * hour, day, 3 * day}[seed%4]
		first := now() - 30*day + random.Int64N(day/minute)*minute
		times := every(interval, first, first+(3+random.Int64N(5))*interval)
		last := times[len(times)-1]
		// The rule's rounds come a minute before the scrape's, so no pause follows them.
		ruled := every(interval, first-minute, last-minute)
		phase := random.Int64N(interval/3/minute) * minute
		isFasterLater := seed%3 == 0
		if isFasterLater {
			times = append(times, every(minute, last+interval, last+interval+20*minute)...)
		}
		for i, replica := range []string{"a", "b"} {
			delay := int64(i) * phase
			var ups, rules []int64
			for _, at := range times {
				if at <= last {
					at += delay
				}
				ups = append(ups, at)
			}
			for _, at := range ruled {
				rules = append(rules, at+delay)
			}
			pair := []series.Series{
				copyOf(`rule{host="h",replica="`+replica+`"}`, 1, rules...), copyOf(`up{host="h",replica="`+replica+`"}`, 1, ups...),
			}
			require.Empty(w.t, w.send(Write{Series: pair, Mending: true, Lost: anyTime}).Refusals)
		}
		if seed%2 == 0 {
			w.must(w.Cut)
		}

		w.reopenAsUpgraded()
		before, position := w.shown(), w.look().Head().Position
		time.Sleep(time.Minute)
		requireSame(w.t, []series.Series{floats(`rule{host="h"}`, 1, ruled...), floats(`up{host="h"}`, 1, times...)}, w.shown())
		w.requireCovered(w.headersAfter(position), differences(before, w.shown()))

		w.restart()
		require.False(w.t, w.current().Ungraded)
	})
}
