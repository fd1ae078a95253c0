package peers

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// ReleaseCommit is the release that clusters upgrade from.
const ReleaseCommit = "786a945a9ea4947f320418b3d972ffbe5da61ce4"

// ErrNoHistory says that the release cannot be built, as in a shallow clone or an unpacked archive.
var ErrNoHistory = errors.New("the git history of this copy lacks the release " + ReleaseCommit[:7] + ": use a full clone")

func released(repository string) (string, error) {
	dir, err := os.MkdirTemp("", "terrace-release-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	return cached(Released, []byte(ReleaseCommit), func() (string, error) {
		archive := filepath.Join(dir, "source.tar")
		if out, err := exec.Command("git", "-C", repository, "archive", "--output", archive, ReleaseCommit).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w (%w: %s)", ErrNoHistory, err, out)
		}
		if out, err := exec.Command("tar", "-xf", archive, "-C", dir).CombinedOutput(); err != nil {
			return "", fmt.Errorf("unpacking the release: %w: %s", err, out)
		}
		return dir, nil
	})
}
