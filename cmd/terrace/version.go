package main

import (
	"fmt"
	"runtime/debug"

	"golang.org/x/mod/module"
	"golang.org/x/mod/semver"
)

// sourceVersion is the newest version in the changelog.
const sourceVersion = "v0.6.0"

// release is set by the linker in a release build.
var release string

func version() string {
	if release != "" {
		return "terrace " + release
	}
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return "terrace " + sourceVersion
	}
	return "terrace " + versionOfBuild(info.Main.Version)
}

// versionOfBuild names a build by the version that Go gave its module. That is a tag, one made up from a commit, or none.
func versionOfBuild(moduleVersion string) string {
	commit, err := module.PseudoVersionRev(moduleVersion)
	switch {
	case err == nil:
		return fmt.Sprintf("%s (commit %s%s)", sourceVersion, commit, semver.Build(moduleVersion))
	case semver.IsValid(moduleVersion):
		return moduleVersion
	}
	return sourceVersion
}
