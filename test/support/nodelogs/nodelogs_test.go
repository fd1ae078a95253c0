package nodelogs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ended stands for a test that has run.
type ended struct {
	testing.TB
	failed  bool
	printed string
}

func (e *ended) Failed() bool                    { return e.failed }
func (e *ended) Logf(format string, args ...any) { e.printed += fmt.Sprintf(format, args...) }

func TestOnlyAFailedTestShowsAndKeepsItsLogs(t *testing.T) {
	dir := t.TempDir()
	text := "panic: the reason\n" + strings.Repeat("a stack\n", 10*shownBytes) + "the last line\n"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "agent.log"), []byte(text), 0o600))
	kept := func() []string {
		paths, err := filepath.Glob(filepath.Join(t.ArtifactDir(), "*", "agent.log"))
		require.NoError(t, err)
		return paths
	}

	test := &ended{TB: t}
	Report(test, filepath.Join(dir, "*.log"))
	require.Empty(t, test.printed)
	require.Empty(t, kept())

	test.failed = true
	Report(test, filepath.Join(dir, "*.log"))
	require.Contains(t, test.printed, "panic: the reason")
	require.Contains(t, test.printed, "the last line")
	require.Len(t, kept(), 1)
	whole, err := os.ReadFile(kept()[0])
	require.NoError(t, err)
	require.Equal(t, text, string(whole))
}
