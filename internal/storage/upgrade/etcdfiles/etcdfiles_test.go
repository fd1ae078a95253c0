package etcdfiles

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"google.golang.org/protobuf/encoding/protowire"
)

// These tests make the files by hand, to reach rare states. test/system/upgrade reads those of real releases.

func number(tag protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, tag, protowire.VarintType), value)
}

func nested(tag protowire.Number, fields ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, tag, protowire.BytesType), slices.Concat(fields...))
}

// logFile builds one file of a log.
type logFile struct {
	data []byte
	sum  uint32
}

func (f *logFile) add(kind uint64, fields ...[]byte) {
	f.sum = crc32.Update(f.sum, castagnoli, slices.Concat(fields...))
	record := slices.Concat(number(recordKind, kind), number(recordSum, uint64(f.sum)), nested(recordData, fields...))
	header, padding := uint64(len(record)), -len(record)&7
	if padding > 0 {
		header |= uint64(0x80|padding) << 56
	}
	f.data = slices.Concat(binary.LittleEndian.AppendUint64(f.data, header), record, make([]byte, padding))
}

// commit logs a change of the key "head" that was made from a revision. An empty value deletes it.
func (f *logFile) commit(term, index, base uint64, value string) {
	op := nested(opPut, nested(operandKey, []byte("head")), nested(operandValue, []byte(value)))
	if value == "" {
		op = nested(opDelete, nested(operandKey, []byte("head")))
	}
	request := nested(requestTxn, nested(txnCompare, number(compareRevision, base)), nested(txnSuccess, op))
	f.add(entryRecord, number(entryTerm, term), number(entryIndex, index), nested(entryData, request))
}

// folderWith returns a folder whose database has applied entry 10 of term 2, and is at revision 5.
func folderWith(t *testing.T, log []byte) string {
	dir := t.TempDir()
	require.NoError(t, os.MkdirAll(dir+"/member/snap", 0o750))
	require.NoError(t, os.MkdirAll(dir+"/member/wal", 0o750))
	require.NoError(t, os.WriteFile(dir+"/member/wal/0-0.wal", append(log, make([]byte, 4096)...), 0o600))
	pair := func(key, value string) []byte {
		return slices.Concat(nested(pairKey, []byte(key)), number(pairRevision, 5), nested(pairValue, []byte(value)))
	}
	revision := func(sub string) string { return strings.Repeat("0", revisionBytes-1) + sub }
	buckets := map[string]map[string][]byte{
		"meta":    {"consistent_index": binary.BigEndian.AppendUint64(nil, 10), "term": binary.BigEndian.AppendUint64(nil, 2)},
		"members": {"a": {1}, "b": {1}, "c": {1}},
		"key":     {revision("1"): pair("gone", "x"), revision("2t"): pair("gone", ""), revision("3"): pair("head", "saved"), revision("4"): pair(commitKey, "")},
	}
	db, err := bbolt.Open(dir+"/member/snap/db", 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Update(func(tx *bbolt.Tx) error {
		for name, values := range buckets {
			b, err := tx.CreateBucket([]byte(name))
			require.NoError(t, err)
			for key, value := range values {
				require.NoError(t, b.Put([]byte(key), value))
			}
		}
		return nil
	}))
	return dir
}

func TestTheLogIsAppliedAsEtcdWouldApplyIt(t *testing.T) {
	long := strings.Repeat("long", 500)
	for name, c := range map[string]struct {
		log           func(*logFile)
		want, problem string
	}{
		"what the database has is not applied again": {want: "saved", log: func(f *logFile) { f.commit(2, 10, 5, "again") }},
		"the database is behind": {want: "second", log: func(f *logFile) {
			f.commit(2, 11, 5, "first")
			f.add(entryRecord, number(entryTerm, 3), number(entryIndex, 12)) // A new leader's is empty.
			f.commit(3, 13, 6, "second")
		}},
		"a deletion": {log: func(f *logFile) { f.commit(2, 11, 5, "") }},
		"a change from an old revision fails": {want: "first", log: func(f *logFile) {
			f.commit(2, 11, 5, "first")
			f.commit(2, 12, 5, "rival")
		}},
		"a new leader overrules entries": {want: "kept", log: func(f *logFile) {
			f.commit(2, 11, 5, "overruled")
			f.commit(2, 12, 6, "overruled too")
			f.commit(3, 11, 5, "kept")
		}},
		"a snapshot overrules entries": {want: "saved", log: func(f *logFile) { f.commit(1, 11, 5, "overruled") }},
		"the last record is torn": {want: "first", log: func(f *logFile) {
			f.commit(2, 11, 5, "first")
			f.commit(2, 12, 6, long)
			clear(f.data[2*sectorBytes:])
		}},
		"a record is damaged": {problem: "a record is damaged", log: func(f *logFile) {
			f.commit(2, 11, 5, long)
			f.data[100] ^= 1
		}},
		"entries are missing":   {problem: "goes on at 12", log: func(f *logFile) { f.commit(2, 12, 5, "late") }},
		"a snapshot is missing": {problem: "snapshot of entry 20", log: func(f *logFile) { f.add(snapshotRecord, number(snapshotIndex, 20)) }},
	} {
		t.Run(name, func(t *testing.T) {
			var f logFile
			f.add(metadataRecord, number(metadataMember, 7))
			c.log(&f)
			replica, err := Read(folderWith(t, f.data))
			if c.problem != "" {
				require.ErrorContains(t, err, c.problem)
				return
			}
			require.NoError(t, err)
			require.Equal(t, c.want, string(replica.Values["head"]))
			require.NotContains(t, replica.Values, "gone")
			require.Equal(t, uint64(7), replica.ID)
			require.Equal(t, 3, replica.Members)
		})
	}
}

func TestALaterTermWinsOverALongerLog(t *testing.T) {
	require.Positive(t, Compare(&Replica{term: 3, index: 11}, &Replica{term: 2, index: 12}))
	require.Positive(t, Compare(&Replica{term: 3, index: 12}, &Replica{term: 3, index: 11}))
}

func TestADamagedDatabaseIsAnError(t *testing.T) {
	dir := folderWith(t, nil)
	path := filepath.Join(dir, "member", "snap", "db")
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	heads := whole[:2*os.Getpagesize()]
	for _, damaged := range [][]byte{heads, slices.Concat(heads, bytes.Repeat([]byte{0xff}, len(whole)))} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err = Read(dir)
		require.Error(t, err)
	}
}

func FuzzLog(f *testing.F) {
	var seed logFile
	seed.commit(2, 11, 5, "first")
	f.Add(seed.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var log raftLog
		_ = log.addFile(data) // What came before an error is used.
		replica := &Replica{Values: map[string][]byte{}, term: 2, index: 10, revision: 5}
		_ = replica.apply(data)
		_ = replica.catchUp(&log)
		require.GreaterOrEqual(t, replica.index, uint64(10))
	})
}
