package rulegroup

import (
	"path"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// SkippedFileOf returns the one of some files, which an install has passed over, that had a group which the install lacks.
func SkippedFileOf(groups, before []plan.RuleGroup, skipped []string) (file string, found bool) {
	if len(skipped) == 0 {
		return "", false
	}
	kept := byIdentity(locate(Identify(groups, before)))
	for _, group := range locate(WithIDs(before)) {
		_, isKept := kept[group.identity()]
		i := slices.IndexFunc(skipped, group.mayBeFrom)
		if i >= 0 && !isKept {
			return skipped[i], true
		}
	}
	return "", false
}

// mayBeFrom compares the names of the files and of their folders, since the rest of a path depends on where the command ran.
// A file may be followed by "#" and one object in it.
func (g located) mayBeFrom(file string) bool {
	file = strings.TrimSuffix(file, "#"+g.Object)
	folder := path.Base(path.Dir(file))
	return path.Base(file) == g.title.file && (folder == g.folders[0] || folder == "." || g.folders[0] == ".")
}
