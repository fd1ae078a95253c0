package rig

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Linux has no namespace for the wall clock. So the clock faults use a build of terrace in which time.Now adds an
// offset, and signals step that. The monotonic clock is left alone, as by a real step.
const (
	clockRead = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"

	offsetSource = `package time

import "sync/atomic"

var OffsetSeconds atomic.Int64
`
	signalSource = `package signal

import (
	"os"
	"syscall"
	"time"
)

func init() {
	steps := map[os.Signal]int64{syscall.SIGUSR1: 300, syscall.SIGUSR2: -300, syscall.Signal(40): 7200, syscall.Signal(41): -7200}
	signals := make(chan os.Signal, 8)
	for s := range steps {
		Notify(signals, s)
	}
	go func() {
		for s := range signals {
			time.OffsetSeconds.Add(steps[s])
		}
	}()
}
`
)

// HoursAhead and HoursBack are the real-time signals that step such a clock by two hours.
const HoursAhead, HoursBack = syscall.Signal(40), syscall.Signal(41)

// BuildWithSteppedClock builds a terrace whose clock goes five minutes ahead at each SIGUSR1, and back at each SIGUSR2.
// It returns the binary's path in a folder. The working directory must be inside the repository.
func BuildWithSteppedClock(ctx context.Context, dir string) (string, error) {
	return BuildStepped(ctx, dir, ".", "github.com/pellucid-freight/terrace/cmd/terrace")
}

// BuildStepped does the same for any program of the module in a folder. The arguments are those of go build.
func BuildStepped(ctx context.Context, dir, module string, args ...string) (string, error) {
	out, err := Command(ctx, "go", "list", "-f", "{{.Dir}}", "time", "os/signal")
	if err != nil {
		return "", err
	}
	timeDir, signalDir, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	source, err := os.ReadFile(filepath.Join(timeDir, "time.go"))
	if err != nil || !strings.Contains(string(source), clockRead) {
		return "", errors.Join(err, errors.New("time.Now is not as expected; bring clockRead up to date"))
	}
	replace := map[string]string{}
	for path, text := range map[string]string{
		filepath.Join(timeDir, "time.go"):      strings.Replace(string(source), clockRead, clockRead+"\tsec += OffsetSeconds.Load()\n", 1),
		filepath.Join(timeDir, "offset.go"):    offsetSource,
		filepath.Join(signalDir, "stepped.go"): signalSource,
	} {
		replace[path] = filepath.Join(dir, filepath.Base(path))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "terrace-stepped")
	text, err := json.Marshal(struct{ Replace map[string]string }{replace})
	if err = errors.Join(err, os.WriteFile(overlay, text, 0o600)); err != nil {
		return "", err
	}
	_, err = Command(ctx, "go", append([]string{"build", "-C", module, "-overlay", overlay, "-o", binary}, args...)...)
	return binary, err
}
