package summary

import (
	"cmp"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
)

// MergeTables returns the table of a read whose groups span partitions, given that of each partition for r.Partial.
// It calls charge with about the bytes that it needs, before it allocates them.
func MergeTables(r plan.Read, tables []*table.Table, charge func(bytes int64) error) (*table.Table, error) {
	source, merged := &partials{tables: tables, times: tables[0].Times}, table.Table{}
	index := map[string]int32{}
	var series []labels.Labels
	for _, t := range tables {
		to := make([]int32, len(t.Series))
		for i, ls := range t.Series {
			key := string(ls.Bytes(nil))
			if _, known := index[key]; !known {
				index[key], series = int32(len(series)), append(series, ls)
			}
			to[i] = index[key]
		}
		source.to = append(source.to, to)
		merged.Merges, merged.Undecided, merged.Why = merged.Merges|t.Merges, merged.Undecided.Union(t.Undecided), cmp.Or(merged.Why, t.Why)
	}
	err := charge(mergeBytes(tables, len(series)))
	if err != nil {
		return nil, err
	}
	// What is left to do has no window, and is the same for samples that were pooled as for values.
	s := *r.Summary
	switch s.Kind {
	case plan.Pooled:
		s.Kind = plan.Quantile
	case plan.Increase:
		s.Kind = plan.Sum
	default:
	}
	r.Summary, r.Window, r.Partial = &s, 0, false
	read := func(plane func(*table.Table) [][]float64) (*table.Table, error) {
		source.merge(&s, len(series), plane)
		return Read(r, series, source.times, source)
	}
	out, err := read(func(t *table.Table) [][]float64 { return t.Values })
	if err != nil {
		return nil, err
	}
	if s.Kind == plan.Sum && tables[0].Low != nil {
		// The bounds of an increase add up, as its values do.
		low, lowErr := read(func(t *table.Table) [][]float64 { return t.Low })
		high, highErr := read(func(t *table.Table) [][]float64 { return t.High })
		if err := cmp.Or(lowErr, highErr); err != nil {
			return nil, err
		}
		out.Low, out.High, out.Undecided = low.Values, high.Values, out.Undecided.Union(low.Undecided).Union(high.Undecided)
	}
	out.Merges, out.Undecided, out.Why = out.Merges|merged.Merges, out.Undecided.Union(merged.Undecided), merged.Why
	return out, nil
}

// mergeBytes estimates the memory for merging tables into so many series.
func mergeBytes(tables []*table.Table, series int) int64 {
	// Each time has a merged pane, a column of values, and maybe two of bounds.
	bytes := 4 * 8 * int64(series) * int64(len(tables[0].Times))
	for _, t := range tables {
		bytes += t.CellBytes()
	}
	return bytes
}

// partials is the Source of MergeTables.
type partials struct {
	tables []*table.Table
	// to has, for each table, the merged series of each of its own.
	to    [][]int32
	times []int64
	panes map[int64]Pane
	all   Mapping
}

// merge makes the pane of each time from one plane of the tables.
func (p *partials) merge(s *plan.Summary, series int, plane func(*table.Table) [][]float64) {
	p.panes, p.all = make(map[int64]Pane, len(p.times)), Mapping{Identity: true, Keys: series}
	for i, at := range p.times {
		a, decided := newAccumulator(s, plan.Engine, &meter{}), true
		a.resize(series)
		for n, t := range p.tables {
			part := Pane{values: plane(t)[i], marks: &marks{lone: t.LoneAt(i)}}
			if t.Terms != nil {
				part.terms = t.Terms[i]
			}
			if t.Cells != nil {
				part.cells = t.Cells[i]
			}
			decided = decided && a.merge(part, Mapping{To: p.to[n]})
			for row := 0; t.Histograms != nil && row < len(t.Histograms[i]); row++ {
				if h := t.Histograms[i][row]; h != nil {
					decided = decided && a.addHistogram(int(p.to[n][row]), h, 0)
					if sum, ok := a.(*sumsAt); ok && !sum.counting && !part.lone().Has(row) {
						sum.histogramAt(int(p.to[n][row]), sum.at).several = true
					}
				}
			}
		}
		p.panes[at] = (Pane{undecided: true})
		if decided {
			p.panes[at] = a.pane()
		}
	}
}

func (p *partials) Pane(t int64) (Pane, Mapping) { return p.panes[t], p.all }

// Merge has one pane to give, since each partition has already merged any window.
func (p *partials) Merge(_, through int64, f func(Pane, Mapping)) { f(p.Pane(through)) }

func (p *partials) Undecided(span pane.Span) bool { return p.panes[span.To].undecided }

// ValidCells reports whether a column of Table.Cells that came from outside has well-formed cells of a kind.
func ValidCells(kind plan.Kind, cells []byte, series int) bool {
	valid, _ := (&cellChecker{kind: kind, scale: MaxScale, keys: series}).checkCells(cells)
	return valid
}

// partialCells reads the merged cell of each series at each time, for MergeTables to merge further and read out.
func (rd *reading) partialCells() {
	times := rd.out.Times
	rd.out.Cells = make([][]byte, len(times))
	inBatches(len(times), len(times)*batchWork/16, func(from, to int) {
		for i := from; i < to; i++ {
			needs := Needs(rd.Read, times[i])
			rd.undecided[i] = rd.source.Undecided(needs) || !rd.Summary.Grid.Has(times[i]-rd.Window)
			if rd.undecided[i] {
				continue
			}
			a := newAccumulator(rd.Summary, plan.Engine, &meter{})
			a.resize(len(rd.out.Series))
			merge := func(p Pane, m Mapping) { rd.undecided[i] = rd.undecided[i] || !a.merge(p, m) }
			if rd.Summary.Kind.AcrossTime() {
				rd.source.Merge(times[i]-rd.Window, times[i], merge)
			} else {
				merge(rd.source.Pane(times[i]))
			}
			if !rd.undecided[i] {
				rd.out.Cells[i] = a.pane().cells
			}
		}
	})
}
