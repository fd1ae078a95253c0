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
	{"runtime/select.go", "j := cheaprandn(uint32(norder + 1))", `j := cheaprandn(uint32(norder + 1))
		if gp.bubble != nil {
			j = uint32(uint64(gp.bubble.now+int64(norder))*0x9e3779b97f4a7c15>>40) % uint32(norder+1)
		}`},
	// Timers that are due together fire in the order they were set.
	{"runtime/time.go", "t.rand = cheaprand()", "timersSet++; t.rand = timersSet"},
	{"runtime/time.go", "\nconst verifyTimers = false", "\nvar timersSet uint32\n\nconst verifyTimers = false"},
	{"runtime/proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 1 << 60"},
	{"runtime/proc.go", "pp.schedtick%61 == 0 && !sched.runq.empty()", "false"},
	{"runtime/rand.go", "func maps_rand() uint64 {\n\treturn rand()", "func maps_rand() uint64 {\n\treturn 0"},
	{"runtime/alg.go", "hashkey[i] = uintptr(bootstrapRand())", "hashkey[i] = uintptr(i+1) * 0x7f4a7c15"},
	{"runtime/alg.go", "key[i] = bootstrapRand()", "key[i] = uint64(i+1) * 0x9e3779b97f4a7c15"},
	{"hash/maphash/maphash_runtime.go", "return runtime_rand()", "return 0x9e3779b97f4a7c15"},
	{"internal/sync/hashtriemap.go", "ht.seed = uintptr(runtime_rand())", "ht.seed = 0"},
	// The compiler seeds a map on the stack from this. Names of temporary files would too, and must still differ.
	{"runtime/rand.go", "\nfunc rand() uint64 {", "\nfunc rand() uint64 {\nif getg().bubble != nil { return 0x1234567 }"},
	{"os/tempfile.go", "func nextRandom() string {", "var names uint32\nfunc nextRandom() string {\nnames++"},
	{"os/tempfile.go", "uint32(runtime_rand())", "uint32(runtime_rand())+uint32(Getpid())<<10+names"},
	// A goroutine keeps the processor while it is in a system call, as a raw node is for its scratch files.
	{"runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif now != 0 { return 0 }"},
	// Random numbers follow from the simulated time, and from how many were drawn at that time.
	{"math/rand/v2/rand.go", `"math/bits"`, `"math/bits"; "time"`},
	{"math/rand/v2/rand.go", "func (runtimeSource) Uint64() uint64 {\n\treturn runtime_rand()", `var drawnAt int64
		var draws PCG
		func (runtimeSource) Uint64() uint64 {
			if now := time.Now().UnixNano(); now != drawnAt {
				drawnAt = now
				draws.Seed(uint64(now), uint64(now)*0x9e3779b97f4a7c15)
			}
			return draws.Uint64()`},
	// A mutex changes its order of waiters once one has waited a millisecond of real time.
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1 << 60"},
	// A context cancels its children in the order they were made, and not in that of their addresses.
	{"context/context.go", "children map[canceler]struct{}", "made int\nchildren map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.made++; p.children[child] = p.made"},
	{"context/context.go", "for child := range c.children {", `order := make([]canceler, 0, len(c.children))
		for child := range c.children {
			order = append(order, child)
			for i := len(order) - 1; i > 0 && c.children[order[i-1]] > c.children[child]; i-- {
				order[i-1], order[i] = child, order[i-1]
			}
		}
		for _, child := range order {`},
}

// build compiles the simulation with the steady runtime and some edits of the project.
func (s suite) build(dir, binary string, edits []edit) error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	for _, e := range steadyRuntime {
		e.file = filepath.Join(strings.TrimSpace(string(root)), "src", e.file)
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
	cmd := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", path, "-o", binary, s.dir)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	return cmd.Run()
}
