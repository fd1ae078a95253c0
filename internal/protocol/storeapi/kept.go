package storeapi

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// Kept is the positions that some panes may reflect. The zero value has none. It is safe for concurrent use.
type Kept struct {
	mu        sync.Mutex
	positions []objectlog.Position
}

// IsLost reports whether err says that panes must go, since a log lacks a position or can no longer check it.
func IsLost(err error) bool { return wire.Is(err, Lacking) || wire.Is(err, Forgotten) }

// Add keeps positions. It must come before their panes can be read.
func (k *Kept) Add(positions ...objectlog.Position) {
	k.replace(nil, positions)
}

// All returns the positions.
func (k *Kept) All() []objectlog.Position {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.positions)
}

// Clear forgets all positions. It must come after their panes are gone.
func (k *Kept) Clear() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.positions = nil
}

func (k *Kept) replace(old, added []objectlog.Position) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.positions = slices.DeleteFunc(k.positions, func(p objectlog.Position) bool { return slices.Contains(old, p) })
	for _, p := range added {
		if !p.IsZero() && !slices.Contains(k.positions, p) {
			k.positions = append(k.positions, p)
		}
	}
}

// Confirm is ConfirmAll for the kept positions. A few then stand for them all.
func (k *Kept) Confirm(ctx context.Context, store *Client, cut Cut) error {
	asked := k.All()
	heads, err := store.ConfirmAll(ctx, cut, asked)
	if err != nil {
		return err
	}
	k.replace(asked, heads)
	return nil
}

// ConfirmAll checks that each position lies in one history with its log's part of a cut, which has just been read.
// It returns positions that stand for them all. If one does not, IsLost holds for the error.
func (c *Client) ConfirmAll(ctx context.Context, cut Cut, positions []objectlog.Position) ([]objectlog.Position, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	byLog := map[int][]objectlog.Position{}
	for _, p := range positions {
		if p.IsZero() {
			continue
		}
		if p.Store != layout.Store || p.Log < 0 || p.Log >= layout.Logs {
			return nil, wire.Errorf(Lacking, "%v", objectlog.ErrOtherStore)
		}
		byLog[p.Log] = append(byLog[p.Log], p)
	}
	logs := slices.Sorted(maps.Keys(byLog))
	heads := make([][]objectlog.Position, len(logs))
	err = eachLog(logs, func(place, log int) (err error) {
		heads[place], err = c.confirmInLog(ctx, log, cut[log], byLog[log])
		return err
	})
	return slices.Concat(heads...), err
}

func (c *Client) confirmInLog(ctx context.Context, log int, cut objectlog.Position, positions []objectlog.Position) (heads []objectlog.Position, _ error) {
	if !slices.ContainsFunc(positions, func(p objectlog.Position) bool { return p != cut }) {
		return []objectlog.Position{cut}, nil
	}
	for some := range slices.Chunk(positions, MaxListed) {
		reply, err := c.Confirm(ctx, log, ConfirmRequest{Cut: cut, Positions: some})
		if err != nil {
			return nil, err
		}
		if len(reply.Verdicts) != len(some) {
			return nil, wire.Errorf(wire.Invalid, "%s gave %d verdicts on %d positions", LogName(log), len(reply.Verdicts), len(some))
		}
		for _, verdict := range reply.Verdicts {
			if verdict != objectlog.Contained {
				return nil, wire.Errorf(Lacking, "%s: %v", LogName(log), verdict.Err())
			}
		}
		heads = append(heads, reply.Head)
	}
	return heads, nil
}
