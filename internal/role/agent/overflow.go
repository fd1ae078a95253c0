package agent

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Written samples that find no room in the copy go to the overflow, which takes no memory for a source or a series.
// Its files are like the write-ahead log's, and only a resend reads them.

const overflowPrefix = "overflow-"

var errOverflowBroken = errors.New("the disk did not take some samples that had found no room in memory")

// overflow describes those files. It is saved with the holdings.
type overflow struct {
	// Logs has for each log a holding, of which only Journal and Owed are used.
	Logs map[int]*holding `cbor:"1,keyasint,omitempty"`
	// Parts are oldest first.
	Parts []overflowPart `cbor:"2,keyasint,omitempty"`
	// Short has the logs that are owed samples whose files are gone. An entry lasts while its log has an open gap.
	Short map[int]bool `cbor:"3,keyasint,omitempty"`
	// Store is the one whose logs those are.
	Store objectlog.StoreID `cbor:"4,keyasint"`

	// isOpen says that the last part takes more records, and is not synced yet.
	isOpen bool
	// isBroken says that an append or a sync of the open part has failed.
	isBroken bool
}

// overflowPart is the records between two checkpoints. It outlasts its files, so that their loss is noticed.
type overflowPart struct {
	// Its files have the numbers from First to before End.
	First uint64 `cbor:"1,keyasint"`
	End   uint64 `cbor:"2,keyasint"`
	// Records counts those that the files should have.
	Records int   `cbor:"3,keyasint"`
	Bytes   int64 `cbor:"4,keyasint"`
	// Times covers the samples, and Written is the time of the last position.
	Times   pane.Spans `cbor:"5,keyasint"`
	Written int64      `cbor:"6,keyasint"`
}

func (o *overflow) holdingOf(log int) *holding {
	if o.Logs[log] == nil {
		o.Logs[log] = &holding{log: log}
	}
	return o.Logs[log]
}

// resume readies an overflow that was saved, or is empty.
func (o *overflow) resume(layout storeapi.Layout) {
	if o.Logs == nil {
		o.Logs = map[int]*holding{}
	}
	if o.Short == nil {
		o.Short = map[int]bool{}
	}
	maps.DeleteFunc(o.Logs, func(log int, held *holding) bool { return held == nil || log < 0 || log >= layout.Logs })
	for log, held := range o.Logs {
		held.log = log
	}
	if o.Store != layout.Store && len(o.Parts) > 0 {
		o.oweToAll(layout.Logs)
	}
	o.Store = layout.Store
}

// oweToAll is for a store that has replaced the last, and may deal sources to its logs in another way.
func (o *overflow) oweToAll(logs int) {
	var times []pane.Span
	for _, part := range o.Parts {
		times = append(times, part.Times...)
	}
	clear(o.Logs)
	for log := range logs {
		o.holdingOf(log).Owed = coarsen(pane.Set(times...), maxHaveSpans)
	}
}

// end returns the number after that of the last file.
func (o *overflow) end() uint64 {
	if len(o.Parts) == 0 {
		return 0
	}
	return o.Parts[len(o.Parts)-1].End
}

// expire forgets the oldest parts, if they were written before a time and no log may lack them.
func (o *overflow) expire(writtenBefore int64) {
	var inDoubt pane.Spans
	for _, held := range o.Logs {
		inDoubt = inDoubt.Union(held.inDoubt())
	}
	for len(o.Parts) > 0 && o.Parts[0].Written < writtenBefore && len(o.Parts[0].Times.Intersect(inDoubt)) == 0 {
		o.Parts = o.Parts[1:]
	}
	if len(o.Parts) == 0 {
		o.isOpen, o.isBroken = false, false
		clear(o.Logs)
	}
}

// shrinkTo gives up the oldest parts' files until the rest take at most so many bytes. It reports whether it gave up any.
func (o *overflow) shrinkTo(limit int64) (shrunk bool) {
	bytes := o.bytes()
	for i := 0; bytes > limit; i++ {
		bytes -= o.Parts[i].Bytes
		o.Parts[i].Bytes = 0
		shrunk = true
	}
	return shrunk
}

func (o *overflow) bytes() (bytes int64) {
	for _, part := range o.Parts {
		bytes += part.Bytes
	}
	return bytes
}

// needs reports whether a file belongs to a part that has not been given up.
func (o *overflow) needs(number uint64) bool {
	first := slices.IndexFunc(o.Parts, func(part overflowPart) bool { return part.Bytes > 0 })
	return first >= 0 && o.Parts[first].First <= number && number < o.end()
}

