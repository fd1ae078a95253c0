// Package memdisk is an agent's disk in memory, for tests and simulation. It loses unsynced data in a crash.
package memdisk

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/role/agent/disk"
	"github.com/pellucid-freight/terrace/internal/storage/samples"
)

// ErrCrashed is what a mount returns once its process has crashed.
var ErrCrashed = errors.New("the process has crashed")

// Disk outlives the processes that mount it. It is safe for concurrent use.
type Disk struct {
	mu    sync.Mutex
	life  int
	files map[string]file
	// held is the sample store, and synced what is left of it after a power loss.
	held, synced seriesMap
	note         []byte
	corrupt      bool
}

// file's data is never changed in place, so copies of a disk share it.
type file struct {
	data   []byte
	synced int
	// torn is set once a sync has failed. As on Linux, later syncs succeed and reads show the data, but it is never durable.
	torn bool
}

// New returns an empty disk.
func New() *Disk { return &Disk{files: map[string]file{}, held: seriesMap{}} }

// Snapshot returns a copy of the disk as it is now.
func (d *Disk) Snapshot() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{files: maps.Clone(d.files), held: maps.Clone(d.held), synced: d.synced, note: d.note, corrupt: d.corrupt}
}

// Crash ends every mount, and keeps an arbitrary part of what was not synced of each file. The samples are as they were last synced.
func (d *Disk) Crash(rng *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.life++
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		size := []int{f.synced, len(f.data), f.synced + rng.IntN(len(f.data)-f.synced+1)}[rng.IntN(3)]
		d.files[name] = file{data: f.data[:size], synced: size}
	}
	d.unsync()
}

func (d *Disk) unsync() {
	d.held = seriesMap{}
	maps.Copy(d.held, d.synced)
}

// CorruptSamples makes the sample store fail with samples.ErrCorrupt until it is removed.
func (d *Disk) CorruptSamples() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.corrupt = true
}

// CorruptFile flips one bit of a file.
func (d *Disk) CorruptFile(name string, rng *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.files[name]; len(f.data) > 0 {
		f.data = slices.Clone(f.data)
		f.data[rng.IntN(len(f.data))] ^= 1 << rng.IntN(8)
		d.files[name] = f
	}
}

// Mount returns the disk as one process sees it, until the next Crash. If before is not nil, it is called
// ahead of each change, and may crash the disk, take time, or fail the change.
func (d *Disk) Mount(before func(operation string) error) disk.Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return mount{d, d.life, before}
}

type mount struct {
	*Disk
	life   int
	before func(string) error
}

func (m mount) read(f func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.life != m.Disk.life {
		return ErrCrashed
	}
	return f()
}

func (m mount) change(operation string, f func() error) error {
	if m.before != nil {
		if err := m.before(operation); err != nil {
			return err
		}
	}
	return m.read(f)
}

func (m mount) List() (names []string, err error) {
	err = m.read(func() error {
		names = slices.Sorted(maps.Keys(m.files))
		return nil
	})
	return names, err
}

func (m mount) Read(name string) (data []byte, err error) {
	err = m.read(func() error {
		f, ok := m.files[name]
		data = f.data
		if !ok {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

func (m mount) Append(name string, data []byte) error {
	return m.change("append", func() error {
		f := m.files[name]
		f.data = slices.Concat(f.data, data)
		m.files[name] = f
		return nil
	})
}

func (m mount) Sync(name string) error {
	var failure error
	if m.before != nil {
		failure = m.before("sync")
	}
	return cmp.Or(m.read(func() error {
		f, ok := m.files[name]
		if !ok {
			return fs.ErrNotExist
		}
		f.torn = f.torn || failure != nil
		if !f.torn {
			f.synced = len(f.data)
		}
		m.files[name] = f
		return nil
	}), failure)
}

func (m mount) Replace(name string, data []byte) error {
	return m.change("replace", func() error {
		m.files[name] = file{data: slices.Clone(data), synced: len(data)}
		return nil
	})
}

func (m mount) Remove(name string) error {
	return m.change("remove", func() error {
		delete(m.files, name)
		return nil
	})
}

func (m mount) OpenSamples(sourceLabels plan.SourceLabels) (disk.Samples, error) {
	err := m.read(func() error {
		m.unsync()
		return m.intact()
	})
	if err != nil {
		return nil, err
	}
	return store{m, sourceLabels}, nil
}

func (mount) NearlyFull() bool { return false }

func (m mount) RemoveSamples() error {
	return m.change("remove samples", func() error {
		m.held, m.synced, m.note, m.corrupt = seriesMap{}, nil, nil, false
		return nil
	})
}

func (d *Disk) intact() error {
	if d.corrupt {
		return samples.ErrCorrupt
	}
	return nil
}
