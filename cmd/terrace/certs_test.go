package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

func TestARenewalHandsOutNoFolderOfAFormerAuthority(t *testing.T) {
	old := certsCommand{Dir: t.TempDir(), Valid: model.Duration(time.Hour), Nodes: []string{"agent:a"}}
	next := old
	next.Dir = t.TempDir()
	require.NoError(t, old.Run())
	require.NoError(t, next.Run())
	require.NoError(t, old.Run())
	require.NoError(t, os.Rename(filepath.Join(next.Dir, "authority.pem"), filepath.Join(old.Dir, "authority.pem")))
	require.ErrorContains(t, old.Run(), "another authority")
}
