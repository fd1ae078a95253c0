package launch

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// CheckMounted fails if a folder would lie on a volume that /etc/fstab names and that is not mounted.
// A cluster there would pass for a new one, and its writes would vanish under the volume. Nothing shows any other such volume.
func CheckMounted(dir string) error { return checkMounted(dir, "/etc/fstab", "/proc/self/mounts") }

func checkMounted(dir, wantedFile, presentFile string) error {
	present := mountPoints(presentFile)
	if len(present) == 0 {
		return nil // This system does not say.
	}
	dir = withoutLinks(dir)
	for _, point := range mountPoints(wantedFile) {
		point = withoutLinks(point)
		if slices.Contains(present, point) || !strings.HasPrefix(dir+"/", point+"/") {
			continue
		}
		// A container may have the table of the machine that its image was made of, and files of its own at those places.
		entries, err := os.ReadDir(point)
		if err == nil && len(entries) == 0 {
			return fmt.Errorf("%s is on the volume %s, which %s names and which is not mounted; mount it, or take it out of that file", dir, point, wantedFile)
		}
	}
	return nil
}

var unescapeMountPoint = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

// mountPoints returns those of a file in the form of fstab(5), or none if it cannot be read.
func mountPoints(file string) (points []string) {
	table, _ := os.ReadFile(file)
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) {
			points = append(points, filepath.Clean(unescapeMountPoint.Replace(fields[1])))
		}
	}
	return points
}

// withoutLinks resolves the part of an absolute path that exists.
func withoutLinks(path string) string {
	resolved, err := filepath.EvalSymlinks(path)
	if err == nil {
		return resolved
	}
	if filepath.Dir(path) == path {
		return path
	}
	return filepath.Join(withoutLinks(filepath.Dir(path)), filepath.Base(path))
}
