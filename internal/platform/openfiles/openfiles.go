// Package openfiles divides a raw node's limit of open files, so that no use of them can take those of another.
package openfiles

import (
	"math"
	"syscall"
)

// Share is a number of eighths of the limit. The eighth that no share has is for the node's disk, and for its calls to other nodes.
type Share int

const (
	// Peers is for the connections that other nodes open.
	Peers Share = 5
	// Public is for those of users.
	Public Share = 1
	// Bucket is for those to the bucket.
	Bucket Share = 1
)

// Files returns how many files the share has.
func (s Share) Files() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return max(1, int(min(limit.Cur, math.MaxInt32))/8*int(s))
}
