package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Module is the path of this project's module.
const Module = "github.com/pellucid-freight/terrace"

// Edit replaces some text in one file of a package, for one build. An edit with no Old makes a new file.
type Edit struct{ Package, File, Old, New string }

// Build compiles one of the project's commands, with some edits, and writes it to a path. The working directory must be inside the repository.
// A test must call it while it runs, and not from TestMain, or go test may report a cached pass after the source has changed.
func Build(ctx context.Context, command, binary string, edits ...Edit) error {
	if err := dependOnSource(ctx); err != nil {
		return err
	}
	// Stack traces and profiles need no data for debuggers, and linking is much quicker without it.
	args := []string{"build", "-ldflags=-w", "-o", binary}
	if len(edits) > 0 {
		dir, err := os.MkdirTemp("", "terrace-edits-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		overlay, err := writeOverlay(ctx, dir, edits)
		if err != nil {
			return err
		}
		args = append(args, "-overlay", overlay)
	}
	_, err := Command(ctx, "go", append(args, Module+"/cmd/"+command)...)
	return err
}

// dependOnSource looks at every file that a build may read.
// go test reuses a result unless a file that the test looked at has changed, and it cannot see what a subprocess reads.
func dependOnSource(ctx context.Context) error {
	module, err := Command(ctx, "go", "env", "GOMOD")
	if err != nil {
		return err
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	for _, path := range []string{"cmd", "internal", "test/fleet", "go.mod", "go.sum"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(root, path), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

// writeOverlay writes the edited files to a folder, and returns the path of the file that go build -overlay takes.
func writeOverlay(ctx context.Context, dir string, edits []Edit) (string, error) {
	replace := map[string]string{}
	for i, edit := range edits {
		folder, err := Command(ctx, "go", "list", "-f", "{{.Dir}}", edit.Package)
		if err != nil {
			return "", err
		}
		path := filepath.Join(strings.TrimSpace(string(folder)), edit.File)
		// A file that has been edited already is edited further.
		latest, edited := replace[path]
		if !edited {
			latest = path
		}
		text, err := edit.apply(latest)
		if err != nil {
			return "", err
		}
		replace[path] = filepath.Join(dir, fmt.Sprintf("%d-%s", i, edit.File))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(struct{ Replace map[string]string }{replace})
	return overlay, errors.Join(err, os.WriteFile(overlay, text, 0o600))
}

// apply returns the new text of the file that is at a path.
func (e Edit) apply(path string) (string, error) {
	if e.Old == "" {
		return e.New, nil
	}
	source, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	if n := strings.Count(string(source), e.Old); n != 1 {
		return "", fmt.Errorf("%s/%s has %q %d times, not once; bring the edit up to date", e.Package, e.File, e.Old, n)
	}
	return strings.Replace(string(source), e.Old, e.New, 1), nil
}
