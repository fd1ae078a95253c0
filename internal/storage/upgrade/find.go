package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pellucid-freight/terrace/internal/storage/blockimport"
	"github.com/pellucid-freight/terrace/internal/storage/lookup"
	"github.com/pellucid-freight/terrace/internal/storage/upgrade/etcdfiles"
)

// Folders are those of an earlier release's cluster.
type Folders struct {
	// Catalogs are those of etcd, one for each controller.
	Catalogs []string
	// Embedded are those of embedded stores.
	Embedded []string
	// Cortex are one tenant's, in each ingester and each bucket.
	Cortex []string
}

// OnMachine returns the folders of the nodes that terrace up or terrace start keeps in dir.
func OnMachine(dir string) (found Folders, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return found, err
	}
	for _, entry := range entries {
		var files lookup.Files
		found.addNode(&files, filepath.Join(dir, entry.Name()))
		// The folder may hold others' files. A node's own would keep it from starting.
		if files.Err() != nil && !errors.Is(files.Err(), fs.ErrPermission) {
			return found, files.Err()
		}
	}
	return found, nil
}

// Find returns the folders at or below some paths.
func Find(paths []string) (Folders, error) {
	var found Folders
	var files lookup.Files
	searched := map[string]bool{}
	for _, path := range paths {
		path, err := filepath.Abs(path)
		if err != nil {
			return found, err
		}
		err = found.search(&files, path, searched)
		err = cmp.Or(files.Err(), err)
		if err != nil {
			return found, err
		}
	}
	for _, dir := range found.Cortex {
		if filepath.Base(dir) != filepath.Base(found.Cortex[0]) {
			return found, fmt.Errorf("%s and %s are of different tenants; name only the folders of Terrace's", found.Cortex[0], dir)
		}
	}
	return found, nil
}

// addNode reports whether dir is the data folder of a controller or an embedded store.
func (f *Folders) addNode(files *lookup.Files, dir string) bool {
	catalog := filepath.Join(dir, "etcd")
	switch {
	case etcdfiles.Is(files, catalog):
		f.Catalogs = append(f.Catalogs, catalog)
	case blockimport.IsEmbedded(files, dir):
		f.Embedded = append(f.Embedded, dir)
	default:
		return false
	}
	return true
}

// search follows symbolic links, and takes no folder twice.
func (f *Folders) search(files *lookup.Files, dir string, searched map[string]bool) error {
	resolved, err := filepath.EvalSymlinks(dir)
	if err != nil || searched[resolved] {
		return err
	}
	searched[resolved] = true
	if f.addNode(files, dir) {
		return nil
	}
	if etcdfiles.Is(files, dir) {
		if filepath.Ext(dir) == "" { // A controller renamed those that it gave up.
			f.Catalogs = append(f.Catalogs, dir)
		}
		return nil
	}
	below, err := subfolders(files, dir)
	if err != nil {
		return err
	}
	if slices.Contains(below, filepath.Join(dir, "wal")) || slices.ContainsFunc(below, func(path string) bool { return isWholeBlock(files, path) }) {
		f.Cortex = append(f.Cortex, dir)
		return nil
	}
	// The other folders of a replica of Cortex have only copies, and parts of blocks.
	ingester := filepath.Join(dir, "tsdb")
	if slices.Contains(below, ingester) {
		below = slices.DeleteFunc(below, func(path string) bool { return filepath.Base(path) == "sync" || filepath.Base(path) == "compactor" })
	}
	for _, path := range below {
		err := f.search(files, path, searched)
		if err != nil {
			return err
		}
	}
	return nil
}

// isWholeBlock is false for a block of a new store, which has checksums.
func isWholeBlock(files *lookup.Files, dir string) bool {
	return files.Exists(dir, "meta.json") && files.Exists(dir, "index") && !files.Exists(dir, "checksums")
}

func subfolders(files *lookup.Files, dir string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if entry.Name() != "lost+found" && files.IsDir(path) {
			paths = append(paths, path)
		}
	}
	return paths, err
}
