package aggregator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An engine reserves its link for the size that is expected. Blank history has no bytes, but its replies have some.
func TestBlankHistoryDoesNotSwellTheExpectedSize(t *testing.T) {
	var p compressionRatio
	for range 100 {
		p.note(0, 300)
	}
	require.LessOrEqual(t, p.expected(1<<20), int64(1<<20))
}
