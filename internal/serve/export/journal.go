package export

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// journalBytes is the size past which the ledger is saved whole, and its journal begins again.
const journalBytes = 128 << 20

// journal has the additions to the ledger since that was saved. It is safe for concurrent use.
//
//	length (4 bytes, big-endian) | CRC-32C of the body (4 bytes, big-endian) | CBOR journalRecord, and so on
type journal struct {
	dir durable.Dir

	mu sync.Mutex
	// file is nil until the first record.
	file durable.File
	size int64
	// known has the sets that the file has spelt out.
	known    map[setHash]bool
	unsynced bool
	// incomplete means that the file lacks an addition. Only saving the ledger mends that.
	incomplete bool
}

// journalRecord is what the receiver took in one request.
type journalRecord struct {
	Source uint64
	// Times has the set of series at each time, and Sets the members of those that no earlier record has.
	Times map[int64]setHash
	Sets  map[setHash][]seriesHash `cbor:",omitempty"`
}

func (j *journal) append(source plan.Source, taken map[int64][]seriesHash) {
	if len(taken) == 0 {
		return
	}
	record := journalRecord{Source: momentOf(source, 0).Source, Times: map[int64]setHash{}}
	for at, members := range taken {
		record.Times[at] = hashOf(members)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.incomplete = j.incomplete || j.write(record, taken) != nil
}

func (j *journal) write(record journalRecord, taken map[int64][]seriesHash) (err error) {
	if j.file == nil {
		j.file, err = j.dir.Create(journalFile)
		if err != nil {
			j.file = nil
			return err
		}
		j.known = map[setHash]bool{}
	}
	record.Sets = map[setHash][]seriesHash{}
	for at, set := range record.Times {
		if !j.known[set] {
			record.Sets[set] = taken[at]
			j.known[set] = true
		}
	}
	body, err := cbor.Marshal(record)
	if err != nil {
		return err
	}
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	frame = binary.BigEndian.AppendUint32(frame, durable.Checksum(body))
	written, err := j.file.WriteAt(append(frame, body...), j.size)
	j.size += int64(written)
	j.unsynced = true
	return err
}

// sync reports whether the journal still serves. If not, the ledger must be saved.
func (j *journal) sync() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.unsynced && j.file.Sync() != nil {
		j.incomplete = true
	}
	j.unsynced = false
	return !j.incomplete && j.size < journalBytes
}

// reset must follow once the ledger is saved.
func (j *journal) reset() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	err := removeIfThere(j.dir, journalFile)
	j.file, j.size, j.unsynced = nil, 0, false
	j.incomplete = err != nil
	return err
}

// replay adds to a ledger what an earlier run has journaled, up to the first record that is torn.
func (j *journal) replay(into *ledger) error {
	data, err := durable.ReadFile(j.dir, journalFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	j.incomplete = true
	if err != nil {
		return err
	}
	var order []moment
	members, sets := map[setHash][]seriesHash{}, map[moment][]setHash{}
	for record, rest, ok := cutRecord(data); ok; record, rest, ok = cutRecord(rest) {
		for set, hashes := range record.Sets {
			members[set] = hashes
		}
		for t, set := range record.Times {
			at := moment{record.Source, t}
			if sets[at] == nil {
				order = append(order, at)
			}
			sets[at] = append(sets[at], set)
		}
	}
	for _, at := range order {
		var all [][]seriesHash
		for _, set := range sets[at] {
			all = append(all, members[set])
		}
		into.add(at, slices.Concat(all...))
	}
	return nil
}

func cutRecord(data []byte) (record journalRecord, rest []byte, ok bool) {
	const headerBytes = 8
	if len(data) < headerBytes {
		return record, nil, false
	}
	length, checksum, rest := int(binary.BigEndian.Uint32(data)), binary.BigEndian.Uint32(data[4:]), data[headerBytes:]
	if length > len(rest) || durable.Checksum(rest[:length]) != checksum {
		return record, nil, false
	}
	err := wire.Decoder.Unmarshal(rest[:length], &record)
	return record, rest[length:], err == nil
}
