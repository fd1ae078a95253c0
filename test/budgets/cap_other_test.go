//go:build !linux

package budgets

import "testing"

func capAt(*testing.T, int, uint64) {}
