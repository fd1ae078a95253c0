package summary

import (
	"maps"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
)

// Held is a pane that is not stored, and the block whose keys it indexes.
type Held struct {
	Block *Block
	Index int
}

// Unstored has the complete panes of one summary by their times, as a query that was run on the agents has them.
type Unstored map[int64]Held

// Add adds the panes of a block, in place of any at the same times.
func (all Unstored) Add(b *Block) {
	for i, t := range b.Times {
		all[t] = Held{b, i}
	}
}

// Value returns the float of a key that p has.
func (p Pane) Value(key int) float64 { return p.values[key] }

// Read returns the table of every group at some times. It needs all the panes that Needs calls for.
// Room is first asked for the most bytes that the table can take.
func (all Unstored) Read(r plan.Read, times []int64, room func(bytes int64) error) (*table.Table, error) {
	source := heldSource{all, r.Summary.Grid, map[keyList]Mapping{}}
	var series []labels.Labels
	var scratch labels.ScratchBuilder
	rows, holed := map[GroupKey]int32{}, map[int64]Holes{}
	for _, t := range r.Summary.Grid.Times(pane.Span{From: Needs(r, times[0]).From, To: times[len(times)-1]}) {
		b := all[t].Block
		if b == nil {
			return nil, invalid("the pane of %s at %d was not evaluated", r.Summary.Input, t)
		}
		if holes := b.decoded()[all[t].Index].Holes(); holes != "" {
			holed[t] = holes
		}
		if _, known := source.mappings[b.keys]; known {
			continue
		}
		m := Mapping{To: make([]int32, b.Len()), Identity: true, Keys: b.Len()}
		for i := range m.To {
			row, known := rows[b.GroupKey(i)]
			if !known {
				row, series = int32(len(series)), append(series, b.GroupKey(i).Labels(&scratch))
				rows[b.GroupKey(i)] = row
			}
			m.To[i], m.Identity = row, m.Identity && int(row) == i
		}
		source.mappings[b.keys] = m
	}
	if err := room(8 * int64(len(series)) * int64(len(times))); err != nil {
		return nil, err
	}
	t, err := Read(r, series, times, source)
	if err != nil {
		return nil, err
	}
	return Hide(t, r, maps.All(holed)), nil
}

type heldSource struct {
	panes    Unstored
	grid     pane.Grid
	mappings map[keyList]Mapping
}

func (s heldSource) Pane(t int64) (Pane, Mapping) {
	held := s.panes[t]
	return held.Block.decoded()[held.Index], s.mappings[held.Block.keys]
}

func (s heldSource) Merge(after, through int64, f func(Pane, Mapping)) {
	for t := s.grid.Next(after); t <= through; t = s.grid.Next(t) {
		f(s.Pane(t))
	}
}

func (s heldSource) Undecided(span pane.Span) (undecided bool) {
	s.Merge(span.From-1, span.To, func(p Pane, _ Mapping) { undecided = undecided || p.undecided })
	return undecided
}

// fromCells reads the kinds whose exact value is worked out from cells. valueOf gets all the cells of one series:
// one for each group that the read merges into it, and for each pane of a window.
func (rd *reading) fromCells(valueOf func(cells [][]byte, scratch *[]float64) float64) error {
	n, work := len(rd.out.Series), 0
	if err := rd.checkBytes(8 * n * len(rd.out.Times)); err != nil {
		return err
	}
	for _, t := range rd.out.Times {
		p, _ := rd.source.Pane(t)
		work += len(p.cells)
	}
	inBatches(len(rd.out.Times), work, func(from, to int) {
		payloads := make([][][]byte, n)
		var scratch []float64
		for i := from; i < to; i++ {
			needs := Needs(rd.Read, rd.out.Times[i])
			rd.undecided[i] = rd.source.Undecided(needs)
			if rd.undecided[i] {
				continue
			}
			rd.source.Merge(needs.From-1, needs.To, func(p Pane, m Mapping) {
				for series, payload := range m.cells(p.cells) {
					payloads[series] = append(payloads[series], payload)
				}
			})
			rd.out.Values[i] = absentColumn(n)
			for series, cells := range payloads {
				payloads[series] = cells[:0]
				if len(cells) > 0 {
					rd.out.Values[i][series] = valueOf(cells, &scratch)
				}
			}
		}
	})
	return nil
}

// exactQuantile reads out the cells of a summary that keeps plain values.
func (rd *reading) exactQuantile(cells [][]byte, scratch *[]float64) float64 {
	values := (*scratch)[:0]
	for _, payload := range cells {
		r := varint.Reader{Rest: payload}
		for range r.Count() {
			values = append(values, readNumber(&r))
		}
	}
	*scratch = values
	if len(values) == 0 {
		return table.Absent()
	}
	return dialect.Quantile(rd.Quantile, values)
}
