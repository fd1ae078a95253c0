package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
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

// Edit replaces some text in one file of a package, for one build.
type Edit struct{ Package, File, Old, New string }

// CutEvery has logs cut blocks sooner than each half hour. No flag sets that.
func CutEvery(interval time.Duration) Edit {
	const samplelog = "github.com/pellucid-freight/terrace/internal/storage/samplelog"
	return Edit{samplelog, "log.go", "c.CutEvery, 30*time.Minute)", fmt.Sprintf("c.CutEvery, %d)", interval)}
}

// BuildWithSteppedClock builds a terrace whose clock goes five minutes ahead at each SIGUSR1, and back at each SIGUSR2.
// It returns the binary's path in a folder. The working directory must be inside the repository.
func BuildWithSteppedClock(ctx context.Context, dir string, more ...Edit) (string, error) {
	replace := map[string]string{}
	for i, edit := range append([]Edit{
		{"time", "time.go", clockRead, clockRead + "\tsec += OffsetSeconds.Load()\n"},
		{"time", "offset.go", "", offsetSource},
		{"os/signal", "stepped.go", "", signalSource},
	}, more...) {
		path, text, err := edit.apply(ctx)
		if err != nil {
			return "", err
		}
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d-%s", i, edit.File))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "terrace-stepped")
	text, err := json.Marshal(struct{ Replace map[string]string }{replace})
	err = errors.Join(err, os.WriteFile(overlay, text, 0o600))
	if err != nil {
		return "", err
	}
	_, err = Command(ctx, "go", "build", "-overlay", overlay, "-o", binary, "github.com/pellucid-freight/terrace/cmd/terrace")
	return binary, err
}

// apply returns the path and the new text of the file. An edit with no Old makes a new file.
func (e Edit) apply(ctx context.Context) (path, text string, _ error) {
	dir, err := Command(ctx, "go", "list", "-f", "{{.Dir}}", e.Package)
	path = filepath.Join(strings.TrimSpace(string(dir)), e.File)
	if err != nil || e.Old == "" {
		return path, e.New, err
	}
	source, err := os.ReadFile(path)
	if err == nil && !strings.Contains(string(source), e.Old) {
		err = fmt.Errorf("%s no longer has %q; bring the edit up to date", path, e.Old)
	}
	return path, strings.Replace(string(source), e.Old, e.New, 1), err
}
