package objectlog

import (
	"context"
	"slices"
)

// Roster is the writers that a gap waits for. Manifests keep it until the gap is cleared. Its lists are sorted.
type Roster struct {
	// Silent have yet to say whether they owe samples. Owing have said that they do.
	Silent []string `cbor:",omitempty"`
	Owing  []string `cbor:",omitempty"`
	// Begun says that an owner has added the writers that the log itself knows.
	Begun bool `cbor:",omitempty"`
}

func (r Roster) equal(other Roster) bool {
	return r.Begun == other.Begun && slices.Equal(r.Silent, other.Silent) && slices.Equal(r.Owing, other.Owing)
}

// Roster returns that of a gap. The caller must not change its lists.
func (l *Log) Roster(gapID string) Roster {
	gap, _ := l.findGap(gapID) // One that is not durable yet has no roster.
	return gap.Roster
}

// SetRoster changes a gap's roster and its Mended at once. A manifest soon has the change, but a crash before that undoes it.
// It reports false, and does nothing, unless the gap is durable and open.
func (l *Log) SetRoster(gapID string, roster Roster, mended bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	index := gapIndex(l.gaps, gapID)
	if index < 0 || l.gaps[index].ClearedAt != 0 {
		return false
	}
	l.gaps = slices.Clone(l.gaps) // Manifests share the slice.
	l.gaps[index].Roster = roster
	l.gaps[index].Mended = mended
	l.sweepWanted.Send()
	return true
}

// SaveDebt returns once every later owner will know the gaps to which a writer owes samples.
func (l *Log) SaveDebt(ctx context.Context, writer string) error {
	if !l.hasUnsavedDebt(writer) {
		return nil
	}
	ctx, cancel := l.whileOpen(ctx)
	defer cancel()
	err := l.manifestGate.Enter(ctx)
	if err != nil {
		return context.Cause(ctx)
	}
	defer l.manifestGate.Leave()
	// One manifest serves all the writers that have waited for the gate together.
	if l.Err() != nil || !l.hasUnsavedDebt(writer) {
		return l.Err()
	}
	return l.commitManifest(ctx, l.draftManifest())
}

func (l *Log) hasUnsavedDebt(writer string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, gap := range l.gaps {
		if !slices.Contains(gap.Roster.Owing, writer) {
			continue
		}
		saved := gapIndex(l.manifest.Gaps, gap.ID)
		if saved < 0 || !slices.Contains(l.manifest.Gaps[saved].Roster.Owing, writer) {
			return true
		}
	}
	return false
}

// awaited returns the writers that any of the manifest's gaps waits for.
func (m *manifest) awaited() (writers []string) {
	for _, gap := range m.Gaps {
		writers = slices.Concat(writers, gap.Roster.Silent, gap.Roster.Owing)
	}
	return writers
}
