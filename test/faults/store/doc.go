// Package store runs the raw store as real processes: under faults in its tests, and at size in its benchmark.
package store
