package objectlog

import "slices"

// Loss is a gap, whether or not an admin has cleared it.
type Loss struct {
	Gap
	// Final says that some of its samples will not return: a block was given up, or the gap was cleared before it was mended.
	Final bool `cbor:",omitempty"`
}

// Losses returns one for each gap that the log remembers.
func (l *Log) Losses() (losses []Loss) {
	repairs := l.Repairs()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range l.gaps {
		isRepair := slices.ContainsFunc(repairs, func(repair Gap) bool { return repair.ID == g.ID })
		losses = append(losses, Loss{g.Gap, isRepair || g.ClearedAt != 0 && !g.Mended})
	}
	for _, g := range l.newGaps {
		losses = append(losses, Loss{Gap: g.Gap})
	}
	return losses
}
