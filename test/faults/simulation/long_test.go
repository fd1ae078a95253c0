package simulation

import (
	"os"
	"testing"
)

// long is set in CI and by ./run. Without it, the package must end within the time limit of go test on a share of two cores.
var long = os.Getenv("TERRACE_TEST_LONG") != ""

func defaultSeeds() int {
	if long {
		return 30
	}
	return 5
}

// skipUnlessLong is for a test that takes about ten core-seconds or more.
func skipUnlessLong(t *testing.T) {
	t.Helper()
	if !long {
		t.Skip("takes long; set TERRACE_TEST_LONG=1")
	}
}
