// Package longtest keeps slow tests out of a plain go test, which must end in ten minutes on two cores. CI runs them all.
//
// Call its functions inside a test. go test does not see what TestMain or a package's variables read from the
// environment, and would answer a long run with the cached result of a plain one.
package longtest

import (
	"flag"
	"os"
	"strings"
	"testing"
)

// Switch is the environment variable that asks for the long tests.
const Switch = "TERRACE_TEST_LONG"

// Wanted reports whether the long tests were asked for.
func Wanted() bool { return os.Getenv(Switch) != "" }

// Skip skips the test unless the long tests were asked for.
// It is for a test that takes over five seconds, or that needs more than Go and this repository.
func Skip(t testing.TB) {
	t.Helper()
	if !Wanted() {
		t.Skipf("a long test; set %s=1 to run it", Switch)
	}
}

// Size returns how many seeds or cases a test should run: few in a plain run, and all in a long one.
// It is also all if the command line sets one of the package's own flags, so that -seeds 1000 means what it says.
func Size[N ~int | ~uint64](few, all N) N {
	asked := Wanted()
	flag.Visit(func(f *flag.Flag) { asked = asked || !strings.HasPrefix(f.Name, "test.") })
	if asked {
		return all
	}
	return min(few, all)
}
