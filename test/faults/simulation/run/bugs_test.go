package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Planting takes minutes, so this tells at once when code has moved from under a bug.
func TestEveryBugHasItsPlace(t *testing.T) {
	for _, bug := range slices.Concat(bugs, rareBugs, designBugs, logBugs, rareLogBugs) {
		for _, e := range bug.edits {
			text, err := os.ReadFile(filepath.Join("..", "..", "..", "..", e.file))
			assert.NoError(t, err, bug.name)
			assert.Equal(t, 1, strings.Count(string(text), e.old), "%s: %s must have %q once", bug.name, e.file, e.old)
		}
	}
}
