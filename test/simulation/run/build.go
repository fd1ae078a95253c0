package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// edit replaces text in one source file, for one build. The file itself is not changed.
type edit struct{ file, old, new string }

// steadyRuntime removes the choices that Go's runtime makes by chance or by the real clock. Ties in a select are
// broken by a hash of the simulated time instead, so they still vary, but the same way in every run.
var steadyRuntime = []edit{
	{"select.go", "j := cheaprandn(uint32(norder + 1))", `j := cheaprandn(uint32(norder + 1))
		if gp.bubble != nil {
			j = uint32(uint64(gp.bubble.now+int64(norder))*0x9e3779b97f4a7c15>>40) % uint32(norder+1)
		}`},
	// Timers that are due together fire in the order they were set. The heap's own order would follow
	// that in which contexts stop theirs, and so addresses.
	{"time.go", "t.rand = cheaprand()", "timersSet++; t.rand = timersSet"},
	{"time.go", "\nconst verifyTimers = false", "\nvar timersSet uint32\n\nconst verifyTimers = false"},
	{"proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 1 << 60"},
	{"proc.go", "pp.schedtick%61 == 0 && !sched.runq.empty()", "false"},
	{"rand.go", "func maps_rand() uint64 {\n\treturn rand()", "func maps_rand() uint64 {\n\treturn 0"},
}

// build compiles the simulation with the steady runtime and some edits of the project.
func build(dir, binary string, edits []edit) error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	for _, e := range steadyRuntime {
		e.file = filepath.Join(strings.TrimSpace(string(root)), "src", "runtime", e.file)
		edits = append(edits, e)
	}
	replaced := map[string]string{}
	for i, e := range edits {
		source, err := os.ReadFile(cmp.Or(replaced[e.file], e.file))
		if err != nil {
			return err
		}
		if n := strings.Count(string(source), e.old); n != 1 {
			return fmt.Errorf("%s has %q %d times, not once; bring the edit up to date", e.file, e.old, n)
		}
		replaced[e.file] = filepath.Join(dir, fmt.Sprintf("edit-%d.go", i))
		if err := os.WriteFile(replaced[e.file], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replaced})
	if err != nil {
		return err
	}
	path := filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(path, overlay, 0o600); err != nil {
		return err
	}
	cmd := exec.Command("go", "test", "-c", "-vet=off", "-overlay", path, "-o", binary, "./test/simulation")
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	return cmd.Run()
}
