package blockimport

import (
	"context"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/blocks"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog"
)

const (
	// maxSenders is how many batches are read and sent at once, if there are as many cores.
	maxSenders = 8
	maxAhead   = 10 * time.Minute
)

// Store is where an import goes: a running store, or one that this process has opened.
type Store struct {
	Logs         int
	SourceLabels plan.SourceLabels
	// Retention is 0 if the store keeps everything.
	Retention time.Duration
	// Room is nil if it is not known.
	Room *Room
	// Samples has the stored series, in any number of parts.
	Samples []storage.Queryable
	// Import is samplelog's ImportBatch at a log's owner. It is called concurrently.
	Import func(ctx context.Context, log int, batch []byte) (Counts, error)
}

// Check fails if the store would delete a part of the import at once, unless Options.From has said where to start.
// A store takes nothing from before what it has deleted, so a longer retention would then come too late.
func (p *Plan) Check(store Store) error {
	if len(p.Blocks) == 0 || store.Retention == 0 || !p.options.From.IsZero() {
		return nil
	}
	oldest, kept := p.Blocks[0].Span.From, time.Now().Add(-store.Retention).UnixMilli()
	if oldest >= kept {
		return nil
	}
	return fmt.Errorf("the blocks go back to %s, and the store keeps only %v; raise that with terrace store retention, or give --from %s",
		timeText(oldest), model.Duration(store.Retention), timeText(kept))
}

// Run imports the blocks, oldest day first. It calls report, unless that is nil, after each step.
// With an error it returns what was done until then.
func (p *Plan) Run(ctx context.Context, store Store, report func(Progress)) (Result, error) {
	err := p.Check(store)
	if err != nil {
		return Result{}, err
	}
	r := &run{
		plan:   p,
		store:  store,
		report: report,
		scheme: replica.Scheme{Replica: p.options.replicaLabels(), Target: p.options.TargetLabels, Source: store.SourceLabels},
		newest: time.Now().Add(maxAhead).UnixMilli(),
	}
	r.paired, err = findPairedSeries(ctx, store)
	if err != nil {
		return Result{}, err
	}
	err = r.checkDoubles(ctx)
	if err != nil {
		return Result{}, err
	}
	err = r.checkRoom(ctx)
	if err != nil {
		return Result{}, err
	}
	for _, s := range p.streams() {
		r.covered = r.covered.Union(s.covered)
	}
	wanted := p.options.span()
	for next := r.firstStartAfter(math.MinInt64); next <= wanted.To; {
		start := blocks.WindowStart(next, blocks.Day)
		day := pane.Span{From: start, To: start + blocks.Day - 1}.Intersect(wanted)
		var err error
		next, err = r.importDay(ctx, day)
		if err != nil {
			return r.result, fmt.Errorf("%w\nAll before %[2]s is imported. Run the import again to go on; --from %[2]s saves comparing those days", err, timeText(day.From))
		}
	}
	return r.result, p.sendMetadata(ctx, store)
}

// sendMetadata gives it to the first log. A look-up asks them all.
func (p *Plan) sendMetadata(ctx context.Context, store Store) error {
	var batch samplelog.Batch
	for i, family := range slices.Sorted(maps.Keys(p.metadata)) {
		for _, variant := range p.metadata[family] {
			batch.Describe(family, variant)
		}
		if batch.Bytes() < batchBytes/16 && i < len(p.metadata)-1 {
			continue
		}
		_, err := store.Import(ctx, 0, batch.Encode())
		if err != nil {
			return fmt.Errorf("all samples are imported, but not the metadata: %w", err)
		}
		batch = samplelog.Batch{}
	}
	return nil
}

// run is one import.
type run struct {
	plan    *Plan
	store   Store
	report  func(Progress)
	scheme  replica.Scheme
	paired  pairedSeries
	newest  int64
	covered pane.Spans

	mu     sync.Mutex
	result Result
	// dayDone is the fraction of the present day that is done.
	dayDone float64
}

func (r *run) firstStartAfter(t int64) int64 {
	i := slices.IndexFunc(r.plan.Blocks, func(block Block) bool { return block.Span.From > t })
	if i < 0 {
		return math.MaxInt64
	}
	return r.plan.Blocks[i].Span.From
}

// importDay returns the earliest time after the day that may have a sample.
func (r *run) importDay(ctx context.Context, day pane.Span) (int64, error) {
	var inputs []*input
	for _, block := range r.plan.Blocks {
		if block.Span.Intersect(day).Empty() {
			continue
		}
		in, err := open(block)
		if err != nil {
			return 0, blockError(block.Dir, err)
		}
		defer in.close()
		inputs = append(inputs, in)
	}
	r.dayDone = 0
	for start := ""; ; {
		page, err := r.list(ctx, inputs, day, start)
		if err != nil {
			return 0, err
		}
		err = r.sendPage(ctx, day, page)
		if err != nil || page.end == "" {
			return min(page.nextTime, r.firstStartAfter(day.To)), err
		}
		start = page.end
	}
}

// sendPage never has two batches of one source under way, since the owner would compare one of them again.
func (r *run) sendPage(ctx context.Context, day pane.Span, page *listing) error {
	senders := min(runtime.GOMAXPROCS(0), maxSenders)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(senders)
	for _, share := range page.shares(senders) {
		s := &sender{
			store:  r.store,
			log:    share[0].log,
			reader: reader{span: day, newest: r.newest},
			beats:  map[string]series.Series{},
			sent:   func(places int, result Result) { r.advance(day, float64(places)/float64(page.dayPlaces), result) },
		}
		group.Go(func() error { return s.sendAll(ctx, share) })
	}
	return group.Wait()
}

// advance records that a fraction of a day is done.
func (r *run) advance(day pane.Span, fraction float64, result Result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.add(result)
	r.dayDone += fraction
	if r.report == nil {
		return
	}
	share := func(span pane.Span) float64 {
		return float64(r.covered.Intersect(pane.Set(span)).Length()) / float64(r.covered.Length())
	}
	before := pane.Span{From: r.covered.Hull().From, To: day.From - 1}
	r.report(Progress{Day: time.UnixMilli(day.From).UTC(), Done: share(before) + r.dayDone*share(day), Counts: r.result.Counts})
}
