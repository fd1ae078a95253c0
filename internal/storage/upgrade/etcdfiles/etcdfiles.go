// Package etcdfiles reads the keys that a stopped controller of an earlier release has in etcd's files.
// It changes no file, and knows only the one kind of transaction that those controllers made.
// docs/formats/earlier-releases.md describes what it reads.
package etcdfiles

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/pellucid-freight/terrace/internal/storage/lookup"
)

// ErrRunning means that a controller is using the files.
var ErrRunning = errors.New("its controller is running")

// commitKey is written by every transaction, on condition that it has the revision which the change was made from.
const commitKey = "commit"

// Replica is what one member of etcd would hold, once it had applied all of its log.
type Replica struct {
	// ID tells the members apart, and Members is how many this one knows of.
	ID      uint64
	Members int
	Values  map[string][]byte

	// term and index are those of the last entry that Values reflects.
	term, index uint64
	// revision is that of commitKey, or 0.
	revision uint64
}

// Compare orders replicas as an election does. The greatest among a majority has every acknowledged change.
func Compare(a, b *Replica) int {
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.index, b.index))
}

// Is reports whether dir is a data folder of etcd.
func Is(files *lookup.Files, dir string) bool { return files.Exists(dir, "member", "wal") }

// Read reads the database in a data folder, and applies what the log has beyond it.
//
// It applies entries that the log does not call committed too. etcd acknowledges a change before it records that.
func Read(dir string) (*Replica, error) {
	replica, err := readDatabase(filepath.Join(dir, "member", "snap", "db"))
	if err != nil {
		return nil, err
	}
	log, err := readLog(filepath.Join(dir, "member", "wal"))
	if err != nil {
		return nil, err
	}
	err = replica.catchUp(log)
	if err != nil {
		return nil, err
	}
	return replica, nil
}

func (r *Replica) catchUp(log *raftLog) error {
	r.ID = log.member
	for _, e := range log.entries {
		// A snapshot from a leader leaves the entries that it overrules in the log.
		if e.index <= r.index || e.term < r.term {
			continue
		}
		if e.index != r.index+1 {
			return fmt.Errorf("its database ends at entry %d, and its log goes on at %d", r.index, e.index)
		}
		err := r.apply(e.request)
		if err != nil {
			return fmt.Errorf("entry %d: %w", e.index, err)
		}
		r.term, r.index = e.term, e.index
	}
	if r.index < log.snapshot {
		return fmt.Errorf("it ends at entry %d, and has recorded a snapshot of entry %d", r.index, log.snapshot)
	}
	return nil
}

// These are field numbers in etcd's messages InternalRaftRequest, TxnRequest, Compare, RequestOp and PutRequest.
const (
	requestTxn                = 6
	txnCompare, txnSuccess    = 1, 2
	compareRevision           = 6
	opPut, opDelete           = 2, 3
	operandKey, operandValue  = 1, 2
	revisionBeforeFirstChange = 1
)

// apply ignores what is no transaction, such as a compaction.
func (r *Replica) apply(request []byte) error {
	var p parser
	txn := p.parse(p.parse(request).bytes(requestTxn))
	base := p.parse(txn.bytes(txnCompare)).number(compareRevision)
	if len(txn) == 0 || base != r.revision {
		return p.err
	}
	r.revision = max(r.revision, revisionBeforeFirstChange) + 1
	for _, encoded := range txn.all(txnSuccess) {
		op := p.parse(encoded)
		put := p.parse(op.bytes(opPut))
		if len(put) > 0 {
			r.Values[string(put.bytes(operandKey))] = put.bytes(operandValue)
			continue
		}
		delete(r.Values, string(p.parse(op.bytes(opDelete)).bytes(operandKey)))
	}
	return p.err
}
