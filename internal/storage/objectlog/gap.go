package objectlog

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// GapAfter is how far a sample may be ahead of its record's time. It may be any time behind, as in an import.
const GapAfter = 10 * time.Minute

// unnoticedFor is how long after a loss an agent may still show a position from it, and resend.
const unnoticedFor = plan.AgentsKeepFor

// keptGaps is the number of gaps above which cleared ones are forgotten.
const keptGaps = 256

// Cause is why a log has a gap.
type Cause string

const (
	// Restored means that the store was restored from a backup.
	Restored Cause = "restore"
	// Damaged means that an owner found an object missing or damaged.
	Damaged Cause = "damage"
	// LostEpoch means that a node showed a position that the log, or another of the store, no longer has.
	LostEpoch Cause = "lost_epoch"
	// Replaced means that the store has taken the place of another, which is gone.
	Replaced Cause = "replaced"
)

// Gap says that a log has lost records, or may have. It holds no write up, and stays until it is cleared.
type Gap struct {
	ID     string
	Log    int
	Cause  Cause
	Detail string
	// From and To bound the times of the samples that may be lost, and Written is when the loss was found. All are
	// Unix milliseconds. From is math.MinInt64 if those samples may be of any age.
	From, To, Written int64
	// WholeAt is a moment such that neither this loss nor an unnoticed one took a write that was acknowledged before it.
	// It is 0 if none is known.
	WholeAt int64 `cbor:",omitempty"`
	// BackedUp is when the backup began, if the cause is Restored.
	BackedUp int64 `cbor:",omitempty"`
	// IsDrill says that the restore was only to try the backup.
	IsDrill bool `cbor:",omitempty" json:",omitempty"`
	// LostAt is the time of the record that a node has shown, if the cause is LostEpoch.
	LostAt int64 `cbor:",omitempty"`
	// SharedAt is the LostAt of the other log's gap, if this one was written for that.
	SharedAt int64 `cbor:",omitempty"`
	// Mended says that every known agent has sent back what it has. See SetRoster.
	Mended bool `cbor:",omitempty"`
}

// FoundAt is Written, unless another clock has shown that one to be behind.
func (g Gap) FoundAt() int64 { return max(g.Written, g.To-GapAfter.Milliseconds()) }

// Times words the gap's span for a message, to follow "samples".
func (g Gap) Times() string {
	format := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
	if g.From == math.MinInt64 {
		return "up to " + format(g.To)
	}
	return "from " + format(g.From) + " to " + format(g.To)
}

// PausesRetention reports whether a log of samples deletes none for their age while the gap is open.
// The log has gone back to an earlier state, so its retention may be one that an admin has since lengthened.
func (g Gap) PausesRetention() bool {
	return g.Log != Catalog && (g.Cause == Restored || g.Cause == LostEpoch)
}

// storedGap is a gap as records and manifests hold it.
type storedGap struct {
	Gap
	// Nonce identifies an epoch: the lost one if the cause is LostEpoch, and the first after it for a restore.
	Nonce uint64 `cbor:",omitempty"`
	// FoundIn is the nonce of the epoch that wrote the gap, if the cause is LostEpoch. Each log of samples is known to
	// have found a setback at SharedUntil or later. Release 0.5.0 drops both.
	FoundIn     uint64 `cbor:",omitempty"`
	SharedUntil int64  `cbor:",omitempty"`
	// Stranded is the segments that followed a damaged one. They are kept until the gap is cleared.
	Stranded []segmentRange `cbor:",omitempty"`
	// ClearedAt is the Seq of the record that cleared the gap, or 0.
	ClearedAt uint64    `cbor:",omitempty"`
	Roster    Roster    `cbor:",omitzero"`
	Displaced Displaced `cbor:",omitzero"`
}

// queuedGap is a gap whose record is not durable yet. Heads show it already, in case the disk is full.
type queuedGap struct {
	storedGap
	pending *Pending
}

