package etcdfiles

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// These are field numbers in etcd's message KeyValue.
const pairKey, pairRevision, pairValue = 1, 3, 5

// revisionBytes is the length of a revision as a key. That of a deletion has one more byte.
const revisionBytes = 17

func readDatabase(path string) (_ *Replica, err error) {
	// bbolt maps the file, and meets damage with a panic or a fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("%s is damaged: %v", path, cause)
		}
	}()
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, ErrRunning
	}
	if err != nil {
		return nil, err
	}
	defer db.Close()
	replica := &Replica{Values: map[string][]byte{}}
	return replica, db.View(replica.load)
}

func (r *Replica) load(tx *bbolt.Tx) error {
	meta, keys, members := tx.Bucket([]byte("meta")), tx.Bucket([]byte("key")), tx.Bucket([]byte("members"))
	if meta == nil || keys == nil || members == nil {
		return errors.New("its database is not whole")
	}
	r.index = numberIn(meta, "consistent_index")
	r.term = numberIn(meta, "term")
	r.Members = members.Stats().KeyN
	// The keys are revisions, so a later change follows an earlier one.
	return keys.ForEach(func(revision, encoded []byte) error {
		var p parser
		pair := p.parse(encoded)
		key := string(pair.bytes(pairKey))
		r.Values[key] = bytes.Clone(pair.bytes(pairValue))
		if len(revision) > revisionBytes {
			delete(r.Values, key)
		}
		if key == commitKey {
			r.revision = pair.number(pairRevision)
		}
		return p.err
	})
}

func numberIn(b *bbolt.Bucket, key string) uint64 {
	value := b.Get([]byte(key))
	if len(value) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}
