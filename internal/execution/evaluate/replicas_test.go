package evaluate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	written "github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

func TestADeadReplicaIsNeitherBehindNorSilentOnceItsPartnerEndsTheSeries(t *testing.T) {
	for name, c := range map[string]struct {
		ends int64
		left int
	}{"after the death": {10*minute + 7000, 0}, "long before it": {8*minute + 7000, 1}} {
		partner := steady(7000, c.ends, "x", "host", "a", replica.Label, "/b")
		partner.Samples[len(partner.Samples)-1].F = stale
		all := []written.Series{steady(0, 10*minute, "x", "host", "a", replica.Label, "/a"), partner}
		all = append(all, replica.Beats(all)...)
		own := openStore(t, all...)
		require.NoError(t, own.Sync(nil))
		require.Len(t, own.Progress(hostA), c.left, name)

		endings, err := evaluate.Endings(t.Context(), memoryOf(t, all...), plan.DefaultSourceLabels(), hostA, pane.Span{From: start, To: start + hour})
		require.NoError(t, err)
		require.Len(t, endings[hostA[0]], 1, "no beats")
		require.Equal(t, c.left > 0, endings[hostA[0]][pane.MetricOf("x")].Open(), name)
	}
}

// BenchmarkReplicas evaluates a live pane on an agent that has 20 targets of 500 series each.
func BenchmarkReplicas(b *testing.B) {
	for _, names := range [][]string{{""}, {"/a"}, {"/a", "/b"}} {
		b.Run(fmt.Sprintf("%q", names), func(b *testing.B) {
			var all []written.Series
			for i := range 10_000 {
				for n, name := range names {
					s := steady(int64(n)*7000, 40*minute, "x", "host", "a", "instance", fmt.Sprint(i/500), "n", fmt.Sprint(i), replica.Label, name)
					s.Labels = s.Labels.WithoutEmpty()
					all = append(all, s)
				}
			}
			store := openStore(b, append(all, replica.Beats(all)...)...)
			require.NoError(b, store.Sync(nil))
			s := &plan.Summary{Kind: plan.Sum, Input: "rate(x[5m])"}
			e := prepare(b, s)
			e.SetMemoBytes(0)
			b.ReportAllocs()
			for b.Loop() {
				require.Nil(b, e.Panes(b.Context(), store, hostA, []pull.Want{want(s, 40*minute, 40*minute)})[0].Err)
			}
		})
	}
}

// An agent merges replicas as it scans, and a stand-in reads through replica.View. Prometheus on that view is the oracle of both.
func TestAnAgentsCopyShowsWhatTheStoreShows(t *testing.T) {
	var all []written.Series
	for _, name := range []string{"x", "up", "a_bucket"} {
		for n, by := range []string{"/a", "/b"} {
			all = append(all, steady(int64(n)*7000, 20*minute, name, "host", "a", "job", "pair", replica.Label, by))
		}
		all = append(all, steady(0, 20*minute, name, "host", "a", "job", "alone"))
	}
	all = append(all, replica.Beats(all)...)
	local, remote := openStore(t, all...), memoryOf(t, all...)
	for selector, mayHaveBeats := range map[string]bool{
		`{job="pair"}`: true, `{__name__=~".+"}`: true, `{__name__!="x", host="a"}`: true, replica.BeatName: true, `{__name__=~"x|` + replica.BeatName + `"}`: true,
		`x`: false, `{__name__=~"a_.*"}`: false, `x{` + replica.Label + `="/a"}`: false, `x{` + replica.Label + `=""}`: false,
	} {
		for _, input := range []string{selector, "last_over_time(" + selector + "[5m])", "count by (__name__, host) (" + selector + ")"} {
			s := &plan.Summary{Kind: plan.Series, Input: input}
			require.Equal(t, mayHaveBeats, pull.MaySelectBeats(s), input)
			e, wanted := prepare(t, s), want(s, 10*minute, 12*minute)
			expected := askPrometheus(t, replica.View(remote), input, s.Grid.Times(wanted.Span))
			compare(t, input+" on an agent", expected, read(t, s, e.Panes(t.Context(), local, hostA, []pull.Want{wanted})[0]), false)
			compare(t, input+" by a stand-in", expected, read(t, s, e.Panes(t.Context(), remote, hostA, []pull.Want{wanted})[0]), false)
		}
	}
}