// addToOverflow keeps those of a write's series that have receipts. confirms is as for addWritten. The caller holds changing.
//
// It cannot fail, since an agent must start on a full disk. The next checkpoint makes up for a failure.
func (a *Agent) addToOverflow(leftOut []series.Series, receipts []header.Receipt, confirms func(header.Receipt) bool) {
	leftOut = slices.DeleteFunc(leftOut, func(s series.Series) bool { return replica.IsBeat(s.Labels) })
	if len(leftOut) == 0 {
		return
	}
	first, bytesBefore := a.overflow.Next(), a.overflow.Bytes()
	_, err := a.overflow.Append(leftOut, nil)
	_, stats := statsBySource(a.layout.SourceLabels, leftOut)

	a.mu.Lock()
	defer a.mu.Unlock()
	o := &a.holdings.Overflow
	if !o.isOpen {
		o.Parts = append(o.Parts, overflowPart{First: first})
		o.isOpen = true
	}
	part := &o.Parts[len(o.Parts)-1]
	o.isBroken = o.isBroken || err != nil
	part.End = a.overflow.Next()
	part.Records++
	part.Bytes += a.overflow.Bytes() - bytesBefore
	for _, receipt := range receipts {
		spans := stats[receipt.Source].spans()
		if len(spans) == 0 {
			continue
		}
		part.Times = coarsen(part.Times.Union(spans), maxSpans)
		part.Written = max(part.Written, receipt.Position.Time)
		held := o.holdingOf(a.layout.LogOf(receipt.Source))
		held.Journal = held.Journal.extend(entry{Position: receipt.Position, Spans: spans, confirmed: confirms(receipt)})
		a.holdings.Retention.observeSampleTime(spans.Hull().To)
	}
}

// syncOverflow makes the open part durable, and ends it. The caller holds changing.
func (a *Agent) syncOverflow() error {
	a.overflow.Rotate()
	var part overflowPart
	a.mu.Lock()
	o := &a.holdings.Overflow
	if o.isOpen {
		part = o.Parts[len(o.Parts)-1]
	}
	isBroken := o.isBroken
	a.mu.Unlock()
	if isBroken {
		// This call fails either way. It may be for a large write, which the write-ahead log lacks.
		return cmp.Or(a.rewriteOverflow(part), errOverflowBroken)
	}
	err := a.overflow.SyncFiles(part.First, part.End)
	a.mu.Lock()
	defer a.mu.Unlock()
	o.isBroken = err != nil // A second sync would prove nothing.
	o.isOpen = o.isBroken
	return err
}

// rewriteOverflow gives a broken part new files. They have all of the write-ahead log, which does not say what found no room.
func (a *Agent) rewriteOverflow(broken overflowPart) error {
	a.mu.Lock()
	firstWAL := a.holdings.NextWAL
	a.mu.Unlock()
	part := overflowPart{First: a.overflow.Next(), Times: broken.Times, Written: broken.Written}
	err := a.wal.Replay(firstWAL, func(kept []series.Series, receipts []header.Receipt) error {
		part.Records++
		_, err := a.overflow.Append(a.withReceipts(kept, receipts), nil)
		return err
	}, func() {})
	part.End, part.Bytes = a.overflow.Next(), a.overflow.Bytes()
	a.overflow.Rotate()
	if err != nil {
		return errors.Join(err, a.removeOverflowPart(part))
	}
	a.mu.Lock()
	o := &a.holdings.Overflow
	o.Parts[len(o.Parts)-1], o.isBroken = part, false
	for _, held := range o.Logs {
		held.debts++ // A resend that is under way would miss the old files.
	}
	a.mu.Unlock()
	return a.removeOverflowPart(broken)
}

func (a *Agent) removeOverflowPart(part overflowPart) error {
	return a.overflow.RemoveUnless(func(number uint64) bool { return number < part.First || number >= part.End })
}

// withReceipts drops the series of a write whose logs did not answer.
func (a *Agent) withReceipts(all []series.Series, receipts []header.Receipt) []series.Series {
	answered := map[plan.Source]bool{}
	for _, receipt := range receipts {
		answered[receipt.Source] = true
	}
	return slices.DeleteFunc(all, func(s series.Series) bool { return !answered[a.layout.SourceLabels.Of(s.Labels)] })
}

// trimOverflow keeps the overflow within the disk budget, and halves it if the disk is nearly full. The caller holds changing.
func (a *Agent) trimOverflow() {
	nearlyFull := a.opts.Disk.NearlyFull()
	a.mu.Lock()
	limit := a.holdings.Overflow.bytes()
	if nearlyFull {
		limit = max(limit/2, disk.LargeWALBytes)
	}
	if a.opts.DiskBudget > 0 {
		limit = min(limit, a.opts.DiskBudget)
	}
	shrunk := a.holdings.Overflow.shrinkTo(limit)
	a.mu.Unlock()
	if shrunk {
		a.opts.Log.Warn("samples that found no room in memory have outgrown their disk space, so the agent can no longer resend the oldest; " +
			"raise --max-memory or --disk, or free some space")
	}
	_ = a.removeUnneededOverflow() // The next checkpoint tries again.
}

// removeUnneededOverflow deletes the files that the holdings do not count on. The caller holds changing.
func (a *Agent) removeUnneededOverflow() error {
	a.mu.Lock()
	described := overflow{Parts: slices.Clone(a.holdings.Overflow.Parts)}
	a.mu.Unlock()
	return a.overflow.RemoveUnless(described.needs)
}

// openOverflow goes back to the files that were last saved. The write-ahead log has the rest. The caller holds changing.
func (a *Agent) openOverflow() error {
	a.mu.Lock()
	a.overflow.ResumeAt(a.holdings.Overflow.end())
	a.mu.Unlock()
	return a.removeUnneededOverflow()
}
