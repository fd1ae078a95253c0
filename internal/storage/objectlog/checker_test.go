package objectlog_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pellucid-freight/terrace/internal/storage/bucket/buckettest"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// tenureID numbers the attempts to take a log, in the order in which they began.
type tenureID int

// promise is a record that an owner has acknowledged, or has shown to a reader.
type promise struct {
	position objectlog.Position
	tenure   tenureID
	// excused is set once a fault of the bucket itself, or a restore, may have taken the record.
	excused atomic.Bool
}

// checker makes the calls of a log's clients, and checks the answers against all that were given before:
//
//   - A record has one content and one predecessor, whichever owner has it.
//   - A read has every record that was acknowledged or shown before it began, unless the bucket has lost that.
//   - An owner says that it contains a position if and only if it has the record.
//   - A gap covers each loss that is known. There is no gap unless the bucket has lost something.
type checker struct {
	t      *testing.T
	writes atomic.Int64

	mu       sync.Mutex
	tenures  tenureID
	promises []*promise
	links    map[objectlog.RecordID][2]item // Each record that was ever seen: its predecessor, and itself.
	excuses  []func(*promise) bool          // One for each loss. They also judge promises that are made later.
	cleared  []objectlog.Gap
}

func newChecker(t *testing.T) *checker {
	return &checker{t: t, links: map[objectlog.RecordID][2]item{}}
}

func (c *checker) broke(format string, args ...any) {
	c.t.Helper()
	if !c.t.Failed() {
		c.t.Errorf("broke a promise: "+format, args...)
	}
}

func (c *checker) beginTenure() tenureID {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tenures++
	return c.tenures
}

func (c *checker) all() []*promise {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.promises)
}

// due returns the promises that any read from now on must keep, unless they are excused meanwhile.
func (c *checker) due() []*promise { return stillDue(c.all()) }

func stillDue(promises []*promise) []*promise {
	return slices.DeleteFunc(slices.Clone(promises), func(p *promise) bool { return p.excused.Load() })
}

func (c *checker) promise(position objectlog.Position, tenure tenureID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &promise{position: position, tenure: tenure}
	p.excused.Store(slices.ContainsFunc(c.excuses, func(applies func(*promise) bool) bool { return applies(p) }))
	c.promises = append(c.promises, p)
}

// excuse adds a loss. The function is called with c.mu held.
func (c *checker) excuse(applies func(*promise) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.excuses = append(c.excuses, applies)
	for _, p := range c.promises {
		if applies(p) {
			p.excused.Store(true)
		}
	}
}

func find(items []item, id objectlog.RecordID) (it item, found bool) {
	index, found := slices.BinarySearchFunc(items, id.Seq, func(it item, seq uint64) int { return cmp.Compare(it.ID.Seq, seq) })
	if !found || items[index].ID != id {
		return item{}, false
	}
	return items[index], true
}

func missing(items []item, promises []*promise) []*promise {
	return slices.DeleteFunc(slices.Clone(promises), func(p *promise) bool {
		_, found := find(items, p.position.RecordID)
		return found
	})
}

// checkState checks what an owner holds, after a call that began when the given promises were due.
func (c *checker) checkState(who string, o *owner, due []*promise) {
	items := o.all()
	for _, p := range stillDue(missing(items, due)) {
		c.broke("%s in epoch %d lacks record %d", who, o.Epoch(), p.position.Seq)
	}
	gaps := o.Applied().Gaps

	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.excuses) == 0 && len(gaps) > 0 {
		c.broke("%s in epoch %d has a gap, though nothing was lost: %s", who, o.Epoch(), gaps[0].Detail)
	}
	var previous item
	for _, it := range items {
		link := [2]item{previous, it}
		if known, seen := c.links[it.ID]; seen && known != link || it.ID.Seq <= previous.ID.Seq {
			c.broke("%s in epoch %d has %v, and another had %v", who, o.Epoch(), link, known)
		}
		c.links[it.ID] = link
		previous = it
	}
}

// checkCovered checks that an owner has a gap for each of some lost records, unless it was cleared.
func (c *checker) checkCovered(o *owner, lost ...*promise) {
	open := o.Applied().Gaps
	c.mu.Lock()
	gaps := slices.Concat(open, c.cleared)
	c.mu.Unlock()
	for _, p := range lost {
		from, to := int64(math.MinInt64), p.position.Time+objectlog.GapAfter.Milliseconds()
		if !slices.ContainsFunc(gaps, func(g objectlog.Gap) bool { return g.From <= from && to <= g.To }) {
			c.broke("no gap of epoch %d covers the lost record %+v: %+v", o.Epoch(), p.position.RecordID, open)
		}
	}
}

