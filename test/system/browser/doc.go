// Package browser tests the console in Chromium: against a real cluster, and against a mock of a large one.
package browser
