package replica

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/xfail"
)

const minute, hour = 60_000, 3_600_000

// rounds returns samples with one value, at an interval from one time until just before another.
func rounds(from, to, interval int64, value float64) samples {
	var sent samples
	for t := from; t < to; t += interval {
		sent = append(sent, series.Sample{T: t, F: value})
	}
	return sent
}

func TestAPairsHourlyRuleCountsOnce(t *testing.T) {
	s := newTestStore(t)
	s.write(`x{__replica__="a"}`, rounds(0, 12*hour, hour, 0)...)
	s.write(`x{__replica__="b"}`, rounds(20*minute, 12*hour, hour, 0)...)
	shown := s.shows("x", pane.Span{From: 4 * hour, To: 8*hour - 1})
	assert.Len(t, strings.Fields(shown), 4)
}

func TestAPairsDailyScrapeCountsOnce(t *testing.T) {
	xfail.Always(t, "an election looks back for a round of at most an hour")
	s := newTestStore(t)
	s.write(`x{__replica__="a"}`, rounds(0, 96*hour, 24*hour, 0)...)
	s.write(`x{__replica__="b"}`, rounds(8*hour, 96*hour, 24*hour, 0)...)
	assert.Len(t, strings.Fields(s.shows("x", allTimes)), 4)
}

func TestTheHeirOfASlowLeaderLeadsFromTheFirstRoundThatItMisses(t *testing.T) {
	for offset, want := range map[int64]string{
		0:           "1@7200 2@10800 2@14400 1@18000 1@21600",
		minute:      "1@7200 2@10860 2@14460 1@18000 1@21600",
		20 * minute: "1@7200 2@12000 2@15600 1@18000 1@21600",
		59 * minute: "1@7200 2@14340 2@17940 1@21600",
	} {
		s := newTestStore(t)
		s.write(`x{instance="i",__replica__="a"}`, slices.Concat(rounds(0, 3*hour, hour, -1), rounds(5*hour, 9*hour, hour, -1))...)
		s.write(`x{instance="i",__replica__="b"}`, rounds(offset, 9*hour, hour, -2)...)
		assert.Equal(t, want, strings.ReplaceAll(s.shows("x", pane.Span{From: 2 * hour, To: 7*hour - 1}), "-", ""))
	}
}

func TestASlowPairShowsTheScrapesThatSucceed(t *testing.T) {
	s := newTestStore(t)
	s.write(`up{instance="i",__replica__="a"}`, slices.Concat(rounds(0, 3*hour, hour, 1), rounds(3*hour, 9*hour, hour, 0))...)
	s.write(`up{instance="i",__replica__="b"}`, rounds(20*minute, 9*hour, hour, 1)...)
	assert.Equal(t, "1@7200 1@12000 1@15600", s.shows("up", pane.Span{From: 2 * hour, To: 5*hour - 1}))
}

func TestHealthyReplicasCountOnceAtAnyIntervalUpToAnHour(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		interval := minute * []int64{1, 2, 3, 4, 5, 6, 10, 15, 20, 30, 60}[r.IntN(11)]
		groups := make([][]*copyOf, 1+r.IntN(1+r.IntN(mostGroups)))
		var witnesses []*witness
		for _, name := range []string{"a", "b", "c"}[:2+r.IntN(2)] {
			var beats []pick
			for g := range groups {
				own := rounds(r.Int64N(interval), 8*hour, interval, 1)
				for i := range own {
					own[i].T += r.Int64N(3)
					beats = append(beats, pick{Sample: own[i]})
				}
				groups[g] = append(groups[g], &copyOf{replica: name, samples: own})
			}
			witnesses = append(witnesses, &witness{replica: name, beats: beatsAt(samplesOf(union(nil, beats)))})
		}
		line := elect(witnesses)
		for _, copies := range groups {
			for _, c := range copies {
				c.line = line
			}
			shown := merge(copies, nil, pane.Span{From: 3 * hour, To: 7*hour - 1})
			if !assert.Equal(t, int(4*hour/interval), len(shown), "seed %d: %d groups every %d ms", seed, len(groups), interval) {
				break
			}
		}
	}
}
