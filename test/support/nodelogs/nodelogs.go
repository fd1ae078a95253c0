// Package nodelogs shows and keeps the logs of the processes that a failed test ran.
package nodelogs

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

// shownBytes is how much of the end of each log is printed.
const shownBytes = 3000

// crash matches the first line of a Go program's crash, which has the reason. Megabytes of stacks may follow it.
var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |runtime: |runtime/cgo: |SIG[A-Z]+: )`)

// Report prints the end of each log that matches a pattern, and keeps it as Keep does. It does nothing unless the test has failed.
// Call it in a cleanup, once the processes have ended.
func Report(t testing.TB, patterns ...string) {
	t.Helper()
	for _, path := range Keep(t, patterns...) {
		text, err := os.ReadFile(path)
		if err != nil || len(text) == 0 {
			continue
		}
		if at := crash.FindIndex(text); at != nil {
			t.Logf("first crash in %s:\n%s", filepath.Base(path), text[at[0]:min(len(text), at[0]+2*shownBytes)])
		}
		t.Logf("end of %s:\n%s", filepath.Base(path), text[max(0, len(text)-shownBytes):])
	}
}

// Keep copies the logs that match some patterns to the test's artifacts, and returns the paths that matched.
// It does nothing unless the test has failed. The copies outlive the test under go test -artifacts, which CI uses.
func Keep(t testing.TB, patterns ...string) (paths []string) {
	t.Helper()
	if !t.Failed() {
		return nil
	}
	// A test may run several clusters whose nodes have the same names, so each call has its own folder.
	dir, err := os.MkdirTemp(t.ArtifactDir(), "logs-")
	assert.NoError(t, err)
	for _, pattern := range patterns {
		matches, err := filepath.Glob(pattern)
		assert.NoError(t, err)
		paths = append(paths, matches...)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if assert.NoError(t, err) && dir != "" {
			assert.NoError(t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), text, 0o644))
		}
	}
	return paths
}
