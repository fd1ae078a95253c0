// Package summary holds the contents of panes: one file a kind, with its state, merge, size and bound.
package summary

import "github.com/pellucid-freight/terrace/internal/pane"

// Block is the panes of one summary at a run of consecutive grid times. It is immutable.
type Block struct {
	Key   pane.Key
	Times []int64
}
