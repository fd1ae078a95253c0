// Package openfiles divides a raw node's limit of open files, so that no use of them can take those of another.
package openfiles

import (
	"math"
	"syscall"
)

// Eighths is a part of the limit. The eighth that no part has is for the node's disk, and for its calls to other nodes.
type Eighths int

const (
	// Peers is for the connections that other nodes open.
	Peers Eighths = 5
	// Public is for those of users.
	Public Eighths = 1
	// Bucket is for those to the bucket.
	Bucket Eighths = 1
)

// Files returns how many files the part has.
func (e Eighths) Files() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return max(1, int(min(limit.Cur, math.MaxInt32))/8*int(e))
}
