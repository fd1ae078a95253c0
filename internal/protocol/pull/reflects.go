package pull

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// A pane has every record up to the cursor that it was asked for, and may have later ones. A log can lose those and keep
// the cursor. So panes travel with positions that stand for all their records, and whoever keeps them has those confirmed.

// IsLost reports whether an error says that a log lacks a position, or can no longer check it. Panes that reflect it must go.
func IsLost(err error) bool {
	return wire.Is(err, storeapi.Lacking) || wire.Is(err, storeapi.Forgotten)
}

// ErrorOfVerdict returns nil for objectlog.Contained, and for any other verdict an error that IsLost.
func ErrorOfVerdict(verdict objectlog.Verdict) error {
	switch verdict {
	case objectlog.Contained:
		return nil
	case objectlog.Forgotten:
		return wire.Errorf(storeapi.Forgotten, "%v", verdict.Err())
	default:
		return wire.Errorf(storeapi.Lacking, "%v", verdict.Err())
	}
}

// Confirm checks that positions lie in one history with a cursor. It returns one position for each of their logs, which stands
// for them all. If a log does not contain one, the error IsLost.
func Confirm(ctx context.Context, store *storeapi.Client, through storeapi.Positions, positions []objectlog.Position) ([]objectlog.Position, error) {
	byLog := map[int][]objectlog.Position{}
	for _, position := range positions {
		if !position.IsZero() && position != through[position.Log] {
			byLog[position.Log] = append(byLog[position.Log], position)
		}
	}
	logs := slices.Sorted(maps.Keys(byLog))
	heads := make([]objectlog.Position, len(logs))
	group, ctx := errgroup.WithContext(ctx)
	for i, log := range logs {
		group.Go(func() (err error) {
			heads[i], err = confirmInLog(ctx, store, log, through[log], byLog[log])
			return err
		})
	}
	return heads, group.Wait()
}

// confirmInLog checks each batch against the head that the one before returned, so that all lie in one history.
func confirmInLog(ctx context.Context, store *storeapi.Client, log int, head objectlog.Position, positions []objectlog.Position) (objectlog.Position, error) {
	for batch := range slices.Chunk(positions, storeapi.MaxListed) {
		reply, err := store.Confirm(ctx, log, storeapi.ConfirmRequest{Through: head, Positions: batch})
		if err != nil {
			return head, err
		}
		for _, verdict := range reply.Verdicts {
			err := ErrorOfVerdict(verdict)
			if err != nil {
				return head, fmt.Errorf("%s of the raw store: %w", storeapi.LogName(log), err)
			}
		}
		head = reply.Head
	}
	return head, nil
}

// Reflected is a set of positions that some panes reflect. The zero value is empty. It is safe for concurrent use.
type Reflected struct {
	mu        sync.Mutex
	seen      map[objectlog.Position]bool
	positions []objectlog.Position
}

// Add takes in positions.
func (r *Reflected) Add(positions ...objectlog.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen = map[objectlog.Position]bool{}
	}
	for _, position := range positions {
		if !r.seen[position] {
			r.seen[position] = true
			r.positions = append(r.positions, position)
		}
	}
}

// Positions returns those that have been added so far.
func (r *Reflected) Positions() []objectlog.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.positions)
}
