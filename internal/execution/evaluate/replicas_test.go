package evaluate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// BenchmarkReplicas evaluates a live pane on an agent that has 20 targets of 500 series each.
func BenchmarkReplicas(b *testing.B) {
	for _, names := range [][]string{{""}, {"/a"}, {"/a", "/b"}} {
		b.Run(fmt.Sprintf("%q", names), func(b *testing.B) {
			var all []rawclient.Series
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
