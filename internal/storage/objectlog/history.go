package objectlog

import (
	"cmp"
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// A log checks a position against two things. Its epochs tell every history apart that forked at a change of owner.
// Digests also tell those that forked within an epoch, as when an owner is resumed from a snapshot of its memory.
const (
	// digestRetention is the least time for which digests are kept. Agents keep their samples no longer.
	digestRetention = plan.AgentsKeepFor + time.Hour
	// keptEpochs is the least number of epochs that are kept.
	keptEpochs = 1024
	// pageDigests is how many digests move from the manifest to an object of their own at a time.
	pageDigests = 4096
	cachedPages = 32
)

// span is a segment after the checkpoint.
type span struct {
	first uint64
	last  RecordID
}

func searchSpans(spans []span, seq uint64) int {
	index, _ := slices.BinarySearchFunc(spans, seq, func(s span, seq uint64) int { return cmp.Compare(s.last.Seq, seq) })
	return index
}

// digest is the RecordID.Digest of the records after the previous entry's Last, up to this one's.
type digest struct {
	_     struct{} `cbor:",toarray"`
	Last  uint64
	Value uint64
}

// page names an object that holds the digests of the records from First to Last.
type page struct {
	Name  name   `cbor:"1,keyasint"`
	First uint64 `cbor:"2,keyasint"`
	Last  uint64 `cbor:"3,keyasint"`
	Time  int64  `cbor:"4,keyasint"` // When it was written, which is after all its records were.
}

type pageCache = *lru.Cache[name, []digest]

func newPageCache() pageCache {
	cache, _ := lru.New[name, []digest](cachedPages) // It fails only for a size below 1.
	return cache
}

// Check says of each position whether the log contains it. The Machine has every position that is Contained. Those need
// no look at the fence, so a deposed owner confirms them too. For one that is Lacking, a gap is durable first.
//
// Invariant 6 of docs/design.md: only the owner can say this, since a restored log uses sequence numbers again.
func (l *Log) Check(ctx context.Context, positions ...Position) ([]Verdict, error) {
	return l.check(ctx, positions, l.hasClearedGapFor)
}

// CheckHeld is Check for a caller that holds the records' samples, and will resend those that are lost.
// Readers must wait for that resend, so the cleared gap of a later loss does not stand for them.
func (l *Log) CheckHeld(ctx context.Context, positions ...Position) ([]Verdict, error) {
	return l.check(ctx, positions, func(RecordID) bool { return false })
}

// check calls needsNoGap with l.mu held.
func (l *Log) check(ctx context.Context, positions []Position, needsNoGap func(lost RecordID) bool) ([]Verdict, error) {
	err := l.Err()
	if err != nil {
		return nil, err
	}
	verdicts, err := l.verdictsOf(ctx, positions)
	if err != nil || !slices.Contains(verdicts, Lacking) {
		return verdicts, err
	}
	// The position may be a successor's, or that of a record which is being applied.
	err = l.barrier(ctx)
	if err != nil {
		return nil, err
	}
	verdicts, err = l.verdictsOf(ctx, positions)
	if err != nil {
		return nil, err
	}
	for i, verdict := range verdicts {
		if verdict != Lacking {
			continue
		}
		err := l.recordLoss(ctx, positions[i].RecordID, needsNoGap)
		if err != nil {
			return nil, err
		}
	}
	return verdicts, nil
}

// Contains is Check for one position. It returns nil, the verdict's error, or whatever kept it from telling.
func (l *Log) Contains(ctx context.Context, p Position) error {
	verdicts, err := l.Check(ctx, p)
	if err != nil {
		return err
	}
	return verdicts[0].Err()
}

func (l *Log) verdictsOf(ctx context.Context, positions []Position) ([]Verdict, error) {
	verdicts := make([]Verdict, len(positions))
	for i, p := range positions {
		verdict, err := l.verdictOf(ctx, p)
		if err != nil {
			return nil, err
		}
		verdicts[i] = verdict
	}
	return verdicts, nil
}

func (l *Log) verdictOf(ctx context.Context, p Position) (Verdict, error) {
	switch {
	case p.IsZero():
		return Contained, nil
	case p.Store != l.store.ID():
		return OtherStore, nil
	case !l.store.descriptor.hasSigned(l.number, p):
		return Invalid, nil
	}

	l.mu.Lock()
	m := l.manifest
	tail := l.tail
	head := l.head
	l.mu.Unlock()
	if p.Seq > head.Seq || m.disowns(p.Seq) {
		return Lacking, nil
	}
	epoch := m.epochIndex(p.Seq)
	if epoch >= 0 && m.Epochs[epoch].ID.Nonce != p.Nonce {
		return Lacking, nil
	}
	value, known, err := l.digestAt(ctx, m, tail, p.Seq)
	switch {
	case err != nil:
		return 0, err
	case known && value != p.Digest:
		return Lacking, nil
	case known || epoch >= 0:
		return Contained, nil
	default:
		return Forgotten, nil
	}
}

// digestAt returns the digest of a record up to the head, if that is still known.
func (l *Log) digestAt(ctx context.Context, m *manifest, tail []span, seq uint64) (value uint64, known bool, err error) {
	if seq > m.Base.Seq {
		return tail[searchSpans(tail, seq)].last.Digest, true, nil
	}
	digests := m.Digests
	index, _ := slices.BinarySearchFunc(m.Pages, seq, func(p page, seq uint64) int { return cmp.Compare(p.Last, seq) })
	if index < len(m.Pages) {
		if seq < m.Pages[index].First {
			return 0, false, nil
		}
		digests, err = l.readPage(ctx, m.Pages[index].Name)
		if err != nil {
			return 0, false, err
		}
	}
	index, _ = slices.BinarySearchFunc(digests, seq, func(d digest, seq uint64) int { return cmp.Compare(d.Last, seq) })
	if index == len(digests) {
		return 0, false, nil
	}
	return digests[index].Value, true, nil
}

// readPage returns no digests if the page is lost, which leaves its positions to be checked by their epoch.
func (l *Log) readPage(ctx context.Context, n name) ([]digest, error) {
	cached, found := l.pages.Get(n)
	if found {
		return cached, nil
	}
	digests, err := load[[]digest](ctx, l.objects, historyMagic, historyDir+n.String())
	if isLost(err) {
		l.options.Logger.Warn("A page of digests is lost. No record is affected.", "err", err)
		digests = new([]digest)
	} else if err != nil {
		return nil, err
	}
	l.pages.Add(n, *digests)
	return *digests, nil
}

// advanceBase moves a new manifest's checkpoint to a record of the tail, and keeps the digests that it passes.
func (m *manifest) advanceBase(tail []span, through uint64) {
	index := searchSpans(tail, through)
	m.Digests = slices.Clip(m.Digests)
	for _, s := range tail[:index+1] {
		m.Digests = append(m.Digests, digest{Last: min(s.last.Seq, through), Value: s.last.Digest})
	}
	holder := tail[index]
	m.Base = holder.last
	m.Base.Seq = through
	m.Resume = through + 1
	if through < holder.last.Seq {
		m.Resume = holder.first
	}
}

// compactHistory moves a new manifest's digests to pages, and forgets what is old.
func (l *Log) compactHistory(ctx context.Context, m *manifest) error {
	now := time.Now()
	for ; len(m.Digests) >= pageDigests; m.Digests = m.Digests[pageDigests:] {
		digests := m.Digests[:pageDigests]
		next := page{Name: l.newName(), Last: digests[pageDigests-1].Last, Time: now.UnixMilli()}
		if len(m.Pages) > 0 {
			next.First = m.Pages[len(m.Pages)-1].Last + 1
		}
		err := create(bucket.WithReserve(ctx), l.objects, historyDir+next.Name.String(), encode(historyMagic, digests))
		if err != nil {
			return err
		}
		m.Pages = append(slices.Clip(m.Pages), next)
	}
	// The last page stays, since it says where the manifest's own digests begin.
	for len(m.Pages) > 1 && m.Pages[0].Time < now.Add(-digestRetention).UnixMilli() {
		m.Pages = m.Pages[1:]
	}
	surplus := min(len(m.Epochs)-keptEpochs, m.epochIndex(m.Base.Seq))
	m.Epochs = m.Epochs[max(0, surplus):]
	return nil
}
