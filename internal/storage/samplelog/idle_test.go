package samplelog

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
	"github.com/pellucid-freight/terrace/test/support/longtest"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// scrapeOf returns a sample for each of some sources.
func scrapeOf(prefix string, from, to int) (all []series.Series) {
	for i := max(from, 0); i < to; i++ {
		all = append(all, floats(fmt.Sprintf(`up{instance="%s-%d"}`, prefix, i), 1, now()))
	}
	return all
}

// The node has room for 120 live sources. 30 live at a time, and none ends with a marker.
func TestChurnOfPodsKeepsNoNewPodOut(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const budget, each, turns = 8 << 20, 10, 300
		random := rand.New(rand.NewPCG(24, 1))
		w.withMemory(budget)
		var sent []series.Series
		for turn := range turns {
			pods := scrapeOf("pod", (turn-2)*each, (turn+1)*each)
			if turn > 20 { // An address is used again.
				old := random.IntN((turn - 20) * each)
				pods = append(pods, scrapeOf("pod", old, old+1)...)
			}
			require.Empty(w.t, w.write(pods...), "turn %d", turn)
			sent = append(sent, pods...)
			if random.IntN(60) == 0 {
				w.restart()
			}
			time.Sleep(15 * time.Second)
		}
		require.Len(w.t, w.look().Sources(), each*turns)
		w.requireCovered(w.headersAfter(objectlog.Position{}), sent)
		require.Less(w.t, w.current().sources.packedBytes, int64(300*each*turns))
	})
}

// The node has room for 120 live sources. A sender replays a day of 3,000, and repeats what gets a 503.
func TestABacklogOfEndedPodsKeepsNoPodOut(t *testing.T) { replayEndedPods(t, true) }

func TestABacklogOfPodsThatEndedWithNoMarkerKeepsNoPodOut(t *testing.T) {
	xfail.Always(t, "a backlog's pod that has no marker reserves room as a live host does (31.24)")
	replayEndedPods(t, false)
}

func replayEndedPods(t *testing.T, withMarkers bool) {
	inWorld(t, Config{}, func(w *world) {
		const pods, each = 3000, 50
		w.withMemory(8 << 20)
		send := func(all []series.Series) {
			for began := time.Now(); ; time.Sleep(5 * time.Second) {
				reply, err := w.Write(w.ctx, Write{Writer: agent("a"), Series: all})
				require.Empty(w.t, reply.Refusals)
				if err == nil {
					return
				}
				require.ErrorIs(w.t, err, memory.ErrShort)
				require.Less(w.t, time.Since(began), mostReserved)
			}
		}
		for first := 0; first < pods; first += each {
			backlog := scrapeOf("ended", first, first+each)
			for i, one := range backlog {
				one.Samples[0].T -= 25*hour - int64(first)*23*hour/pods
				if withMarkers {
					backlog[i].Samples = append(one.Samples, series.Sample{T: one.Samples[0].T + 1, F: math.Float64frombits(value.StaleNaN)})
				}
			}
			send(backlog)
		}
		send(scrapeOf("live", 0, each))
		require.Len(w.t, w.look().Sources(), pods+each)
	})
}

// The node has room for about 120 live sources.
func TestABacklogLetsNoMoreLiveSourcesInThanFit(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const hosts = 400
		w.withMemory(8 << 20)
		backlog := scrapeOf("host", 0, hosts)
		for _, one := range backlog {
			one.Samples[0].T -= 2 * hour
		}
		w.write(backlog...)
		for range 30 {
			time.Sleep(15 * time.Second)
			require.Greater(w.t, len(w.write(scrapeOf("host", 0, hosts)...)), hosts/2)
		}
		require.Empty(w.t, w.send(Write{Writer: agent("small"), Series: scrapeOf("own", 0, 1)}).Refusals)
	})
}

func TestTheHeadersOfALongLagTakeNoMoreThanOneForEachSource(t *testing.T) {
	longtest.Skip(t)
	inWorld(t, manual, func(w *world) {
		const pods = 1800
		var sent []series.Series
		var first objectlog.Position
		for scrape := range exactHeaders {
			sent = append(sent, scrapeOf("pod", 0, pods)...)
			require.Empty(w.t, w.write(sent[scrape*pods:]...))
			if scrape == 0 {
				first = w.look().Head().Position
			}
			if scrape == 2 {
				require.Len(w.t, w.headersAfter(first), 2*pods, "a small reply stays exact")
			}
			time.Sleep(15 * time.Second)
		}
		headers := w.headersAfter(first)
		require.Len(w.t, headers, pods)
		w.requireCovered(headers, sent[pods:])
		for _, h := range headers {
			row, _ := w.look().Source(h.Source)
			require.Equal(w.t, [2]objectlog.Position{row.First, row.Newest}, [2]objectlog.Position{h.Previous, h.Position})
		}
	})
}

