//go:build !linux

package budgets

import "testing"

func shrinkThreadStacks(*testing.T) {}

func capAt(*testing.T, int, uint64) {}