// segmentRange is the segments of an epoch whose numbers are from First to Last.
type segmentRange struct{ Epoch, First, Last uint64 }

func rangesOf(segments segmentKeys) []segmentRange {
	var ranges []segmentRange
	for _, s := range segments {
		if len(ranges) == 0 || ranges[len(ranges)-1].Epoch != s.name.Epoch {
			ranges = append(ranges, segmentRange{Epoch: s.name.Epoch, First: s.name.Number})
		}
		ranges[len(ranges)-1].Last = s.name.Number
	}
	return ranges
}

// newGap returns a gap for whatever was written until now, or until a record's time if that is later.
func newGap(log int, cause Cause, detail string, written int64) *storedGap {
	now := time.Now().UnixMilli()
	return &storedGap{Gap: Gap{
		ID:      randomHex(6),
		Log:     log,
		Cause:   cause,
		Detail:  detail,
		From:    math.MinInt64,
		To:      max(written, now) + GapAfter.Milliseconds(),
		Written: now,
	}}
}

// extendRestoreGap has the first owner of a restored log end the gap by its own clock, since the restore's may have been behind.
func (l *Log) extendRestoreGap(taken *manifest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := gapIndex(l.gaps, taken.Epochs[len(taken.Epochs)-1].Gap)
	if index < 0 || l.gaps[index].Cause != Restored {
		return
	}
	l.gaps = slices.Clone(l.gaps) // Manifests share the slice.
	l.gaps[index].To = max(l.gaps[index].To, time.Now().Add(GapAfter).UnixMilli())
}

// keeps reports whether a segment must stay for the gap's sake.
func (g storedGap) keeps(n name) bool {
	return g.ClearedAt == 0 && slices.ContainsFunc(g.Stranded, func(r segmentRange) bool {
		return r.Epoch == n.Epoch && r.First <= n.Number && n.Number <= r.Last
	})
}

// explains reports whether the gap already stands for the loss of a record. It does not if a copy of the store has gone
// on writing that epoch past the gap's end.
func (g storedGap) explains(lost RecordID) bool {
	if g.Cause == Restored {
		// The time alone would let a clock that was ahead hide a later loss.
		return lineageOf(lost.Nonce) != lineageOf(g.Nonce) && lost.Time <= g.Written
	}
	return g.Cause == LostEpoch && g.Nonce == lost.Nonce && lost.Time <= g.To
}

func gapIndex(gaps []storedGap, id string) int {
	return slices.IndexFunc(gaps, func(g storedGap) bool { return g.ID == id })
}

// openGaps must be called with l.mu held.
func (l *Log) openGaps() []Gap {
	var open []Gap
	for _, g := range l.gaps {
		if g.ClearedAt == 0 {
			open = append(open, g.Gap)
		}
	}
	for _, g := range l.newGaps {
		open = append(open, g.Gap)
	}
	return open
}

// OpenGaps returns the gaps that Applied would.
func (l *Log) OpenGaps() []Gap {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.openGaps()
}

// AllGaps returns the durable gaps, cleared or not.
func (l *Log) AllGaps() (all []Gap) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range l.gaps {
		all = append(all, g.Gap)
	}
	return all
}

// IsRepair reports whether WriteGap has written it. A gap for lost records ends after it was written.
func (g Gap) IsRepair() bool { return g.Cause == Damaged && g.To < g.Written+GapAfter.Milliseconds() }

// Repairs returns the gaps that WriteGap has written, cleared or not. No position shows those losses.
func (l *Log) Repairs() (repairs []Gap) {
	for _, g := range l.AllGaps() {
		if g.IsRepair() {
			repairs = append(repairs, g)
		}
	}
	return repairs
}

// recordLoss returns once the log has a durable gap for a record that it lacks.
func (l *Log) recordLoss(ctx context.Context, lost RecordID, needsNoGap func(RecordID) bool) error {
	pending, err := l.enqueueLoss(lost, needsNoGap)
	if pending == nil {
		return err
	}
	_, err = pending.Wait(ctx)
	return err
}

