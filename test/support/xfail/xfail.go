// Package xfail marks the test of an open bug as expected to fail. The mark is the test's first line:
//
//	func TestACloneAtTheSameURLIsHeard(t *testing.T) {
//		xfail.Always(t, "a clone at its original's URL passes as the original")
//		...
//
// The test asserts the right behaviour. Whoever fixes the bug deletes the mark.
package xfail

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// Switch is the environment variable that, set to 1, runs marked tests as ordinary ones. They then fail.
const Switch = "TERRACE_TEST_OPEN"

// Always marks a quick test that fails every time. It is skipped if it fails, and fails if it passes.
// The test runs in a process of its own, so it may fail in any way, even by a panic.
func Always(t *testing.T, bug string) {
	t.Helper()
	if os.Getenv(Switch) == "1" {
		return
	}
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=5m", "-test.run="+strings.Join(levels, "/"))
	child.Env = append(os.Environ(), Switch+"=1")
	output, err := child.CombinedOutput()
	reported := func(verdict string) bool { return bytes.Contains(output, []byte("--- "+verdict+": "+t.Name()+" (")) }
	switch {
	case reported("PASS"):
		t.Fatalf("the test passes, but is marked as expected to fail (%s): delete the mark, and its line in the README's known issues", bug)
	case reported("SKIP"):
		t.Skipf("open bug, not tried here: %s", bug)
	case reported("FAIL"), bytes.Contains(output, []byte("\npanic: ")):
		t.Skipf("open bug, failed as expected: %s", bug)
	default:
		t.Fatalf("the marked test did not run: %v\n%s", err, output)
	}
}

// OnRequest marks a test that is long, or fails only now and then. It is skipped unless Switch is set.
func OnRequest(t *testing.T, bug string) {
	t.Helper()
	if os.Getenv(Switch) != "1" {
		t.Skipf("open bug, shown with %s=1: %s", Switch, bug)
	}
}