func (c *checker) write(ctx context.Context, o *owner, tenure tenureID) error {
	text := fmt.Sprint("write ", c.writes.Add(1))
	due := c.due()
	position, err := o.tryWrite(ctx, text)
	if err != nil {
		return err
	}
	c.promise(position, tenure)
	it, _ := find(o.all(), position.RecordID)
	if it.Text != text {
		c.broke("epoch %d acknowledged %q as record %d, which is %q", o.Epoch(), text, position.Seq, it.Text)
	}
	for _, p := range stillDue(missing(o.all(), due[max(0, len(due)-20):])) {
		c.broke("epoch %d acknowledged a write without record %d", o.Epoch(), p.position.Seq)
	}
	return nil
}

func (c *checker) read(ctx context.Context, o *owner, tenure tenureID) error {
	due := c.due()
	_, err := o.Head(ctx)
	if err != nil {
		return err
	}
	c.checkState("a read", o, due)
	if items := o.all(); len(items) > 0 {
		c.promise(o.Position(items[len(items)-1].ID), tenure)
	}
	return nil
}

func (c *checker) show(ctx context.Context, o *owner, p *promise) error {
	verdicts, err := o.Check(ctx, p.position)
	if err != nil {
		return err
	}
	_, has := find(o.all(), p.position.RecordID)
	switch {
	case verdicts[0] == objectlog.Contained && has:
	case verdicts[0] == objectlog.Lacking && !has && p.excused.Load():
		c.checkCovered(o, p)
	default:
		c.broke("epoch %d answers %v for record %d, and whether it has that is %v", o.Epoch(), verdicts[0].Err(), p.position.Seq, has)
	}
	return nil
}

func (c *checker) clearGaps(ctx context.Context, o *owner, _ tenureID) error {
	for _, gap := range o.Applied().Gaps {
		c.mu.Lock()
		c.cleared = append(c.cleared, gap)
		c.mu.Unlock()
		err := o.ClearGap(ctx, gap.ID)
		if err != nil {
			return err
		}
	}
	return nil
}

// inspect hands check the owner of a bucket that nobody else uses.
func (c *checker) inspect(who string, memory *buckettest.Memory, check func(*owner)) {
	o, err := takeLog(c.t.Context(), memory, 0, objectlog.Options{})
	if errors.Is(err, objectlog.ErrNoStore) && len(memory.Keys("restoring")) > 0 {
		return
	}
	if err != nil {
		c.broke("%s does not open: %v", who, err)
		return
	}
	defer o.Close()
	check(o)
}

// audit checks what a new owner would find if all nodes died now.
func (c *checker) audit(memory *buckettest.Memory) {
	due := c.due()
	c.inspect("a snapshot", memory.Clone(), func(o *owner) { c.checkState("a snapshot", o, due) })
}

// checkBackup restores a backup elsewhere. Its gap must cover whatever it lacks.
func (c *checker) checkBackup(backup *saved) {
	due := c.due()
	place := buckettest.NewMemory()
	_, err := objectlog.Restore(c.t.Context(), backup, place, objectlog.RestoreOptions{})
	if err != nil {
		c.broke("a backup cannot be restored: %v", err)
		return
	}
	c.inspect("a backup", place, func(o *owner) {
		for _, p := range missing(o.all(), backup.due) {
			c.broke("a backup lacks record %d", p.position.Seq)
		}
		c.checkCovered(o, missing(o.all(), due)...)
	})
}

// lostSegment excuses the records from a Seq on, of the owners that may have had the segment. If anything shows that the
// segment was there, a new owner must notice the loss by itself.
func (c *checker) lostSegment(memory *buckettest.Memory, first uint64, shows bool) {
	due, last := c.due(), c.beginTenure()
	c.excuse(func(p *promise) bool { return p.tenure <= last && p.position.Seq >= first })
	if shows {
		c.inspect("a damaged log", memory.Clone(), func(o *owner) { c.checkCovered(o, missing(o.all(), due)...) })
	}
}

// wentBack excuses all promises so far but those that a snapshot keeps.
func (c *checker) wentBack(kept []*promise) {
	last := c.beginTenure()
	c.excuse(func(p *promise) bool { return p.tenure <= last && !slices.Contains(kept, p) })
}

// duringRestore excuses the records that were written before a restore ended, but for those that the backup keeps.
func (c *checker) duringRestore(kept []*promise, restore func()) {
	var ended atomic.Int64
	ended.Store(math.MaxInt64)
	c.excuse(func(p *promise) bool { return p.position.Time <= ended.Load() && !slices.Contains(kept, p) })
	restore()
	ended.Store(time.Now().UnixMilli())
}
