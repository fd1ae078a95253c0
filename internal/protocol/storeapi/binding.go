package storeapi

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// BindingFile is the file in a node's data directory that names its store.
const BindingFile = "store-id"

// Binding keeps a node to the first store that it meets, so that a wrong address cannot mix the data of two.
// The zero value has met none, and remembers only in memory. It is safe for concurrent use.
type Binding struct {
	file        statefile.File[objectlog.StoreID]
	replacement objectlog.StoreID

	mu sync.Mutex
	id objectlog.StoreID
	// successor is like replacement, but is a store that accounts for its own losses.
	successor objectlog.StoreID
}

// LoadBinding returns the binding that a data directory keeps. If replacement is not empty, the node moves to the store
// with that id once it meets it.
//
// A damaged file counts as none, so that the node still starts. Whatever else its disk has from a store is kept with
// positions, which name that store themselves.
func LoadBinding(dir string, replacement objectlog.StoreID) (*Binding, error) {
	file := statefile.File[objectlog.StoreID](filepath.Join(dir, BindingFile))
	id, err := file.Load()
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statefile.ErrDamaged) {
		return nil, fmt.Errorf("cannot tell which raw store this node belongs to: %w", err)
	}
	return &Binding{file: file, replacement: replacement, id: id}, nil
}

// ID returns the id of the node's store, which is empty until it has met one.
func (b *Binding) ID() objectlog.StoreID {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.id
}

// AllowReplacement lets the node move to the store with an id, once it meets it.
func (b *Binding) AllowReplacement(id objectlog.StoreID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.successor = id
}

// Meet returns nil once a store is durably the node's own. Any other store gets wire.OtherStore.
func (b *Binding) Meet(id objectlog.StoreID) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if id == b.id {
		return nil
	}
	if b.id != "" && id != b.replacement && id != b.successor {
		return wire.Errorf(wire.OtherStore, "this node belongs to the raw store %s, and has met the store %s; check its settings, "+
			"or give --replace-store=%s if the first is gone for good", b.id, id, id)
	}
	if b.file != "" {
		err := b.file.Save(id)
		if err != nil {
			return wire.Errorf(wire.Unavailable, "cannot record the raw store's id: %v", err)
		}
	}
	b.id = id
	return nil
}
