package evaluate

import "slices"

// PanesInRounds counts the panes that the rounds have of the summary at a place.
func (e *Evaluator) PanesInRounds(place int) (panes int) {
	for _, r := range e.rounds.byName {
		if block := r.blocks[place]; block != nil {
			panes += len(block.Times)
		}
	}
	return panes
}

// SetCadenceBytes sets how much memory the stretches of one call may take.
func (e *Evaluator) SetCadenceBytes(bytes int) { e.cadenceBytes = bytes }

// WithAndWithoutVectors runs f with the loops in Go, and again with those of this processor if it has any. No other test may run meanwhile.
func WithAndWithoutVectors(f func()) {
	has := hasVectors
	defer func() { hasVectors = has }()
	for _, hasVectors = range slices.Compact([]bool{false, has}) {
		f()
	}
}
