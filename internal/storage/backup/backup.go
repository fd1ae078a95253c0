// Package backup reads and writes the folder of terrace backup. docs/formats/backup.md has its format.
package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
)

// The files of a backup. It has no StoreFile if the raw store is not the embedded one.
const (
	StoreFile    = "raw.tar"
	CatalogFile  = "catalog.json"
	manifestFile = "backup.json"
)

const version = 1

// Backup is a folder that holds a whole backup.
type Backup struct {
	Version int `json:"version"`
	// Began is a moment before which every acknowledged write is in the backup.
	Began time.Time `json:"began"`
	// Files has the SHA-256 of each file, by name.
	Files map[string]string `json:"files"`

	dir string
}

// Take fills a new folder. fetch opens one of the files, or returns errors.ErrUnsupported if the cluster has no such part.
//
// The store comes first. A change of the catalog is committed before the store hears of it, so the catalog then has all
// that the store's copy knows of, and controllers refuse to serve one that has less.
func Take(dir string, fetch func(file string) (io.ReadCloser, error)) (*Backup, error) {
	b := &Backup{Version: version, Began: time.Now().UTC().Truncate(time.Second), Files: map[string]string{}, dir: dir}
	return b, Fill(dir, func(into string) error {
		for _, name := range []string{StoreFile, CatalogFile} {
			body, err := fetch(name)
			if name == StoreFile && errors.Is(err, errors.ErrUnsupported) {
				continue
			} else if err != nil {
				return err
			}
			sum := sha256.New()
			if err := errors.Join(save(os.OpenFile, filepath.Join(into, name), io.TeeReader(body, sum)), body.Close()); err != nil {
				return fmt.Errorf("copying %s: %w", name, err)
			}
			b.Files[name] = hex.EncodeToString(sum.Sum(nil))
		}
		manifest, err := json.MarshalIndent(b, "", "  ")
		if err != nil {
			return err
		}
		return durable.Replace(filepath.Join(into, manifestFile), manifest, 0o600)
	})
}

// Open checks every file of a backup against its checksum.
func Open(dir string) (*Backup, error) {
	b := &Backup{dir: dir}
	manifest, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err == nil {
		err = json.Unmarshal(manifest, b)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is not a folder from terrace backup: %w", dir, err)
	case b.Version != version:
		return nil, fmt.Errorf("%s is a backup of version %d, and this program reads %d: run the release that made it", dir, b.Version, version)
	}
	for _, name := range []string{CatalogFile, StoreFile} {
		if name == StoreFile && !b.HasStore() {
			continue
		}
		sum := sha256.New()
		if err := b.read(name, func(r io.Reader) error { _, err := io.Copy(sum, r); return err }); err != nil {
			return nil, err
		}
		if hex.EncodeToString(sum.Sum(nil)) != b.Files[name] {
			return nil, fmt.Errorf("%s is damaged or cut short: it does not match its checksum; copy it again, or use another backup", filepath.Join(dir, name))
		}
	}
	return b, nil
}

// HasStore reports whether the backup has the embedded raw store.
func (b *Backup) HasStore() bool { return b.Files[StoreFile] != "" }

func (b *Backup) read(name string, use func(io.Reader) error) error {
	file, err := os.Open(filepath.Join(b.dir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// unfinished is the folder in which Fill works. It is inside the one to fill, which may be a mount of its own.
const unfinished = ".unfinished"

// Fill has a function make the contents of a folder that is empty or missing, and moves them in only once it has succeeded.
func Fill(dir string, write func(into string) error) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("%s is not empty: it has %s. Give a new folder, or move this one aside", dir, entry.Name())
		}
	}
	work := filepath.Join(dir, unfinished)
	if err := errors.Join(os.MkdirAll(dir, 0o750), os.Mkdir(work, 0o750)); err != nil {
		return err
	}
	defer os.RemoveAll(work)
	if err := write(work); err != nil {
		return err
	}
	err = filepath.WalkDir(work, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return durable.Sync(path)
	})
	if err != nil {
		return err
	}
	if entries, err = os.ReadDir(work); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(work, entry.Name()), filepath.Join(dir, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(durable.Sync(dir), durable.Sync(filepath.Dir(dir)))
}

// save writes and syncs a new file.
func save(open func(string, int, fs.FileMode) (*os.File, error), path string, contents io.Reader) error {
	file, err := open(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, contents)
	return errors.Join(err, file.Sync(), file.Close())
}
