package collector

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// readHeads returns the head of every log.
func (c *Collector) readHeads(ctx context.Context) ([]header.Head, error) {
	c.unanswered.CompareAndSwap(nil, new(time.Now()))
	heads, err := c.raw.Heads(ctx)
	if err != nil {
		return nil, fmt.Errorf("the raw store does not answer; check that it is up: %w", err)
	}
	c.unanswered.Store(nil)
	return heads, nil
}

// StoreSilence returns how long the store has left calls for its heads unanswered.
func (c *Collector) StoreSilence() time.Duration {
	since := c.unanswered.Load()
	if since == nil {
		return 0
	}
	return time.Since(*since)
}

// GapsOf returns the gaps that no admin has cleared.
func GapsOf(heads []header.Head) (gaps []query.Gap) {
	for _, head := range heads {
		for _, gap := range head.Gaps {
			gaps = append(gaps, query.Gap{Gap: gap})
		}
	}
	return gaps
}

func gapIndex(gaps []query.Gap, id string) int {
	return slices.IndexFunc(gaps, func(gap query.Gap) bool { return gap.ID == id })
}

// noteGaps takes in gaps that are open. Only a complete round can make one mended. The caller holds the lock.
func (c *Collector) noteGaps(open []query.Gap) {
	c.gaps = slices.Clone(c.gaps)
	for _, gap := range open {
		unmended := query.Gap{Gap: gap.Gap}
		unmended.Mended = false
		switch i := gapIndex(c.gaps, gap.ID); {
		case i < 0:
			c.gaps = append(c.gaps, unmended)
		case !gap.Mended || c.gaps[i].Cleared != 0:
			c.gaps[i] = unmended
		}
	}
}

// learnGaps brings the gaps up to date between rounds. The repair of a block gives up samples and keeps every position,
// so a pane can have a hole that is newer than the last round.
func (c *Collector) learnGaps(ctx context.Context) error {
	heads, err := c.readHeads(ctx)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteGaps(GapsOf(heads))
	return nil
}

// noteHeads takes in what weakens answers, whether or not the round then ends. The caller holds the lock.
func (c *Collector) noteHeads(heads []header.Head) {
	c.noteGaps(GapsOf(heads))
	c.forgottenBefore = math.MinInt64
	for _, head := range heads {
		c.forgottenBefore = max(c.forgottenBefore, head.ForgottenBefore)
	}
	for l := range c.ledgers {
		l.forgottenBefore = c.forgottenBefore
	}
}

// closeGaps notes which gaps a complete round has found mended or cleared, and forgets those that no pane is old enough to show.
// Only those that were known before it read the heads can be cleared. The caller holds the lock.
func (c *Collector) closeGaps(known []query.Gap, heads []header.Head) {
	oldest := c.asOf
	for l := range c.ledgers {
		oldest = l.oldest(oldest)
	}
	open := GapsOf(heads)
	var kept []query.Gap
	for _, gap := range c.gaps {
		i := gapIndex(open, gap.ID)
		if gap.Cleared == 0 && slices.Contains(known, gap) && i < 0 {
			gap.Cleared = c.asOf
		}
		isOver := gap.Cleared != 0 || i >= 0 && open[i].Mended
		if isOver && !gap.Mended {
			gap.Mended, gap.MendedAsOf = true, c.asOf
		}
		if gap.Cleared == 0 || oldest < gap.Cleared {
			kept = append(kept, gap)
		}
	}
	c.gaps = kept
}
