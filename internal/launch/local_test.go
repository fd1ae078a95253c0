package launch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALayoutWithoutSettingsDoesNotStartAnEmptyStore(t *testing.T) {
	local := Local{Dir: t.TempDir(), Settings: Settings{"raw-url": []byte(`"http://127.0.0.1:1"`)}}
	former := `{"version": 1, "agents": 5, "aggregators": 1, "engines": 1, "ports": {"agent-0": 0}}`
	require.NoError(t, os.WriteFile(filepath.Join(local.Dir, layoutFile), []byte(former), 0o644))
	_, _, err := local.Processes()
	require.ErrorContains(t, err, "was last run with --raw-url")

	local.RawURLs = []string{"http://127.0.0.1:1"}
	processes, _, err := local.Processes()
	require.NoError(t, err)
	require.Len(t, processes, controllers+5+1+1)
	saved, err := SavedSettings(local.Dir)
	require.NoError(t, err)
	require.Equal(t, local.Settings, saved)
}