func TestPackingAnIdleSourceChangesNothingThatIsToldOfIt(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		random := rand.New(rand.NewPCG(24, 2))
		must(w.Import(w.ctx, stream(pastPods(0, 10)...)))
		for range 300 {
			name := fmt.Sprintf(`m%d{instance="pod-%d"}`, random.IntN(3), random.IntN(40))
			one := floats(name, 1, now()-random.Int64N(2)*random.Int64N(5*hour))
			w.send(Write{Writer: agent(fmt.Sprint(random.IntN(1 + random.IntN(3)))), Series: []series.Series{one}, Mending: random.IntN(9) == 0})
			time.Sleep(time.Duration(1+random.IntN(3000)) * time.Millisecond)
		}
		w.must(w.Cut)
		for _, src := range w.current().sources.unpacked() {
			src = src.copy()
			src.idle, src.parts = true, nil
			packed := pack(src)
			require.Equal(w.t, src.outline(), packed.outline())
			unpacked := packed.unpack(src.name)
			unpacked.historyBytes = src.historyBytes
			require.Equal(w.t, src, unpacked)
		}
		told := func() []any {
			writers := w.look().Writers(time.Hour)[0]
			agents := map[header.Agent]bool{}
			for _, one := range writers.Agents {
				agents[one] = true
			}
			return []any{w.look().Sources(), w.headersAfter(objectlog.Position{}), writers.Sources, agents, w.look().Find("1")}
		}
		require.Positive(w.t, w.current().sources.whole.count)
		before := told()
		time.Sleep(idleAfter)
		w.must(w.Cut)
		require.Zero(w.t, w.current().sources.whole.count)
		require.Equal(w.t, before, told())
		w.restart()
		require.Zero(w.t, w.current().sources.whole.count)
		require.Equal(w.t, before, told())
	})
}

func TestAKnownSourceThatFindsNoRoomIsToldToRetry(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		const groups, each = 4, 100
		w.withMemory(8 << 20)
		var all []series.Series
		for group := range groups {
			require.Empty(w.t, w.write(scrapeOf(fmt.Sprint(group), 0, each)...))
			time.Sleep(2 * idleAfter)
			w.must(w.Cut)
		}
		for group := range groups {
			all = append(all, scrapeOf(fmt.Sprint(group), 0, each)...)
		}
		_, err := w.Write(w.ctx, Write{Writer: agent("a"), Series: all})
		require.ErrorIs(w.t, err, memory.ErrShort)
		require.NotErrorIs(w.t, err, memory.ErrTooLarge)
		require.Empty(w.t, w.write(all[:each]...), "a repeat needs no room")
		require.Equal(w.t, []series.RefusalKind{series.KindLimit}, kinds(w.write(scrapeOf("new", 0, 1)...)))
		time.Sleep(mostReserved + releaseEvery)
		require.Empty(w.t, w.write(all...), "the retry brings only the sources that had to wait")
	})
}

func TestAFloodThatHasEndedGivesItsRoomBack(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.withMemory(8 << 20)
		for round := range 20 {
			require.NotEmpty(w.t, w.write(scrapeOf(fmt.Sprint("flood", round), 0, 300)...))
			time.Sleep(idleAfter + releaseEvery)
			require.Empty(w.t, w.write(scrapeOf(fmt.Sprint("real", round), 0, 80)...))
		}
	})
}

func TestANewHostIsTakenDuringAFloodThroughItsConfinedAgent(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		send := func(all []series.Series) []series.Refusal {
			return w.send(Write{Writer: agent("gateway"), Scope: wire.Scope{"instance=real-*"}, Series: all}).Refusals
		}
		require.Empty(w.t, send(scrapeOf("real", 0, fewFounded)))
		w.SetRoom(header.Room{Bytes: 10 << 20})
		require.Len(w.t, send(scrapeOf("flood", 0, 12_000)), 12_000)
		require.Empty(w.t, send(scrapeOf("real", fewFounded, fewFounded+1)))
	})
}

func TestSourcesThatAnAggregatorNoLongerListsLeaveItsRoom(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.put("a", scrapeOf("first", 0, 1)...)
		room := header.Room{Bytes: 500 * header.SourceBytes(plan.Source("instance=0-100")), ListedFor: 10 * minute}
		for round := range 5 {
			w.SetRoom(room)
			require.Empty(w.t, w.write(scrapeOf(fmt.Sprint(round), 0, 300)...))
			time.Sleep(5 * time.Minute)
			w.must(w.Cut)
			require.NotEmpty(w.t, w.write(scrapeOf(fmt.Sprint("more", round), 0, 300)...))
			time.Sleep(11 * time.Minute)
			w.must(w.Cut)
			if round%2 == 0 {
				w.restart()
			}
		}
	})
}
