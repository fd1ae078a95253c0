package summary

// maxSliding is the most series for which a read keeps a sketch each.
const maxSliding = 8192

// quantileReader reads quantiles one series at a time: it sorts the cells of some panes by series, and folds each
// series' cells in the same sketch. That sketch soon has all the buckets in use, so nothing is allocated or moved.
type quantileReader struct {
	payloads [][][]byte
	scratch  *sketches
}

func (rd *reading) newSketches(n int) *sketches {
	a := &sketches{meter: &meter{}, scale: rd.Summary.Scale}
	a.resize(n)
	return a
}

func (rd *reading) newQuantileReader() *quantileReader {
	return &quantileReader{make([][][]byte, len(rd.out.Series)), rd.newSketches(1)}
}

func (g *quantileReader) add(p Pane, m Mapping) {
	for series, payload := range m.cells(p.cells) {
		g.payloads[series] = append(g.payloads[series], payload)
	}
}

// take returns a series' quantile, and forgets its cells.
func (g *quantileReader) take(series int, q float64) (estimate, presence) {
	payloads, bytes := g.payloads[series], 0
	if len(payloads) == 0 {
		return estimate{}, absent
	}
	for _, payload := range payloads {
		bytes += len(payload)
	}
	if bins := g.scratch.groups[0]; len(bins) > 32*bytes {
		g.scratch.groups[0] = bins[:0] // cheaper to start again than to scan so many empty buckets
	}
	g.scratch.reset()
	for _, payload := range payloads {
		g.scratch.addPayload(0, payload, 1)
	}
	g.payloads[series] = payloads[:0]
	return g.scratch.groups[0].quantile(q, g.scratch.scale)
}

// setQuantiles reads out one step. A graph's steps are shared among cores, so only an instant shares its series.
func (rd *reading) setQuantiles(i int, g *quantileReader) {
	if len(rd.out.Times) > 1 {
		rd.setColumn(i, func(series int) (estimate, presence) { return g.take(series, rd.Quantile) })
		return
	}
	work := 0
	for _, payloads := range g.payloads {
		for _, payload := range payloads {
			work += len(payload)
		}
	}
	estimates, presences := make([]estimate, len(g.payloads)), make([]presence, len(g.payloads))
	inBatches(len(g.payloads), work, func(from, to int) {
		own := quantileReader{g.payloads, rd.newSketches(1)}
		for series := from; series < to; series++ {
			estimates[series], presences[series] = own.take(series, rd.Quantile)
		}
	})
	rd.setColumn(i, func(series int) (estimate, presence) { return estimates[series], presences[series] })
}

func (rd *reading) quantiles(from, to int) {
	g := rd.newQuantileReader()
	for i := from; i < to; i++ {
		if !rd.undecided[i] {
			g.add(rd.source.Pane(rd.out.Times[i]))
			rd.setQuantiles(i, g)
		}
	}
}

func (rd *reading) pooled(from, to int) {
	times := rd.out.Times
	for i := from; i < to; i++ {
		rd.undecided[i] = rd.undecided[i] || !rd.Summary.Grid.Has(times[i]-rd.Window)
	}
	if steps := int64(to - from); steps > 4 && len(rd.out.Series) <= maxSliding && 4*(times[to-1]-times[from]) < steps*rd.Window {
		rd.slide(from, to)
		return
	}
	g := rd.newQuantileReader()
	for i := from; i < to; i++ {
		if !rd.undecided[i] {
			rd.source.Merge(times[i]-rd.Window, times[i], g.add)
			rd.setQuantiles(i, g)
		}
	}
}

// slide moves one sketch a series along steps whose windows overlap: it adds the panes that enter the window,
// and subtracts those that leave.
func (rd *reading) slide(from, to int) {
	a := rd.newSketches(len(rd.out.Series))
	add := func(p Pane, m Mapping) { a.mergeSigned(p, m, 1) }
	subtract := func(p Pane, m Mapping) { a.mergeSigned(p, m, -1) }
	held := -1 // the step whose window a holds
	for i := from; i < to; i++ {
		if rd.undecided[i] {
			continue
		}
		if t := rd.out.Times[i]; held >= 0 && 2*(t-rd.out.Times[held]) < rd.Window {
			last := rd.out.Times[held]
			rd.source.Merge(last, t, add)
			rd.source.Merge(last-rd.Window, t-rd.Window, subtract)
		} else {
			a.reset()
			rd.source.Merge(t-rd.Window, t, add)
		}
		held = i
		rd.setColumn(i, func(series int) (estimate, presence) { return a.groups[series].quantile(rd.Quantile, a.scale) })
	}
}
