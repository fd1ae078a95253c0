package pane

import "slices"

// Coverage says which panes of one summary an engine holds complete, and how fresh they are.
// Panes are only ever replaced by fresher ones, so a read that follows it is at least this fresh.
type Coverage struct {
	// Runs are disjoint sets of snapped spans.
	Runs []Run
	// Coarse is disjoint from those. Of its spans, only the panes at multiples of CoarseStep are held.
	// Only Listed reads it: a day of them is 1,440 spans, too many to send with every probe.
	Coarse Run `cbor:",omitzero"`
	// Landings are disjoint, and say when the newest panes were stored. All others were stored before Settled.
	Landings []Landing
	Settled  int64
	// Problem says why panes are missing or not being refreshed, and what to do. It is empty when all is well.
	Problem string
}

// Run is panes that reflect every write acknowledged before AsOf.
type Run struct {
	Spans Spans
	AsOf  int64
}

// Listed returns c with its coarse panes, which are on a grid, among the Runs.
func (c Coverage) Listed(g Grid) Coverage {
	if len(c.Coarse.Spans) > 0 {
		c.Runs, c.Coarse = append(slices.Clip(c.Runs), Run{g.Coarse(c.Coarse.Spans), c.Coarse.AsOf}), Run{}
	}
	return c
}

// Since returns the panes that reflect every write acknowledged before asOf.
func (c Coverage) Since(asOf int64) Spans {
	var spans Spans
	for _, run := range c.Runs {
		if run.AsOf >= asOf {
			spans = spans.Union(run.Spans)
		}
	}
	return spans
}

// AsOf returns how fresh the stalest held pane in spans is. It reports false if none is held.
func (c Coverage) AsOf(spans Spans) (asOf int64, ok bool) {
	for _, run := range c.Runs {
		if len(run.Spans.Intersect(spans)) > 0 && (!ok || run.AsOf < asOf) {
			asOf, ok = run.AsOf, true
		}
	}
	return asOf, ok
}
