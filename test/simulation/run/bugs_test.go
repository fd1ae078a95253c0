package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Planting takes minutes, so this tells at once when code has moved from under a bug.
func TestEveryBugHasItsPlace(t *testing.T) {
	for _, bug := range slices.Concat(bugs, rareBugs, logBugs, rareLogBugs) {
		for _, e := range bug.edits {
			text, err := os.ReadFile(filepath.Join("..", "..", "..", e.file))
			require.NoError(t, err, bug.name)
			assert.Positive(t, strings.Count(string(text), e.old), "%s: %s lacks %q", bug.name, e.file, e.old)
		}
	}
}
