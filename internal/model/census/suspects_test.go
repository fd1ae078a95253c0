package census

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
)

// However little of a label a census has kept, a source counts for a matcher only if it has a series that satisfies it.
func TestASourceThatLacksAMatchersValueIsDoubtfulOrUncounted(t *testing.T) {
	cleared := 0
	for seed := range uint64(20) {
		d := dice{rand.New(rand.NewPCG(seed, 2))}
		all, series := d.progress(), map[string][]labels.Labels{}
		for i := range all {
			all[i].Labels = pane.LabelValues{}
			for range 1 + d.IntN(30) {
				ls := labels.FromStrings("l0", d.word("v", 20), "l1", d.word("v", 3))
				all[i].Labels.Add(ls)
				series[all[i].Source] = append(series[all[i].Source], ls)
			}
		}
		for _, room := range []int64{1 << 20, 9000} {
			c := inShards(t, all, 70, room)
			for range 50 {
				at, m := d.Int64N(18), labels.MustNewMatcher(labels.MatchType(d.IntN(4)), d.word("l", 3), d.word("v", 25))
				has := func(p pane.Progress) bool { return slices.ContainsFunc(series[p.Source], labels.Selector{m}.Matches) }
				want := 0
				for _, p := range all {
					if has(p) && isBehind(p, at, nil) {
						want++
					}
				}
				lacking := map[string]bool{}
				for _, p := range c.Doubtful(at, pane.Selector{m}) {
					lacking[p.Source] = !has(p)
				}
				found := Findings{Lacking: map[int]map[string]bool{0: lacking}}
				require.Equal(t, want, c.Recount(c, found, at, pane.Selector{m}).Behind, "seed %d: %v at %d", seed, m, at)
				cleared += c.Count(at, pane.Selector{m}).Behind - want
			}
		}
	}
	require.Greater(t, cleared, 1000)
}

func TestSourcesThatHaveReturnedCountAsIfTheyWereNeverSilent(t *testing.T) {
	for seed := range uint64(20) {
		d := dice{rand.New(rand.NewPCG(seed, 3))}
		progress, sources := d.progress(), d.sources()
		c := New(Shard{Report: sent(t, NewReport(progress, sources))})
		at, selectors := d.Int64N(18), append(d.selectors(), named("m1"))
		silent := c.Silent(at, selectors...)
		count := c.Count(at, selectors...)
		require.Len(t, silent, count.Silent+count.Overlap)

		returned := map[string]bool{}
		for i, source := range sources {
			if silent[source.Name] != nil && d.IntN(2) == 0 {
				returned[source.Name], sources[i].Silent = true, Stopped{}
			}
		}
		want := New(Shard{Report: NewReport(progress, sources)}).Count(at, selectors...)
		require.Equal(t, want, c.Recount(c, Findings{Returned: returned}, at, selectors...), "seed %d", seed)
	}
}
