package raw

import (
	"context"
	"errors"
	"math"
	"reflect"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"go.uber.org/atomic"
)

// window decides how old a sample may be, to be taken in order and to be taken at all.
//
// The TSDB measures both from its newest sample. One marker from a clock that was 2 hours ahead would send all
// live samples down the late path for an hour, and one from 3 days ahead would have them refused as too old.
// So they are measured from the present: the newest sample, or the store's settled time if that is earlier.
type window struct {
	head *tsdb.Head
	// latest is clock.settled.
	latest func() int64

	mu sync.Mutex
	// floor is the oldest time that is taken in order. It never falls: a series may have late samples below it
	// that follow its newest one in order, and the TSDB would take a second value for their times.
	floor int64
	// yields is set while floor follows the newest sample, as the TSDB's own does.
	yields bool
}

const inOrderWindow = tsdb.DefaultBlockDuration / 2

// newWindow is called once the late samples of earlier runs are in blocks.
func newWindow(db *tsdb.DB, latest func() int64) *window {
	w := &window{head: db.Head(), latest: latest, floor: math.MinInt64}
	if own, ok := w.head.AppendableMinValidTime(); ok {
		for _, block := range db.Blocks() {
			w.floor = max(w.floor, min(block.MaxTime(), own))
		}
	}
	return w
}

// advance returns the present and the floor. Both are math.MinInt64 while the head is empty.
func (w *window) advance() (present, floor int64) {
	latest := w.latest()
	w.mu.Lock()
	defer w.mu.Unlock()
	newest := w.head.MaxTime()
	present = min(newest, latest)
	if !w.yields {
		newest = present
	}
	if newest > math.MinInt64+inOrderWindow {
		w.floor = max(w.floor, newest-inOrderWindow)
	}
	return present, w.floor
}

// appender begins a transaction, and returns its floor. The caller holds the stripes of its series until it has ended.
//
// The TSDB has no option for the two limits, so they are set in its private fields. Should a later version
// lack those, it applies its own limits, and a test fails.
func (w *window) appender(ctx context.Context) (_ storage.AppenderV2, floor int64) {
	app := w.head.AppenderV2(ctx)
	present, floor := w.advance()
	if present == w.head.MaxTime() {
		return app, floor
	}
	newest, inOrderFrom := private[int64](reflect.ValueOf(app), "headMaxt"), private[int64](reflect.ValueOf(app), "minValidTime")
	if truncated := private[atomic.Int64](reflect.ValueOf(w.head), "minValidTime"); newest != nil && inOrderFrom != nil && truncated != nil {
		*newest, *inOrderFrom = min(*newest, present), max(floor, truncated.Load())
	}
	return app, floor
}

// raise has the floor follow a cut that was above it.
func (w *window) raise(floor int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.floor = max(w.floor, floor)
}

// hasBlockToCut reports whether the head's oldest block of time lies wholly below the floor.
func (w *window) hasBlockToCut() bool {
	present, _ := w.advance()
	return w.head.MinTime() <= present && present-w.head.MinTime() > tsdb.DefaultBlockDuration+inOrderWindow
}

// prepareCut is called before the head's samples up to a time move to a block, and done afterwards.
//
// The TSDB then raises the head's oldest time to that of the oldest sample left, and would lose an older one that
// is committed at that moment. Nearly always a sample is left below the floor. If not, the TSDB's own floor applies meanwhile.
func (w *window) prepareCut(ctx context.Context, through int64) (done func(), err error) {
	_, floor := w.advance()
	anchored, err := w.holdsSample(ctx, through+1, floor)
	yield := func(yields bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.yields = yields
	}
	yield(!anchored)
	return func() { yield(false) }, err
}

func (w *window) holdsSample(ctx context.Context, from, to int64) (bool, error) {
	q, err := tsdb.NewBlockQuerier(tsdb.NewRangeHead(w.head, from, to), from, to)
	if err != nil {
		return false, err
	}
	set, found := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "", "")), false
	for !found && set.Next() {
		found = set.At().Iterator(nil).Next() != chunkenc.ValNone
	}
	return found, errors.Join(set.Err(), q.Close())
}

// private returns the address of a field of the struct that owner points to, or nil if it has none of that name and type.
func private[T any](owner reflect.Value, name string) *T {
	value := reflect.Indirect(owner)
	if value.Kind() != reflect.Struct {
		return nil
	}
	field := value.FieldByName(name)
	if !field.CanAddr() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}
