package summary

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// unevenHour returns an hour of panes whose groups have one, two or three series.
func unevenHour(t *testing.T, s *plan.Summary) *Block {
	b := NewBuilder(s, s.Grid.Times(pane.Span{To: oneTime[0]}))
	for host := range 3 {
		feedHost(b, host, 0, 100*(host+1))
	}
	return finish(t, b.fold)
}

// readAsOneGroup reads a block at the end of that hour, with all its groups merged.
func readAsOneGroup(t *testing.T, r plan.Read, block *Block) *table.Table {
	s, panes := r.Summary, Unstored{}
	panes.Add(block)
	intoOne := Mapping{To: make([]int32, block.Len()), Merges: true, Keys: block.Len()}
	read, err := Read(r, []labels.Labels{labels.EmptyLabels()}, oneTime, heldSource{panes, s.Grid, map[keyList]Mapping{block.keys: intoOne}})
	require.NoError(t, err)
	return read
}

func onlyValue(t *testing.T, read *table.Table, how string) float64 {
	require.Empty(t, read.Undecided, "%s, the pane is undecided", how)
	require.Len(t, read.Values[0], 1, how)
	require.False(t, table.IsAbsent(read.Values[0][0]), "%s, the group is lost", how)
	return read.Values[0][0]
}

// The planner may regroup or partition a summary of any kind, and a small cluster seldom shows it.
func TestEveryKindReadsTheSameRegroupedAndPartitioned(t *testing.T) {
	for _, kind := range kinds {
		if KeepsSeries(kind) {
			continue
		}
		t.Run(string(kind), func(t *testing.T) {
			readOf := func(s *plan.Summary) plan.Read {
				r := plan.Read{Summary: s, Quantile: 0.5, Partial: s.Partitions > 1}
				if kind.AcrossTime() {
					r.Window = oneTime[0]
				}
				return r
			}
			total, grouped, split := newSummary(kind), newSummary(kind), newSummary(kind)
			total.Grouping, split.Partitions = plan.Grouping{}, 4

			want := onlyValue(t, readAsOneGroup(t, readOf(total), unevenHour(t, total)), "built as one group")
			block := unevenHour(t, grouped)
			require.InEpsilon(t, want, onlyValue(t, readAsOneGroup(t, readOf(grouped), block), "regrouped"), 1e-9, "regrouped")

			blocks, err := block.Split(split)
			require.NoError(t, err)
			var tables []*table.Table
			for i, partition := range split.Pulled() {
				part := readAsOneGroup(t, readOf(partition), blocks[i])
				for _, column := range part.Cells {
					require.True(t, ValidCells(kind, column, 1), "another engine would refuse these cells")
				}
				tables = append(tables, part)
			}
			joined, err := MergeTables(readOf(split), tables, func(int64) error { return nil })
			require.NoError(t, err)
			require.InEpsilon(t, want, onlyValue(t, joined, "partitioned"), 1e-9, "partitioned")
		})
	}
}

func TestAKindWithNoReaderIsRefused(t *testing.T) {
	_, err := Read(plan.Read{Summary: newSummary("new")}, nil, oneTime, onePane{})
	require.ErrorContains(t, err, `cannot read a summary of kind "new"`)
}
