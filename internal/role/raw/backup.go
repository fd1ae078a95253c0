package raw

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"strings"
)

// heldFile is a file as it was at one moment. The store's files are only appended to, replaced or deleted,
// so an open descriptor and a size keep that moment for as long as a copy takes.
type heldFile struct {
	*os.File
	header tar.Header
}

// serveBackup sends a tar archive of what a loss of power at this moment would leave, had all of it been synced.
func (s *store) serveBackup(w http.ResponseWriter, r *http.Request) {
	files, err := s.holdFiles(r.Context())
	defer func() {
		for _, f := range files {
			_ = f.Close() // It was only read.
		}
	}()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/x-tar")
	archive := tar.NewWriter(w)
	for _, f := range files {
		if err = archive.WriteHeader(&f.header); err == nil {
			_, err = io.CopyN(archive, f, f.header.Size)
		}
		if err != nil {
			break
		}
	}
	if err = errors.Join(err, archive.Close()); err != nil {
		s.log.Warn("A backup was cut short", "err", err)
		panic(http.ErrAbortHandler) // so that the client does not take it for whole
	}
}

// holdFiles opens all files that hold data.
//
// No compaction runs meanwhile, since one moves samples from a file that is yet to be listed to one that would be missed.
// Late writes wait too. Their samples and their marker go to different logs, and a copy with only the marker would tell
// an agent that the samples are safe.
func (s *store) holdFiles(ctx context.Context) (files []heldFile, _ error) {
	db, err := s.acquire()
	if err != nil {
		return nil, err
	}
	defer db.users.Done()
	if err := db.compacting.Enter(ctx); err != nil {
		return nil, err
	}
	defer db.compacting.Leave()
	db.lateWrites.Lock()
	defer db.lateWrites.Unlock()
	err = fs.WalkDir(os.DirFS(s.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !holdsData(name) && entry.IsDir():
			return fs.SkipDir
		case !holdsData(name), entry.IsDir():
			return nil
		}
		file, err := os.Open(path.Join(s.dir, name))
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if err != nil {
			return errors.Join(err, file.Close())
		}
		files = append(files, heldFile{file, tar.Header{Name: name, Size: info.Size(), Mode: 0o600, ModTime: info.ModTime()}})
		return nil
	})
	// A log that has failed may be torn before its end.
	return files, errors.Join(err, db.logs.failure())
}

// holdsData leaves out what a start deletes or makes again.
func holdsData(name string) bool {
	switch name {
	case ".", "raw.format", "metadata.json", "tsdb":
		return true
	case "tsdb/chunks_head", "tsdb/held", "tsdb/repair":
		return false
	}
	return strings.HasPrefix(name, "tsdb/") && !strings.Contains(name, ".tmp")
}
