package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestASeriesThatTheLeaderForgetsEndsAtTheRoundThatLacksIt(t *testing.T) {
	s := healthyPair(t, 7)
	s.write(`x{instance="i",__replica__="a"}`, scrapes(0, 900, 0)...)
	s.write(`x{instance="i",__replica__="b"}`, append(scrapes(7, 907, 0), marker(917_000))...)
	assert.Equal(t, "900@900 stale@910", s.shows("x", seconds(900, 1000)))
	assert.Equal(t, "900@900 stale@910", s.shows("x", seconds(900, 912)), "the marker is after the span")
}

func TestASlowSeriesOfAPausedLeaderEndsBeforeItsSuccessorFillsIn(t *testing.T) {
	const interval, phase, change = 3 * minute, 20_000, 30 * minute
	s := newTestStore(t)
	s.write(`up{instance="i",__replica__="a"}`, rounds(0, change+1, interval, 1)...)
	s.write(`old{instance="i",__replica__="a"}`, rounds(0, change+1, interval, 1)...)
	s.write(`up{instance="i",__replica__="b"}`, rounds(phase, hour, interval, 1)...)
	s.write(`old{instance="i",__replica__="b"}`, append(rounds(phase, change, interval, 1), marker(change+phase))...)
	s.write(`new{instance="i",__replica__="b"}`, rounds(change+phase, hour, interval, 1)...)
	assert.Equal(t, "1@2000", s.shows("new", seconds(1800, 2100)))
	assert.Equal(t, "1@1800 stale@2000", s.shows("old", seconds(1800, 2100)))
}
