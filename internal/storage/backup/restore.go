package backup

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// RestoreStore makes the data folder of an embedded raw store.
func (b *Backup) RestoreStore(dir string) error {
	if !b.HasStore() {
		return fmt.Errorf("%s has only the catalog, because its cluster's raw store is not the embedded one", b.dir)
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir) // No name in the archive can lead out of it.
	if err != nil {
		return err
	}
	defer root.Close()
	return b.read(StoreFile, func(r io.Reader) error {
		for archive := tar.NewReader(r); ; {
			header, err := archive.Next()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = root.MkdirAll(path.Dir(header.Name), 0o750)
			}
			if err == nil {
				err = save(root.OpenFile, header.Name, archive)
			}
			if err != nil {
				return fmt.Errorf("unpacking %s: %w", StoreFile, err)
			}
		}
	})
}

// Records are those of the catalog, by key. Each has its own format and checksum.
type Records map[string][]byte

// Seed is a catalog in a controller's data folder. The controller commits it if the replicas have none, and then deletes it.
type Seed struct {
	Records Records `json:"records"`
	// WithStore says that the same backup has the raw store, which may have been restored too.
	WithStore bool `json:"with_store"`
	// Everything says that no other node of the old cluster is left, nor its disk.
	Everything bool `json:"everything"`
}

// SeedFile is the name of a Seed in a controller's data folder.
const SeedFile = "restore.json"

// RestoreCatalog makes the data folder of a controller. See Seed for everything.
func (b *Backup) RestoreCatalog(dir string, everything bool) error {
	seed := Seed{WithStore: b.HasStore(), Everything: everything}
	if err := b.read(CatalogFile, func(r io.Reader) error { return json.NewDecoder(r).Decode(&seed.Records) }); err != nil {
		return fmt.Errorf("reading %s: %w", CatalogFile, err)
	}
	data, err := json.Marshal(seed)
	if err = errors.Join(err, os.MkdirAll(dir, 0o750)); err != nil {
		return err
	}
	return durable.Replace(filepath.Join(dir, SeedFile), data, 0o600)
}

// ReadSeed returns the seed at a path, or nil if there is none.
func ReadSeed(path string) (seed *Seed, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &seed)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read %s; empty the folder, and run terrace restore again: %w", path, err)
	}
	return seed, nil
}