// enqueueLoss returns the gap's record, or nil if that is durable already.
func (l *Log) enqueueLoss(lost RecordID, needsNoGap func(RecordID) bool) (*Pending, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.manifest.hasGapForDisowned(lost) || needsNoGap(lost) {
		return nil, nil
	}
	pending, found := l.findGapRecord(func(g storedGap) bool { return g.explains(lost) })
	if found {
		return pending, nil
	}
	return l.enqueueGap(l.gapForLost(l.manifest, lost))
}

// gapForLost returns the gap for a record that the log lacks.
func (l *Log) gapForLost(m *manifest, lost RecordID) *storedGap {
	written := time.UnixMilli(lost.Time).UTC().Format(time.RFC3339)
	gap := newGap(l.number, LostEpoch, "the log lacks a record that it acknowledged at "+written, lost.Time)
	gap.Nonce = lost.Nonce
	gap.LostAt = lost.Time
	gap.WholeAt = m.wholeAt(m.sharedUntil(lost))
	return gap
}

// wholeAt returns the WholeAt of a loss that began at some moment. The log may have had another that nobody has shown yet:
// any epoch may have lost its end. So the result is no later than the start of an epoch that ended within unnoticedFor before.
func (m *manifest) wholeAt(moment int64) int64 {
	for i, next := range m.Epochs[1:] {
		if next.ID.Time >= moment-unnoticedFor.Milliseconds() {
			return min(moment, m.Epochs[i].ID.Time)
		}
	}
	return moment
}

// sharedUntil returns a moment up to which the log has the history of a record that it lacks.
// A manifest does not say when an epoch ended, so that is the start of the last one which both have.
func (m *manifest) sharedUntil(lost RecordID) (moment int64) {
	for _, epoch := range m.Epochs {
		if epoch.ID.Nonce == lost.Nonce {
			return epoch.ID.Time
		}
		if epoch.ID.Seq >= lost.Seq || epoch.ID.Time >= lost.Time {
			break
		}
		moment = epoch.ID.Time
	}
	return moment
}

// NoteReplacement returns once the log has a durable gap for all that a former store had. It writes only one, for good.
func (l *Log) NoteReplacement(ctx context.Context) error {
	pending, err := l.enqueueReplacement()
	if pending == nil {
		return err
	}
	_, err = pending.Wait(ctx)
	return err
}

// enqueueReplacement returns the gap's record, or nil if that is durable already.
func (l *Log) enqueueReplacement() (*Pending, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	pending, found := l.findGapRecord(func(g storedGap) bool { return g.Cause == Replaced })
	if found {
		return pending, nil
	}
	return l.enqueueGap(newGap(l.number, Replaced, "this store has taken the place of one that is gone", 0))
}

// findGapRecord reports whether any gap passes a test, and returns its record unless that is durable. It must be called with l.mu held.
func (l *Log) findGapRecord(test func(storedGap) bool) (_ *Pending, found bool) {
	if slices.ContainsFunc(l.gaps, test) {
		return nil, true
	}
	for _, queued := range l.newGaps {
		if test(queued.storedGap) {
			return queued.pending, true
		}
	}
	return nil, false
}

// WriteGap records that the Machine has lost the samples from one time to another, in Unix milliseconds, with an object
// of its own. The log still contains every position. Call it before the checkpoint that drops the object.
func (l *Log) WriteGap(ctx context.Context, detail string, from, to int64) error {
	gap := newGap(l.number, Damaged, strings.ToValidUTF8(detail, "?"), 0)
	gap.From, gap.To = from, to
	l.mu.Lock()
	gap.WholeAt = l.manifest.wholeAt(max(from, GapAfter.Milliseconds()) - GapAfter.Milliseconds())
	pending, err := l.enqueueGap(gap)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	_, err = pending.Wait(ctx)
	return err
}

