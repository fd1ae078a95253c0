package objectlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

// manifestCopies is how often each manifest is stored. It is the one object whose loss would cost the whole log.
const manifestCopies = 2

// manifest describes a log: its checkpoint, and which segments follow that. It is never changed once it is written, and
// its successor shares its slices.
type manifest struct {
	Name name `cbor:"1,keyasint"`
	// Epochs is the epochs that have records, oldest first. Each ends where the next starts. The last is Name's.
	Epochs []epochStart `cbor:"2,keyasint"`
	// Head is the last record when the manifest was written. More may follow.
	Head RecordID `cbor:"3,keyasint"`

	// Base is the last record that the checkpoint reflects.
	Base RecordID `cbor:"4,keyasint"`
	// Resume is the number of the first segment with a record after Base.
	Resume  uint64            `cbor:"5,keyasint"`
	State   []byte            `cbor:"6,keyasint"`
	Folders map[string][]file `cbor:"7,keyasint"`

	// Pages and then Digests hold the digests of the segments up to Base, oldest first.
	Pages   []page   `cbor:"8,keyasint"`
	Digests []digest `cbor:"9,keyasint"`

	Gaps []storedGap `cbor:"10,keyasint"`

	// readIn is the version of the object that it was decoded from. Only a backup needs it.
	readIn byte
}

// epochStart is the first record of an epoch.
type epochStart struct {
	Epoch uint64   `cbor:"1,keyasint"`
	ID    RecordID `cbor:"2,keyasint"`
	// Gap is the id of the gap that the epoch began with, if any.
	Gap string `cbor:"4,keyasint,omitempty"`
	// DisownsFrom, unless it is 0, is a Seq from which the log lacks every record before this epoch. See PartialLoad.
	DisownsFrom uint64 `cbor:"5,keyasint,omitempty"`
}

// lineageMask is the bits of an epoch's nonce that stay the same from one restore to the next.
const lineageMask uint64 = 0xffff << 48

func lineageOf(nonce uint64) uint64 { return nonce & lineageMask }

// nextEpoch returns the first manifest of an epoch, which ends the log before it at m.Head.
func (m *manifest) nextEpoch(epoch uint64, gap *storedGap) *manifest {
	id := RecordID{Seq: m.Head.Seq + 1, Nonce: eraAfter(m.Gaps) | randomUint64()&^eraMask, Time: time.Now().UnixMilli()}
	if gap != nil && gap.Cause == Restored {
		gap.Nonce = id.Nonce
	} else {
		id.Nonce = lineageOf(m.Head.Nonce) | id.Nonce&^lineageMask
	}
	if gap != nil && gap.Cause == LostEpoch {
		gap.FoundIn = id.Nonce
	}
	chained := binary.BigEndian.AppendUint64(nil, m.Head.Digest)
	id.Digest = xxhash.Sum64(binary.BigEndian.AppendUint64(chained, id.Nonce))
	start := epochStart{Epoch: epoch, ID: id}

	next := *m
	next.Name = name{Epoch: epoch}
	next.Head = id
	if m.Head.Seq == m.Base.Seq {
		next.Resume = id.Seq // If the checkpoint fell within a segment, the rest of that is lost.
	}
	if gap != nil {
		start.Gap = gap.ID
		next.Gaps = append(slices.Clip(m.Gaps), *gap)
	}
	reached := m.Epochs[:m.epochIndex(m.Head.Seq)+1]
	next.Epochs = append(slices.Clip(reached), start)
	return &next
}

// epochIndex returns the index of the epoch that a Seq falls in, or -1 if it is before them all.
func (m *manifest) epochIndex(seq uint64) int {
	index, found := slices.BinarySearchFunc(m.Epochs, seq, func(e epochStart, seq uint64) int { return cmp.Compare(e.ID.Seq, seq) })
	if found {
		return index
	}
	return index - 1
}

// reaches reports whether a record is at or before the manifest's head, in the same history.
func (m *manifest) reaches(id RecordID) bool {
	epoch := m.epochIndex(id.Seq)
	return id.Seq <= m.Head.Seq && epoch >= 0 && m.Epochs[epoch].ID.Nonce == id.Nonce
}

// hasSegment reports whether a segment is part of the log, and has records after the checkpoint.
func (m *manifest) hasSegment(n name) bool {
	index, found := slices.BinarySearchFunc(m.Epochs, n.Epoch, func(e epochStart, epoch uint64) int { return cmp.Compare(e.Epoch, epoch) })
	if !found || n.Number < m.Resume {
		return false
	}
	return index == len(m.Epochs)-1 || n.Number < m.Epochs[index+1].ID.Seq
}

