package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEveryBuildHasAVersionNumber(t *testing.T) {
	for moduleVersion, want := range map[string]string{
		"(devel)":                                    sourceVersion,
		"v0.0.0-20270108183000-c1651f83aaaa":         sourceVersion + " (commit c1651f83aaaa)",
		"v0.3.1-0.20270108183000-c1651f83aaaa+dirty": sourceVersion + " (commit c1651f83aaaa+dirty)",
		"v1.2.3": "v1.2.3",
	} {
		assert.Equal(t, want, versionOfBuild(moduleVersion))
	}
}
