package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/xfail"
)

func TestAPairsHourlyRuleCountsOnce(t *testing.T) {
	xfail.Always(t, "a term of leadership ends after a lookback, so both replicas' samples show")
	const hour, offset = 3_600_000, 1_200_000
	s := newTestStore(t)
	for i := range int64(12) {
		s.write(`x{__replica__="a"}`, series.Sample{T: i * hour})
		s.write(`x{__replica__="b"}`, series.Sample{T: i*hour + offset})
	}
	shown := s.shows("x", pane.Span{From: 4 * hour, To: 8*hour - 1})
	assert.Len(t, strings.Fields(shown), 4)
}

func TestASeriesThatOnlyTheLeaderLosesHasNoHole(t *testing.T) {
	xfail.Always(t, "the other replica's samples fill in only after 90 s")
	s := newTestStore(t)
	s.write(`y{instance="i",__replica__="a"}`, scrapes(0, 1200, 0)...)
	s.write(`y{instance="i",__replica__="b"}`, scrapes(3, 1203, 0)...)
	s.write(`x{instance="i",__replica__="a"}`, scrapes(0, 900, 0)...)
	s.write(`x{instance="i",__replica__="b"}`, scrapes(3, 1203, 0)...)
	shown := s.shows("x", seconds(900, 1100))
	assert.GreaterOrEqual(t, len(strings.Fields(shown)), 19, shown)
}
