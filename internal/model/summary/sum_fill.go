package summary

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/table"
)

// Sums lie in rows by group, and panes are columns. Turning one into the other a few times at once keeps both in the processor's cache.

// cellTimes is how many panes get their cells together.
const cellTimes = 16

// fill sets the decided panes, one for each time. Their key i is the group order[i].
func (a *sums) fill(panes []Pane, order []int32) {
	// A summary of histograms has no use for columns.
	width := len(order)
	for width > 0 && !slices.ContainsFunc(a.row(int(order[width-1])), func(t total) bool { return !table.IsAbsent(t.sum) }) {
		width--
	}
	r := takeStripe()
	defer r.release()
	room := slab{columns: len(panes)}
	for first, most := 0, stripeTimes(width); first < len(panes) && width > 0; first += most {
		a.fillColumns(r, &room, panes[first:min(first+most, len(panes))], first, order[:width])
	}
	for first := 0; first < len(panes) && len(a.histograms)+len(a.firsts.rows) > 0; first += cellTimes {
		a.fillCells(r, panes[first:min(first+cellTimes, len(panes))], first, order)
	}
	for at := range panes {
		p := &panes[at]
		p.terms, p.values = a.terms[at], trimAbsent(p.values)
		if p.undecided {
			*p = Pane{undecided: true}
		}
	}
}

// fillColumns sets the values of the panes from a time on, from the rows of some groups. It uses r as scratch.
func (a *sums) fillColumns(r *stripe, room *slab, panes []Pane, first int, groups []int32) {
	width, count := len(groups), len(panes)
	if count < leastRow {
		for j := range panes {
			a.fillColumn(&panes[j], room.take(width), first+j, groups)
		}
		return
	}
	r.room = slices.Grow(r.room[:0], width*count)[:width*count]
	lone, _ := r.clearMarked(count)
	next := a.row(int(groups[0]))[first:][:count]
	for key := range groups {
		row := next
		next = a.row(int(groups[min(key+1, width-1)]))[first:][:count]
		valuesDown(row, next, r.room[key:], width, lone)
		if a.hasBuckets {
			for j := range members(lone) {
				panes[j].ownMarks().lone.Add(key)
			}
		}
	}
	for j := range panes {
		panes[j].values = room.clone(r.room[j*width:][:width])
	}
}

// fillColumn gives the pane at a time its values, in the memory of column.
func (a *sums) fillColumn(p *Pane, column []float64, at int, groups []int32) {
	p.values = column
	for key, group := range groups {
		t := a.row(int(group))[at]
		column[key] = t.value()
		if a.hasBuckets && t.isLone() {
			p.ownMarks().lone.Add(key)
		}
	}
}

// valuesDown sets every stride'th of values from a row, and has lone mark just the totals that are.
// The caller will come to the row next after this one.
func valuesDown(row, next []total, values []float64, stride int, lone table.Rows) {
	if hasVectors {
		_, _ = values[(len(row)-1)*stride], lone[(len(row)-1)/8]
		valuesDownByVectors(&row[0], &next[0], len(row), &values[0], stride, &lone[0])
		return
	}
	clear(lone)
	for j, t := range row {
		values[j*stride] = t.value()
		if t.isLone() {
			lone.Add(j)
		}
	}
}

// fillCells sets the cells of at most cellTimes panes from a time on, which have their values. It uses r as scratch.
func (a *sums) fillCells(r *stripe, panes []Pane, first int, order []int32) {
	for key, group := range order {
		if !a.hasTotals(int(group)) && !a.firsts.hasRow(int(group)) {
			continue
		}
		for j := range panes {
			cell, lone, present := a.cellAt(r, int(group), first+j)
			switch p := &panes[j]; {
			case !present:
			case cell != nil && !p.Has(key): // Prometheus drops a group of both floats and histograms, and warns.
				r.cells[j] = appendCell(r.cells[j], key, cell)
				if lone {
					p.ownMarks().lone.Add(key)
				}
			case a.onUndecided != nil:
				a.onUndecided(int(group), first+j)
			default:
				p.undecided = true
			}
		}
	}
	for j := range panes {
		if len(r.cells[j]) > 0 {
			panes[j].cells, r.cells[j] = slices.Clone(r.cells[j]), r.cells[j][:0]
		}
	}
}

// cellAt returns the payload of a group's histogram at a time, or nil if that is undecided. It may be in the memory of r.
func (a *sums) cellAt(r *stripe, group, at int) (payload []byte, lone, present bool) {
	payload = a.firsts.at(group, at)
	if payload != nil || !a.hasTotals(group) {
		return payload, true, payload != nil
	}
	total := &a.histograms[group][at]
	if !total.begun || total.undecided {
		return nil, false, total.begun
	}
	r.payload = a.appendTotal(r.payload[:0], total, group, at)
	return r.payload, !total.several, true
}