func (m *manifest) hasFolder(n name) bool {
	_, named := m.Folders[n.String()+"/"]
	return named
}

// startSegment presents the start of an epoch as a segment of one record.
func (m *manifest) startSegment(start epochStart) *segment {
	only := entry{kind: startEntry}
	if index := gapIndex(m.Gaps, start.Gap); index >= 0 {
		only = entry{kind: gapEntry, data: mustMarshal(m.Gaps[index])}
	}
	id := start.ID
	return &segment{nonce: id.Nonce, first: id.Seq, time: id.Time, digest: id.Digest, entries: []entry{only}}
}

// write stores every copy of the manifest. It works on a full folder, since nothing can be read or freed without it.
func (m *manifest) write(ctx context.Context, objects bucket.Bucket) error {
	object := encode(manifestMagic, m)
	// What a manifest replaces is soon deleted, so it must be known to be readable.
	_, err := decodeManifest(object, m.Name)
	if err != nil {
		return fmt.Errorf("the manifest would be unreadable: %w", err)
	}
	var group errgroup.Group
	for index := range manifestCopies {
		group.Go(func() error {
			return create(bucket.WithReserve(ctx), objects, copyKey(manifestDir, m.Name, index), object)
		})
	}
	return group.Wait()
}

func decodeManifest(object []byte, n name) (*manifest, error) {
	m, err := decode[manifest](manifestMagic, object)
	if err != nil {
		return nil, err
	}
	if m.Name != n || !m.valid() {
		return nil, fmt.Errorf("%w: malformed manifest", ErrDamaged)
	}
	m.readIn = object[len(manifestMagic)]
	return m, nil
}

func (m *manifest) valid() bool {
	if len(m.Epochs) == 0 {
		return false
	}
	for i, e := range m.Epochs[1:] {
		if e.Epoch <= m.Epochs[i].Epoch || e.ID.Seq <= m.Epochs[i].ID.Seq {
			return false
		}
	}
	last := m.Epochs[len(m.Epochs)-1]
	return last.Epoch == m.Name.Epoch && last.ID.Seq <= m.Head.Seq && m.Base.Seq <= m.Head.Seq
}

// newestManifest returns the log's newest manifest. It never falls back on an older one, whose objects may be deleted.
// It does not read again the one that is known, which may be nil.
func newestManifest(ctx context.Context, objects bucket.Bucket, known *manifest) (m *manifest, err error) {
	// A running owner may replace the manifest between a listing and a read.
	for range attempts {
		m, err = readNewestManifest(ctx, objects, known)
		if !errors.Is(err, bucket.ErrNotFound) {
			return m, err
		}
	}
	return nil, fmt.Errorf("%w: the log has no manifest that can be read (%s): restore a backup", ErrDamaged, err.Error())
}

func readNewestManifest(ctx context.Context, objects bucket.Bucket, known *manifest) (*manifest, error) {
	newest, err := newestManifestName(ctx, objects)
	if err != nil {
		return nil, err
	}
	if known != nil && known.Name == newest {
		return known, nil
	}
	var losses, failures []error
	for index := range manifestCopies {
		m, err := readManifestCopy(ctx, objects, newest, index)
		switch {
		case err == nil:
			return m, nil
		case isLost(err):
			losses = append(losses, err)
		case errors.Is(err, errUnknownVersion):
			return nil, err
		default:
			failures = append(failures, err)
		}
	}
	return nil, cmp.Or(errors.Join(failures...), errors.Join(losses...))
}

func readManifestCopy(ctx context.Context, objects bucket.Bucket, n name, index int) (*manifest, error) {
	key := copyKey(manifestDir, n, index)
	object, err := read(ctx, objects, key)
	if err != nil {
		return nil, err
	}
	m, err := decodeManifest(object, n)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	return m, nil
}

func newestManifestName(ctx context.Context, objects bucket.Bucket) (name, error) {
	names, err := manifestNames(ctx, objects)
	if err != nil {
		return name{}, err
	}
	if len(names) == 0 {
		return name{}, fmt.Errorf("%s: %w", manifestDir, bucket.ErrNotFound)
	}
	return names[len(names)-1], nil
}

// manifestNames returns those of a log's manifests, oldest first.
func manifestNames(ctx context.Context, objects bucket.Bucket) (names []name, _ error) {
	keys, err := list(ctx, objects, manifestDir)
	for _, key := range keys {
		if _, n, ok := parseKey(key); ok {
			names = append(names, n)
		}
	}
	return slices.Compact(names), err
}
