package pane

// Coverage says which panes of one summary an engine holds complete, and how fresh they are.
// Panes are only ever replaced by fresher ones, so a read that follows it is at least this fresh.
type Coverage struct {
	// Runs are disjoint sets of snapped spans.
	Runs []Run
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