// enqueueGap must be called with l.mu held.
func (l *Log) enqueueGap(gap *storedGap) (*Pending, error) {
	if gap.Cause == LostEpoch {
		gap.FoundIn = l.manifest.Epochs[len(l.manifest.Epochs)-1].ID.Nonce
	}
	pending, err := l.enqueue(entry{kind: gapEntry, data: mustMarshal(gap)})
	if err != nil {
		return nil, err
	}
	l.newGaps = append(l.newGaps, queuedGap{storedGap: *gap, pending: pending})
	l.reportGap(gap.Gap)
	return pending, nil
}

func (l *Log) reportGap(g Gap) {
	l.options.Logger.Error("The log has lost records.", "gap", g.ID, "cause", g.Cause, "detail", g.Detail)
}

// applyGap may meet a gap that the manifest has already, since that holds the gaps up to its head.
func (l *Log) applyGap(id RecordID, data []byte) error {
	var gap storedGap
	err := wire.Decoder.Unmarshal(data, &gap)
	if err != nil {
		return err
	}
	l.mu.Lock()
	if gapIndex(l.gaps, gap.ID) < 0 {
		l.gaps = append(slices.Clip(l.gaps), gap)
	}
	l.newGaps = slices.DeleteFunc(l.newGaps, func(g queuedGap) bool { return g.ID == gap.ID })
	l.mu.Unlock()
	l.sweepWanted.Send() // A sweep copies new gaps to a manifest, where the loss of one segment cannot hide them.
	return l.machine.Apply(Record{ID: id, Gap: &gap.Gap})
}

func (l *Log) applyClear(id RecordID, gapID string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index := gapIndex(l.gaps, gapID); index >= 0 {
		l.gaps = slices.Clone(l.gaps) // Manifests share the slice.
		l.gaps[index].ClearedAt = id.Seq
		l.gaps[index].Roster = Roster{}
		l.gaps[index].Displaced = Displaced{}
	}
}

// dropClearedGaps drops the oldest cleared gaps, if there are many, and no replay can meet their records again. It must be
// called with l.mu held.
func (l *Log) dropClearedGaps() {
	surplus := len(l.gaps) - keptGaps
	var kept []storedGap
	for _, g := range l.gaps {
		if surplus > 0 && g.ClearedAt != 0 && g.ClearedAt <= l.manifest.Base.Seq {
			surplus--
			continue
		}
		kept = append(kept, g)
	}
	l.gaps = kept
}

func (l *Log) findGap(id string) (storedGap, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := gapIndex(l.gaps, id)
	if index < 0 {
		return storedGap{}, fmt.Errorf("%w: %q", ErrNoGap, id)
	}
	return l.gaps[index], nil
}

// ClearGap takes a gap out of the log's heads, for good. Clearing it again is harmless.
func (l *Log) ClearGap(ctx context.Context, id string) error {
	err := l.barrier(ctx)
	if err != nil {
		return err
	}
	gap, err := l.findGap(id)
	if err != nil || gap.ClearedAt != 0 {
		return err
	}
	l.mu.Lock()
	pending, err := l.enqueue(entry{kind: clearEntry, data: []byte(id)})
	l.mu.Unlock()
	if err != nil {
		return err
	}
	_, err = pending.Wait(ctx)
	return err
}

// Salvage yields, in order, the data of the whole records that followed the damage for which a gap stands. They are no
// longer in the log, and the caller may append them again. They are kept until the gap is cleared. An error ends it.
func (l *Log) Salvage(ctx context.Context, gapID string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		gap, err := l.findGap(gapID)
		if err != nil {
			yield(nil, err)
			return
		}
		listed, err := listSegments(ctx, l.objects)
		if err != nil {
			yield(nil, err)
			return
		}
		for next := range fetchSegments(ctx, l.objects, listed.filter(gap.keeps)) {
			if isLost(next.err) {
				continue
			}
			if next.err != nil {
				yield(nil, next.err)
				return
			}
			for _, e := range next.segment.entries {
				if e.kind == dataEntry && !yield(e.data, nil) {
					return
				}
			}
		}
	}
}
