package engine

import (
	"errors"
	"os"
	"path/filepath"
)

// All of an engine's files are derived from the catalog.
const catalogFile, checkpointFile, columnsFolder = "catalog", "checkpoint", "columns"

// Forsake deletes them from the folder of a stopped engine.
func Forsake(dir string) (err error) {
	for _, name := range []string{checkpointFile, catalogFile, columnsFolder} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	return err
}
