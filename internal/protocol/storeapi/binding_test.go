package storeapi

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestANodeWithADamagedBindingStartsAndBindsAgain(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, BindingFile), []byte("TRST\x01 damaged"), 0o600))
	binding, err := LoadBinding(dir, "")
	require.NoError(t, err)
	require.NoError(t, binding.Meet("first"))

	binding, err = LoadBinding(dir, "")
	require.NoError(t, err)
	require.True(t, wire.Is(binding.Meet("second"), wire.OtherStore))
}
