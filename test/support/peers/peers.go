// Package peers builds the other monitoring programs that Terrace is tested and compared with.
// Their versions are pinned by the module in the folder "pinned", which keeps them out of Terrace's own.
package peers

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"strings"
)

// Program is the import path of a peer's main package.
type Program string

// The programs.
const (
	Prometheus      Program = "github.com/prometheus/prometheus/cmd/prometheus"
	Promtool        Program = "github.com/prometheus/prometheus/cmd/promtool"
	VictoriaMetrics Program = "github.com/VictoriaMetrics/VictoriaMetrics/app/victoria-metrics"
	VMAgent         Program = "github.com/VictoriaMetrics/VictoriaMetrics/app/vmagent"
	VMAlert         Program = "github.com/VictoriaMetrics/VictoriaMetrics/app/vmalert"
	// Collector is an OpenTelemetry collector. The folder "collector" is its module.
	Collector Program = "github.com/pellucid-freight/terrace/test/support/peers/collector"
	// Cortex is the store of earlier releases' fleets. The folder "cortex" is its module.
	Cortex Program = "github.com/cortexproject/cortex/cmd/cortex"
	// LabelProxy confines requests to the series of one team. The folder "labelproxy" is its module.
	LabelProxy Program = "github.com/prometheus-community/prom-label-proxy"
	// The releases are Terrace itself, from the repository's history.
	FirstRelease  Program = "github.com/pellucid-freight/terrace/cmd/terrace"
	SecondRelease Program = FirstRelease + "@3e0808c"
	ThirdRelease  Program = FirstRelease + "@8b12857"
	FourthRelease Program = FirstRelease + "@3b452cf"
	FifthRelease  Program = FirstRelease + "@fa30e3c4"
	SixthRelease  Program = FirstRelease + "@5524e0d2"
)

// Binary returns the path of a program. The first call builds it, which takes minutes, and keeps it in the
// user's cache folder. The working directory must be inside the repository. Concurrent calls are safe.
func Binary(p Program) (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("finding the repository: %w; run this inside it, with Go installed", err)
	}
	if releaseCommits[p] != "" {
		return released(p, strings.TrimSpace(string(root)))
	}
	module := filepath.Join(strings.TrimSpace(string(root)), "test", "support", "peers", "pinned")
	inputs := []string{"go.mod"}
	switch p {
	case Cortex:
		module = filepath.Join(module, "..", "cortex")
	case LabelProxy:
		module = filepath.Join(module, "..", "labelproxy")
	case Collector:
		module, inputs = filepath.Join(module, "..", "collector"), append(inputs, "main.go")
	}
	var pins []byte
	for _, name := range inputs {
		text, err := os.ReadFile(filepath.Join(module, name))
		if err != nil {
			return "", err
		}
		pins = append(pins, text...)
	}
	return cached(p, pins, func() (string, error) { return module, nil })
}

// cached returns the binary of a program whose source is fixed by pins. If there is none yet, it builds one in the module that source returns.
func cached(p Program, pins []byte, source func() (module string, err error)) (string, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "terrace-peers", fmt.Sprintf("%s-%.6x", runtime.Version(), sha256.Sum256(pins)))
	binary := filepath.Join(dir, path.Base(string(p)))
	if _, err := os.Stat(binary); err == nil {
		return binary, nil
	}

	// The rename hides a half-written binary from other callers.
	building := fmt.Sprintf("%s.%s", binary, rand.Text())
	build := exec.Command("go", "build", "-buildvcs=false", "-o", building)
	if p == Cortex {
		// Cortex must not be built with -trimpath, whatever GOFLAGS says.
		build.Args = append(build.Args, "-tags", "slicelabels", "-trimpath=false")
	}
	main, _, _ := strings.Cut(string(p), "@")
	build.Args = append(build.Args, main)
	build.Dir, err = source()
	if err != nil {
		return "", err
	}
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", p, err, out)
	}
	return binary, os.Rename(building, binary)
}
