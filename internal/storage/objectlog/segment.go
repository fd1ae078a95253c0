package objectlog

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/platform/varint"
	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

type entryKind byte

const (
	dataEntry  entryKind = iota // The caller's bytes.
	gapEntry                    // A storedGap in CBOR.
	clearEntry                  // The id of a gap.
	startEntry                  // The start of an epoch that has no gap. Only manifests hold these.
)

// entry is a record as a segment holds it.
type entry struct {
	kind  entryKind
	data  []byte
	local any
}

// segment is the records of one write to the bucket.
type segment struct {
	nonce    uint64
	first    uint64 // The Seq of the first entry.
	previous uint64 // The digest of the record before that.
	time     int64
	entries  []entry
	digest   uint64 // Of the encoded object, so it covers previous.
}

func (s *segment) id(index int) RecordID {
	return RecordID{Seq: s.first + uint64(index), Nonce: s.nonce, Time: s.time, Digest: s.digest}
}

func (s *segment) last() RecordID { return s.id(len(s.entries) - 1) }

// seal returns the segment's object, and sets its digest.
func (s *segment) seal() []byte {
	size := 5 * binary.MaxVarintLen64
	for _, e := range s.entries {
		size += 1 + binary.MaxVarintLen32 + len(e.data)
	}
	object := beginEnvelope(segmentMagic, size)
	object = binary.AppendUvarint(object, s.nonce)
	object = binary.AppendUvarint(object, s.first)
	object = binary.AppendUvarint(object, s.previous)
	object = binary.AppendVarint(object, s.time)
	object = binary.AppendUvarint(object, uint64(len(s.entries)))
	for _, e := range s.entries {
		object = append(object, byte(e.kind))
		object = binary.AppendUvarint(object, uint64(len(e.data)))
		object = append(object, e.data...)
	}
	object = endEnvelope(object)
	s.digest = xxhash.Sum64(object)
	return object
}

// decodeSegment returns a segment whose entries point into object.
func decodeSegment(object []byte) (*segment, error) {
	body, err := openEnvelope(segmentMagic, object)
	if err != nil {
		return nil, err
	}
	reader := varint.Reader{Rest: body}
	s := &segment{digest: xxhash.Sum64(object)}
	s.nonce = reader.Uint()
	s.first = reader.Uint()
	s.previous = reader.Uint()
	s.time = reader.Int()
	for range reader.Count() {
		kind := entryKind(reader.UpTo(int(clearEntry)))
		data := reader.Bytes()
		if reader.Bad {
			break
		}
		s.entries = append(s.entries, entry{kind: kind, data: data[:len(data):len(data)]})
	}
	if !reader.Done() || len(s.entries) == 0 {
		return nil, fmt.Errorf("%w: malformed segment", ErrDamaged)
	}
	return s, nil
}

// segmentCopies is the keys of one segment. Each attempt to write it takes a new key, and several may have landed.
type segmentCopies struct {
	name name
	keys []string
}

// segmentKeys is a listing of segments, by epoch and then by Seq.
type segmentKeys []segmentCopies

// listSegments returns every segment that was written before the call, and leaves out none before the last that it
// returns. One listing could: it is no snapshot, and an owner may still be writing. But an owner writes one segment at
// a time, so all before the end of a first listing are there for a second.
func listSegments(ctx context.Context, objects bucket.Bucket) (segmentKeys, error) {
	first, err := listSegmentsOnce(ctx, objects)
	if err != nil || len(first) == 0 {
		return nil, err
	}
	second, err := listSegmentsOnce(ctx, objects)
	if err != nil {
		return nil, err
	}
	end := first[len(first)-1].name
	return second.filter(func(n name) bool { return n.Epoch < end.Epoch || n.Epoch == end.Epoch && n.Number <= end.Number }), nil
}

func listSegmentsOnce(ctx context.Context, objects bucket.Bucket) (segmentKeys, error) {
	keys, err := list(ctx, objects, segmentDir)
	if err != nil {
		return nil, err
	}
	var segments segmentKeys
	for _, key := range keys {
		_, n, ok := parseKey(key)
		if !ok {
			continue
		}
		if len(segments) == 0 || segments[len(segments)-1].name != n {
			segments = append(segments, segmentCopies{name: n})
		}
		last := &segments[len(segments)-1]
		last.keys = append(last.keys, key)
	}
	return segments, nil
}

func (s segmentKeys) lastEpoch() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].name.Epoch
}

func (s segmentKeys) filter(keep func(name) bool) segmentKeys {
	var kept segmentKeys
	for _, copies := range s {
		if keep(copies.name) {
			kept = append(kept, copies)
		}
	}
	return kept
}
