package xfail_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

// TestSpecimen is the marked test that TestMarks runs.
func TestSpecimen(t *testing.T) {
	switch os.Getenv("MARK") {
	case "always":
		xfail.Always(t, "a specimen")
	case "on request":
		xfail.OnRequest(t, "a specimen")
	default:
		t.Skip("TestMarks runs this")
	}
	switch os.Getenv("OUTCOME") {
	case "fails":
		t.Error("wrong")
	case "panics":
		go panic("broken")
		select {}
	}
}

func TestMarks(t *testing.T) {
	for _, c := range []struct{ mark, outcome, open, verdict string }{
		{mark: "always", outcome: "fails", verdict: "SKIP"},
		{mark: "always", outcome: "panics", verdict: "SKIP"},
		{mark: "always", outcome: "passes", verdict: "FAIL"},
		{mark: "always", outcome: "fails", open: "1", verdict: "FAIL"},
		{mark: "on request", outcome: "fails", verdict: "SKIP"},
		{mark: "on request", outcome: "passes", verdict: "SKIP"},
		{mark: "on request", outcome: "fails", open: "1", verdict: "FAIL"},
	} {
		run := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestSpecimen$")
		run.Env = append(os.Environ(), "MARK="+c.mark, "OUTCOME="+c.outcome, xfail.Switch+"="+c.open)
		output, err := run.CombinedOutput()
		assert.Contains(t, string(output), "--- "+c.verdict+": TestSpecimen", "%+v", c)
		assert.Equal(t, c.verdict == "FAIL", err != nil, "%+v", c)
	}
}
