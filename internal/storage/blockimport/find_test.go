package blockimport

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A link to itself makes stat fail as a bad disk does, also for root.
func TestWhatCannotBeLookedAtStopsTheImport(t *testing.T) {
	const block = "01HV5Z8M3Q0000000000000000"
	for name, link := range map[string]struct {
		path, target string
		isServer     bool
	}{
		"a block that fails":            {path: block, target: block},
		"a server's block that fails":   {path: block, target: block, isServer: true},
		"a log that fails":              {path: "wal", target: "wal"},
		"a log that was not copied":     {path: "wal", target: "/no/such/disk/wal"},
		"a mark of deletion that fails": {path: "markers", target: "markers", isServer: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			makeBlock(t, dir, "", floats(`{__name__="m", host="a"}`, 1000, 1))
			if link.isServer {
				require.NoError(t, os.Mkdir(filepath.Join(dir, "wal"), 0o700))
			}
			prepare(t, Options{}, dir)
			require.NoError(t, os.Symlink(link.target, filepath.Join(dir, link.path)))
			_, err := Prepare(t.Context(), []string{dir}, Options{})
			require.ErrorContains(t, err, filepath.Join(dir, link.path))
		})
	}
}
