package bucket_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/bucket"
)

type inode uint64

// strictDisk stands in for fsync, and keeps only what POSIX promises: a file's content as of its last sync, and a
// directory's names as of its own. One sync in ten fails. Before each, it checks what a power cut would leave.
type strictDisk struct {
	t   *testing.T
	top string

	mu       sync.Mutex
	random   *rand.Rand
	killed   bool // The process dies before its next sync of a directory.
	held     map[inode]bool
	contents map[inode]string
	names    map[inode]map[string]inode
	promised map[string]bool // Keys that must be there, or must be gone.
}

// identify keeps the file open, so that its inode is not used again. It returns 0 for a file that has gone.
func (d *strictDisk) identify(path string) inode {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	info, err := file.Stat()
	require.NoError(d.t, err)
	number := inode(info.Sys().(*syscall.Stat_t).Ino)
	if d.held[number] {
		file.Close()
	} else {
		d.t.Cleanup(func() { file.Close() })
	}
	d.held[number] = true
	return number
}

func (d *strictDisk) sync(file *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.checkPowerCut()
	fails := d.random.IntN(10) == 0
	if fails {
		return syscall.EIO
	}
	content, err := os.ReadFile(file.Name())
	if !errors.Is(err, syscall.EISDIR) {
		d.contents[d.identify(file.Name())] = string(content)
		return err
	}
	if d.killed {
		return syscall.EIO
	}
	entries, err := os.ReadDir(file.Name())
	names := map[string]inode{}
	for _, entry := range entries {
		names[entry.Name()] = d.identify(filepath.Join(file.Name(), entry.Name()))
		if entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), ".") && names[entry.Name()] != 0 {
			assert.NotEmpty(d.t, d.contents[names[entry.Name()]], "%s has a name, and no content", entry.Name())
		}
	}
	d.names[d.identify(file.Name())] = names
	return err
}

func (d *strictDisk) checkPowerCut() {
	top := d.identify(d.top)
	for key, present := range d.promised {
		at := top
		for name := range strings.SplitSeq("data/store/"+key, "/") {
			at = d.names[at][name]
		}
		if survives := d.contents[at] == key; survives != present && !d.t.Failed() {
			d.t.Errorf("whether %s survives a power cut is %v", key, survives)
		}
	}
}

func (d *strictDisk) promise(key string, present bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.promised[key] = present
	d.checkPowerCut()
}

func (d *strictDisk) list(folder *bucket.Folder, prefix string) {
	listed, _ := bucket.ListAll(d.t.Context(), folder, prefix)
	for _, object := range listed {
		d.promise(object.Key, true)
	}
}

// use makes random calls. An object's content is its key, and only those named "brief" are deleted.
func (d *strictDisk) use(folder *bucket.Folder, random *rand.Rand) {
	ctx := d.t.Context()
	for range 12 {
		dir := []string{"", "a/", "a/b/", "c/d/e/"}[random.IntN(4)]
		key := fmt.Sprint(dir, "kept", random.IntN(8))
		var err error
		kind := random.IntN(4)
		switch kind {
		case 0:
			err = bucket.PutBytes(ctx, folder, key, []byte(key))
		case 1:
			err = folder.Create(ctx, key, []byte(key))
		case 2:
			key = fmt.Sprint(dir, "brief", random.Uint64())
			err = errors.Join(folder.Create(ctx, key, []byte(key)), folder.Delete(ctx, key))
		case 3:
			d.list(folder, dir+"kept")
			continue
		}
		if err == nil || errors.Is(err, bucket.ErrExists) {
			d.promise(key, !strings.Contains(key, "brief"))
		}
	}
}

func TestAPowerCutUndoesNothingThatAFolderHasConfirmedOrListed(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			d := &strictDisk{
				t: t, top: t.TempDir(), random: rand.New(rand.NewPCG(seed, 0)),
				held: map[inode]bool{}, contents: map[inode]string{}, names: map[inode]map[string]inode{}, promised: map[string]bool{},
			}
			for process := uint64(1); process <= 3; {
				folder, err := bucket.OpenFolderSyncing(filepath.Join(d.top, "data", "store"), d.sync)
				if err != nil {
					require.ErrorIs(t, err, syscall.EIO)
					continue
				}
				d.list(folder, "a/last")
				var callers sync.WaitGroup
				for caller := range uint64(3) {
					callers.Go(func() { d.use(folder, rand.New(rand.NewPCG(seed, 10*process+caller))) })
				}
				callers.Wait()
				d.killed = true
				last := fmt.Sprint("a/last", process)
				require.Error(t, folder.Create(t.Context(), last, []byte(last)))
				d.killed = false
				require.NoError(t, folder.Close())
				process++
			}
			assert.Greater(t, len(d.promised), 15)
		})
	}
}
