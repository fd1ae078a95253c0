package evaluate_test

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/summary"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

const (
	shardHosts, regionShards = 125, 89
	// rolloutHours is a day of every step, and the coarse pass, which has as many panes as five more hours.
	rolloutHours = 29
)

// hourOfHost returns a simulated host's coded blocks for the hour up to a time, one for each summary that has any.
func hourOfHost(b *testing.B, p *plan.Plan, number int, end int64) (map[*plan.Summary][]byte, error) {
	host := &simulatedHost{Host: fleet.DefaultModel().Host(number)}
	host.row = make([]float64, host.Width)
	store, err := samples.Open(b.TempDir(), p.SourceLabels, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	defer store.Close()
	for n := host.Scrape(end - hour - 10*minute); host.Time(n) <= end && err == nil; n++ {
		err = store.Add(host.scrape(n))
	}
	if err != nil {
		return nil, err
	}
	e, err := evaluate.Prepare(p)
	if err != nil {
		return nil, err
	}
	coded := map[*plan.Summary][]byte{}
	for _, s := range p.Summaries {
		if s.Twin != 0 {
			continue
		}
		result := e.PanesOfAll(b.Context(), store, []pull.Want{{Key: s.Key, Span: pane.Span{From: end - hour + 1, To: end}}})[0]
		if result.Err != nil {
			return nil, result.Err
		}
		for _, block := range result.Blocks {
			coded[s], err = block.MarshalBinary()
		}
	}
	return coded, err
}

// BenchmarkShardMerge decodes, merges and codes an hour of the 50 panels from a shard's hosts, or from a region's shards.
// It reports the seconds of a whole rollout.
func BenchmarkShardMerge(b *testing.B) {
	const end = 1_800_000_000_000
	p := dashboardPlan(b)
	replies := make([]map[*plan.Summary][]byte, shardHosts)
	var evaluating errgroup.Group
	evaluating.SetLimit(runtime.NumCPU())
	for number := range replies {
		evaluating.Go(func() (err error) {
			replies[number], err = hourOfHost(b, p, number, end)
			return err
		})
	}
	require.NoError(b, evaluating.Wait())

	var mostSpare int64
	// mergeAll returns the code of the sum of some children's blocks, and how many bytes those were.
	mergeAll := func(b *testing.B, s *plan.Summary, children []map[*plan.Summary][]byte) (sum []byte, in int) {
		merger := summary.NewMerger(s, s.Grid.Times(pane.Span{From: end - hour + 1, To: end}), plan.Aggregator)
		merger.Borrow(func(spare int64) bool {
			mostSpare = max(mostSpare, spare)
			return true
		})
		for _, reply := range children {
			if data := reply[s]; data != nil {
				block, err := summary.ReadBlock(data)
				require.NoError(b, err)
				require.NoError(b, merger.Add(block))
				in += len(data)
			}
		}
		block, err := merger.Block()
		require.NoError(b, err)
		sum, err = block.MarshalBinary()
		require.NoError(b, err)
		return sum, in
	}
	merge := func(b *testing.B, children []map[*plan.Summary][]byte, summaries ...*plan.Summary) {
		var in, out int
		mostSpare = 0
		for b.Loop() {
			in, out = 0, 0
			for _, s := range summaries {
				sum, bytes := mergeAll(b, s, children)
				in, out = in+bytes, out+len(sum)
			}
		}
		b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*rolloutHours, "s/rollout")
		b.ReportMetric(float64(in)/1e6*rolloutHours, "MB-in/rollout")
		b.ReportMetric(float64(out)/1e6*rolloutHours, "MB-out/rollout")
		b.ReportMetric(float64(mostSpare)/1e6, "MB-borrowed")
	}
	b.Run("all", func(b *testing.B) { merge(b, replies, p.Summaries...) })
	// A region's shards are all the same one here, so it has fewer groups than a real region.
	b.Run("region", func(b *testing.B) {
		shard := map[*plan.Summary][]byte{}
		for _, s := range p.Summaries {
			shard[s], _ = mergeAll(b, s, replies)
		}
		merge(b, slices.Repeat([]map[*plan.Summary][]byte{shard}, regionShards), p.Summaries...)
	})
	for _, s := range p.Summaries {
		if s.Twin == 0 {
			b.Run(fmt.Sprintf("each/%s by %v of %.50s", s.Kind, s.Labels, s.Input), func(b *testing.B) { merge(b, replies, s) })
		}
	}
}
