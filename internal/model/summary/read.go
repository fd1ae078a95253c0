package summary

import (
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/native"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/table"
	"github.com/pellucid-freight/terrace/internal/platform/guard"
	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Source has the panes that a read needs, with the mappings from their keys to the read's series.
// It is called from several goroutines.
type Source interface {
	// Pane returns the pane at a grid time.
	Pane(t int64) (Pane, Mapping)
	// Merge calls f with panes or roll-ups that hold each pane of (after, through] once.
	Merge(after, through int64, f func(Pane, Mapping))
	// Undecided reports whether any pane in span is.
	Undecided(span pane.Span) bool
}

const (
	// MaxReadBytes caps the columns that one read makes. Columns shared with stored panes are free.
	MaxReadBytes = 1 << 30
	// batchWork is about how many values are worth a goroutine of their own.
	batchWork = 1 << 16
	// maxReaders caps the goroutines of one read, so that a wide one leaves cores for the others.
	maxReaders = 8
)

// Needs returns the snapped span of the panes that r needs at the grid time t.
func Needs(r plan.Read, t int64) pane.Span {
	span := pane.Span{From: t, To: t}
	if r.Summary.Kind.AcrossTime() {
		span.From = t - r.Window + 1
	}
	return r.Summary.Grid.Snap(span)
}

// reading is one call of Read.
type reading struct {
	plan.Read
	source Source
	out    *table.Table
	// undecided and merges are by step. Each goroutine writes only its own steps, here and in out.
	undecided []bool
	merges    []native.Merges
}

// Read returns the table of r at times, which are grid times in order. The source holds all that Needs
// calls for, and its mappings have already applied r's filters and grouping.
func Read(r plan.Read, series []labels.Labels, times []int64, source Source) (*table.Table, error) {
	rd := reading{r, source, &table.Table{Times: times, Series: series, Values: make([][]float64, len(times))}, make([]bool, len(times)), make([]native.Merges, len(times))}
	rd.out.Terms = make([]table.Terms, len(times))
	rd.out.Lone = make([]table.Rows, len(times))
	if err := guard.Run(rd.fill); err != nil {
		return nil, err
	}
	var undecided []pane.Span
	for i, t := range times {
		rd.out.Merges |= rd.merges[i]
		if rd.undecided[i] {
			undecided = append(undecided, r.Summary.Grid.Snap(pane.Span{From: t, To: t}))
		}
	}
	if !slices.ContainsFunc(rd.out.Terms, func(t table.Terms) bool { return t != table.Terms{} }) {
		rd.out.Terms = nil
	}
	if !slices.ContainsFunc(rd.out.Lone, func(lone table.Rows) bool { return len(lone) > 0 }) {
		rd.out.Lone = nil
	}
	rd.out.Undecided = pane.Set(undecided...)
	return rd.out, nil
}

// fill reads out the panes in the way of their kind.
func (rd *reading) fill() error {
	kind := rd.Summary.Kind
	switch {
	case rd.Summary.Exact:
		return rd.fromCells(rd.exactQuantile)
	case dense(kind):
		return rd.exact()
	case ranked(kind):
		return rd.ranked()
	case kind == plan.Increase:
		return rd.bounded(rd.increases)
	case rd.Partial: // The values of the kinds above merge across partitions. Of any other, only the cells do.
		rd.partialCells()
		return nil
	case kind == plan.Stddev, kind == plan.Stdvar:
		return rd.fromCells(rd.deviation)
	case kind == plan.Quantile:
		return rd.bounded(rd.quantiles)
	case kind == plan.Pooled:
		return rd.bounded(rd.pooled)
	default:
		return invalid("this build cannot read a summary of kind %q", kind)
	}
}

func (rd *reading) checkBytes(bytes int) error {
	if bytes <= MaxReadBytes && rd.Afford != nil {
		return rd.Afford(int64(bytes))
	} else if bytes <= MaxReadBytes {
		return nil
	}
	return wire.Errorf(wire.TooLarge, "reading %d series at %d times needs %d MiB, over the limit of %d: add a filter or use a longer step",
		len(rd.out.Series), len(rd.out.Times), bytes>>20, MaxReadBytes>>20)
}

// CheckReadBytes refuses a read that has already taken more memory than one may.
func CheckReadBytes(bytes int64) error {
	if bytes <= MaxReadBytes {
		return nil
	}
	return wire.Errorf(wire.TooLarge, "the read needs more than the limit of %d MiB: add a filter or use a longer step", MaxReadBytes>>20)
}

// inBatches splits steps among goroutines, given about how many values they must touch in all.
// A panic in one is raised again in the caller, where Read catches it.
func inBatches(steps, work int, read func(from, to int)) {
	batches := min(steps, work/batchWork, maxReaders, runtime.GOMAXPROCS(0))
	if batches <= 1 {
		read(0, steps)
		return
	}
	var group errgroup.Group
	for i := range batches {
		group.Go(func() error {
			return guard.Run(func() error { read(i*steps/batches, (i+1)*steps/batches); return nil })
		})
	}
	if err := group.Wait(); err != nil {
		panic(err)
	}
}

// exact reads the kinds that keep a column.
func (rd *reading) exact() error {
	var work, bytes int
	for _, t := range rd.out.Times {
		p, m := rd.source.Pane(t)
		if !m.Identity {
			work, bytes = work+len(m.To), bytes+8*len(rd.out.Series)
		}
		if len(p.cells) > 0 {
			// A whole number of one byte decodes to eight.
			work, bytes = work+len(p.cells), bytes+8*len(rd.out.Series)+8*len(p.cells)*min(len(rd.out.Series), m.Keys)/max(m.Keys, 1)
			if rd.out.Histograms == nil {
				rd.out.Histograms = make([][]*histogram.FloatHistogram, len(rd.out.Times))
			}
		}
	}
	if err := rd.checkBytes(bytes); err != nil {
		return err
	}
	inBatches(len(rd.out.Times), work, rd.columns)
	return nil
}

func (rd *reading) columns(from, to int) {
	var regroup accumulator
	n := len(rd.out.Series)
	for i := from; i < to; i++ {
		p, m := rd.source.Pane(rd.out.Times[i])
		if m.Merges && !p.undecided {
			if regroup == nil {
				regroup = newAccumulator(rd.Summary, plan.Engine, &meter{})
			}
			regroup.reset()
			regroup.resize(n)
			if regroup.merge(p, m) {
				p, m = regroup.pane(), Mapping{Identity: true}
			} else {
				p = Pane{undecided: true}
			}
		}
		rd.undecided[i] = p.undecided
		if p.undecided {
			continue
		}
		rd.out.Values[i], rd.out.Terms[i] = p.values, p.terms
		rd.out.Lone[i] = m.rows(p.lone())
		if !m.Identity {
			column := absentColumn(n)
			for group, v := range m.values(p.values) {
				column[group] = v
			}
			rd.out.Values[i] = column
		}
		for group, payload := range m.cells(p.cells) {
			if rd.out.Histograms[i] == nil {
				rd.out.Histograms[i] = make([]*histogram.FloatHistogram, n)
			}
			h := new(histogram.FloatHistogram)
			merges := readHistogram(&varint.Reader{Rest: payload}, h)
			rd.out.Histograms[i][group], rd.merges[i] = h, rd.merges[i]|merges
		}
		// The two columns of a time have one length.
		if values := rd.out.Values[i]; len(p.cells) > 0 && rd.out.Histograms[i] != nil && len(values) < n {
			rd.out.Values[i] = slices.Concat(values, absentColumn(n-len(values)))
		}
	}
}

// ranked lists only the series that some step keeps: over a day, many more pass through the top.
func (rd *reading) ranked() error {
	all, position := rd.out.Series, map[int]int{}
	rd.out.Series = nil
	bounded := rd.Summary.Leaders.By == plan.BySketch
	if bounded {
		rd.out.Low, rd.out.High = make([][]float64, len(rd.out.Times)), make([][]float64, len(rd.out.Times))
	}
	bytes := 0
	for i, t := range rd.out.Times {
		p, m := rd.source.Pane(t)
		rd.undecided[i], rd.out.Terms[i] = p.undecided, p.terms
		for series := range m.cells(p.cells) {
			if _, ok := position[series]; !ok {
				position[series], rd.out.Series = len(position), append(rd.out.Series, all[series])
			}
		}
		bytes += 8 * len(position)
		if err := rd.checkBytes(bytes); err != nil {
			return err
		}
		rd.out.Values[i] = absentColumn(len(position))
		if bounded {
			rd.out.Low[i], rd.out.High[i] = absentColumn(len(position)), absentColumn(len(position))
		}
		for series, payload := range m.cells(p.cells) {
			e, row := readEstimate(payload), position[series]
			rd.out.Values[i][row] = e.value
			if bounded {
				rd.out.Low[i][row], rd.out.High[i][row] = e.low, e.high
			}
		}
	}
	return nil
}

// bounded reads the kinds whose values come with an interval.
func (rd *reading) bounded(read func(from, to int)) error {
	steps, n := len(rd.out.Times), len(rd.out.Series)
	if err := rd.checkBytes(3 * 8 * steps * n); err != nil {
		return err
	}
	rd.out.Low, rd.out.High = make([][]float64, steps), make([][]float64, steps)
	work := 0
	for i, t := range rd.out.Times {
		rd.undecided[i] = rd.source.Undecided(Needs(rd.Read, t))
		p, _ := rd.source.Pane(t)
		work += len(p.cells)
	}
	inBatches(len(rd.out.Times), work, read)
	return nil
}

// setColumn fills step i with what estimateOf knows of each series.
func (rd *reading) setColumn(i int, estimateOf func(series int) (estimate, presence)) {
	n := len(rd.out.Series)
	columns := make([]float64, 3*n)
	values, low, high := columns[:n:n], columns[n:2*n:2*n], columns[2*n:]
	for series := range n {
		e, presence := estimateOf(series)
		switch presence {
		case open:
			rd.undecided[i] = true
			return
		case absent:
			e = exactly(table.Absent())
		case present:
		}
		values[series], low[series], high[series] = e.value, e.low, e.high
	}
	rd.out.Values[i], rd.out.Low[i], rd.out.High[i] = values, low, high
}
