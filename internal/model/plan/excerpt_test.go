package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

func TestAnExcerptHasAndReservesOnlyWhatItsMetricsNeed(t *testing.T) {
	p := &Plan{AgentRoom: 100, Summaries: []*Summary{
		{Metrics: []string{"a"}},
		{Metrics: []string{"b"}, Bundle: Bundle{Number: 1}},
		{Metrics: []string{"c"}, Bundle: Bundle{Number: 1}},
		{Metrics: []string{"d", "e"}},
		{},
	}}
	for _, s := range p.Summaries {
		s.Reserved = map[Tier]Reservation{Agent: {Bytes: 30}}
	}
	p.SetGeneration(3)
	index := NewIndex(p.Summaries)
	of := func(metrics ...string) Selection { return index.Select(pane.MetricsOf(metrics...)) }
	require.Equal(t, []int{4}, slices.Collect(of("other").All()))
	require.Equal(t, []int{1, 2, 4}, slices.Collect(of("c").All()), "a bundle goes whole")
	require.Equal(t, 5, of().Len(), "unknown metrics may be any")

	excerpt := p.Excerpt(of("e"))
	require.Nil(t, excerpt.Summary(p.Summaries[0].Key))
	require.Equal(t, Reservation{Bytes: 30, Shared: 40}, excerpt.Summary(p.Summaries[3].Key).Reserved[Agent])
	require.Same(t, excerpt, excerpt.Join(p.Excerpt(of("d"))))

	joined := excerpt.Join(p.Excerpt(of("b")))
	for _, s := range p.Summaries[1:] {
		require.Equal(t, s.Metrics, joined.Summary(s.Key).Metrics)
	}
	require.EqualValues(t, 120, joined.Reserved(Agent, ""))
	require.EqualValues(t, 100, p.Reserved(Agent, ""))
}
