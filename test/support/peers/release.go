package peers

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// releaseCommits are those that clusters upgrade from.
var releaseCommits = map[Program]string{
	FirstRelease:  "786a945a9ea4947f320418b3d972ffbe5da61ce4",
	SecondRelease: "3e0808cdb61ba1f15e09b9a4b62abdac2e16ec0d",
	ThirdRelease:  "8b128577da92eaf03e49bea971b9271314c7f77b",
	FourthRelease: "3b452cfc8c6b4ade08ac11a209254c380a749ef1",
	FifthRelease:  "fa30e3c42ec4e51921d66eac5e619466a198ee4c",
	SixthRelease:  "5524e0d2c08fcd157afb1ee257835caa37c92078",
}

// ErrNoHistory says that a release cannot be built, as in a shallow clone or an unpacked archive.
var ErrNoHistory = errors.New("the git history of this copy lacks a release: use a full clone")

func released(p Program, repository string) (string, error) {
	dir, err := os.MkdirTemp("", "terrace-release-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	return cached(p, []byte(releaseCommits[p]), func() (string, error) {
		archive := filepath.Join(dir, "source.tar")
		if out, err := exec.Command("git", "-C", repository, "archive", "--output", archive, releaseCommits[p]).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w (%w: %s)", ErrNoHistory, err, out)
		}
		if out, err := exec.Command("tar", "-xf", archive, "-C", dir).CombinedOutput(); err != nil {
			return "", fmt.Errorf("unpacking the release: %w: %s", err, out)
		}
		return dir, nil
	})
}
