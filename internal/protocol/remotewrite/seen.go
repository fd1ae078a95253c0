package remotewrite

import (
	"encoding/binary"
	"hash/maphash"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/encoding/protowire"
)

// seenLabels has the valid labels of recent requests, by 128 bits of a hash of how they were sent. A sender repeats its
// series, and checking and building their labels is most of decoding. journal/decisions/values-alone.md has the figures.
type seenLabels struct {
	// It takes no more labels past maxBytes.
	maxBytes int

	// mu is held for a whole request. One that finds it taken does without.
	mu      sync.Mutex
	byKey   map[labelsKey]checkedLabels
	bytes   int
	since   time.Time
	scratch []byte
}

// labelsKey has random seeds and is never stored, so nobody can arrange a collision.
type labelsKey [2]uint64

var labelsSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func keyOf(sent []byte) labelsKey {
	return labelsKey{maphash.Bytes(labelsSeeds[0], sent), maphash.Bytes(labelsSeeds[1], sent)}
}

type checkedLabels struct {
	labels labels.Labels
	// size is what they count towards a request's limit.
	size int
}

const (
	seenEntryBytes = 64
	// It starts again after seenFor, since series end.
	seenFor = 10 * time.Minute
)

// tryLock reports whether the caller now holds mu.
func (s *seenLabels) tryLock() bool {
	if s == nil || !s.mu.TryLock() {
		return false
	}
	if time.Since(s.since) > seenFor {
		s.byKey = map[labelsKey]checkedLabels{}
		s.bytes = 0
		s.since = time.Now()
	}
	return true
}

func (s *seenLabels) add(key labelsKey, checked checkedLabels) {
	if s.bytes < s.maxBytes {
		s.bytes += seenEntryBytes + checked.size
		s.byKey[key] = checked
	}
}

// keyOfPairs is for version 2.0, whose references mean something else in each request. It reports false for long labels.
func (s *seenLabels) keyOfPairs(pairs []labels.Label) (labelsKey, bool) {
	const longest = 4 << 10
	spelled := append(s.scratch[:0], 0) // No fields of version 1.0 begin so.
	for _, l := range pairs {
		if len(spelled)+len(l.Name)+len(l.Value) > longest {
			return labelsKey{}, false
		}
		spelled = binary.LittleEndian.AppendUint32(spelled, uint32(len(l.Name)<<16|len(l.Value)))
		spelled = append(append(spelled, l.Name...), l.Value...)
	}
	s.scratch = spelled
	return keyOf(spelled), true
}

// splitLabels divides a series of version 1.0 into its fields of labels and the rest. The first is empty unless all
// labels come before all else, and each field has a length, as from every known sender.
func splitLabels(message []byte) (sent, rest []byte) {
	const labelsTag = byte(labelsField<<3 | protowire.BytesType)
	end := 0
	for at := 0; at < len(message); {
		tag := message[at]
		length, n := binary.Uvarint(message[at+1:])
		if tag&0x87 != byte(protowire.BytesType) || n <= 0 || length > uint64(len(message)-at-1-n) || tag == labelsTag && at != end {
			return nil, message
		}
		at += 1 + n + int(length)
		if tag == labelsTag {
			end = at
		}
	}
	return message[:end], message[end:]
}

// labelsLookup is what seenLabels has said of the series that is being decoded.
type labelsLookup struct {
	checkedLabels
	key           labelsKey
	hasKey, found bool
}

func (s *seenLabels) lookUp(key labelsKey, hasKey bool) labelsLookup {
	checked, found := s.byKey[key]
	return labelsLookup{checked, key, hasKey, found && hasKey}
}

// lookUpSent returns the fields of a series that must still be decoded.
func (d *decoder) lookUpSent(message []byte) (labelsLookup, []byte) {
	if d.seen == nil || d.version != v1 {
		return labelsLookup{}, message
	}
	sent, rest := splitLabels(message)
	r := d.seen.lookUp(keyOf(sent), len(sent) > 0)
	if r.found {
		return r, rest
	}
	return r, message
}

// labelsOnce is labels, unless the same have been checked before.
func (d *decoder) labelsOnce(r labelsLookup) (_ labels.Labels, cause string) {
	if d.seen != nil && d.version == v2 {
		r = d.seen.lookUp(d.seen.keyOfPairs(d.pairs))
	}
	if r.found {
		d.extent.grown += r.size
		return r.labels, ""
	}
	before := d.extent.grown
	built, cause := d.labels()
	if cause == "" && r.hasKey {
		d.seen.add(r.key, checkedLabels{built, d.extent.grown - before})
	}
	return built, cause
}
