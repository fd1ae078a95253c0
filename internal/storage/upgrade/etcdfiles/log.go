package etcdfiles

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
)

// These are field numbers in the messages Record, Metadata, Entry and Snapshot of etcd's log.
const (
	recordKind, recordSum, recordData           = 1, 2, 3
	metadataMember                              = 1
	entryKind, entryTerm, entryIndex, entryData = 1, 2, 3, 4
	snapshotIndex                               = 1
)

// The kinds of record that matter here.
const metadataRecord, entryRecord, sumRecord, snapshotRecord = 1, 2, 4, 5

const (
	headerBytes = 8
	sectorBytes = 512
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errTorn    = errors.New("a record was not written to its end")
)

// raftLog is what a member has logged.
type raftLog struct {
	member uint64
	// entries rise by index.
	entries []entry
	// snapshot is the index of the newest one.
	snapshot uint64
	// sum is the checksum of all records so far.
	sum uint32
}

type entry struct {
	term, index uint64
	// request is nil for a change of members.
	request []byte
}

func readLog(dir string) (*raftLog, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(f os.DirEntry) bool { return filepath.Ext(f.Name()) != ".wal" })
	if len(files) == 0 {
		return nil, fmt.Errorf("%s has no log", dir)
	}
	log := &raftLog{}
	for i, file := range files {
		path := filepath.Join(dir, file.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		err = log.addFile(data)
		// A last record that a loss of power has torn was never acknowledged.
		if errors.Is(err, errTorn) && i == len(files)-1 {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return log, nil
}

func (l *raftLog) addFile(data []byte) error {
	for offset := 0; len(data)-offset >= headerBytes; {
		header := binary.LittleEndian.Uint64(data[offset:])
		if header == 0 { // The rest is space that was set aside.
			return nil
		}
		size, padding := header&(1<<56-1), header>>56&7
		start := offset + headerBytes
		if size+padding > uint64(len(data)-start) {
			return errTorn
		}
		offset = start + int(size+padding)
		err := l.addRecord(data[start : start+int(size)])
		if err != nil && hasEmptySector(data, start, offset) {
			return errTorn
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasEmptySector reports whether a part of data that lies in one sector is all zeros, which is how etcd tells a torn write from damage.
func hasEmptySector(data []byte, start, end int) bool {
	for start < end {
		next := min(end, start+sectorBytes-start%sectorBytes)
		if slices.Max(data[start:next]) == 0 {
			return true
		}
		start = next
	}
	return false
}

func (l *raftLog) addRecord(encoded []byte) error {
	var p parser
	record := p.parse(encoded)
	kind, data, stated := record.number(recordKind), record.bytes(recordData), uint32(record.number(recordSum))
	if kind == sumRecord { // It begins a file, whose predecessor may have been deleted.
		l.sum = stated
		return p.err
	}
	l.sum = crc32.Update(l.sum, castagnoli, data)
	if p.err != nil || l.sum != stated {
		return errors.New("a record is damaged")
	}
	body := p.parse(data)
	switch kind {
	case metadataRecord:
		l.member = body.number(metadataMember)
	case snapshotRecord:
		l.snapshot = max(l.snapshot, body.number(snapshotIndex))
	case entryRecord:
		l.addEntry(body)
	}
	return p.err
}

// addEntry drops the entries that a new leader has overruled with this one.
func (l *raftLog) addEntry(body message) {
	e := entry{term: body.number(entryTerm), index: body.number(entryIndex)}
	if body.number(entryKind) == 0 {
		e.request = body.bytes(entryData)
	}
	kept := len(l.entries)
	for kept > 0 && l.entries[kept-1].index >= e.index {
		kept--
	}
	l.entries = append(l.entries[:kept], e)
}
