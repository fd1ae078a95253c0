// Package install tests Terrace as users get it: from a release, and from a git URL.
package install
