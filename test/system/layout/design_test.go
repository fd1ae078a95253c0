package layout

import (
	"io/fs"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func designPage(t *testing.T) string {
	t.Helper()
	page, err := fs.ReadFile(root, "docs/design.md")
	require.NoError(t, err)
	return string(page)
}

var sourcePath = regexp.MustCompile(`\w+/[\w/]+\.go`)

func TestEachInvariantIsCitedWhereTheDesignSays(t *testing.T) {
	_, section, _ := strings.Cut(designPage(t), "\n## Invariants\n")
	section, _, _ = strings.Cut(section, "\n## ")
	invariants := regexp.MustCompile(`(?m)^\d+\. `).Split(section, -1)[1:]
	require.NotEmpty(t, invariants)
	for i, invariant := range invariants {
		citation := "Invariant " + strconv.Itoa(i+1) + " of docs/design.md"
		names := sourcePath.FindAllString(invariant, -1)
		assert.NotEmpty(t, names, "%s names no file", citation)
		for _, name := range names {
			text, err := fs.ReadFile(root, "internal/"+name)
			assert.True(t, err == nil && strings.Contains(string(text), citation), "%s has no comment with %q", name, citation)
		}
	}
}

func TestTheDesignNamesOnlyFilesAndTestsThatExist(t *testing.T) {
	page := designPage(t)
	for _, name := range sourcePath.FindAllString(page, -1) {
		_, err := fs.Stat(root, "internal/"+name)
		assert.NoError(t, err, "docs/design.md names a file that has gone")
	}

	declared := map[string]bool{}
	declaration := regexp.MustCompile(`\nfunc (Test\w+)`)
	for _, folder := range []string{"internal", "test"} {
		require.NoError(t, fs.WalkDir(root, folder, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, "_test.go") {
				return err
			}
			text, err := fs.ReadFile(root, name)
			for _, match := range declaration.FindAllSubmatch(text, -1) {
				declared[string(match[1])] = true
			}
			return err
		}))
	}
	for _, name := range regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(page, -1) {
		assert.True(t, declared[name], "docs/design.md names %s, which has gone", name)
	}
}
