package objectlog

import (
	"context"
	"maps"
	"slices"
)

// Roster is the writers that a gap waits for. Manifests keep it until the gap is cleared. Its lists are sorted.
type Roster struct {
	// Silent have yet to say whether they owe samples. Owing have said that they do.
	Silent []string `cbor:",omitempty"`
	Owing  []string `cbor:",omitempty"`
	// Wrote has, for some of Silent, the sorted hashes of the sources that each wrote to a store that a restore has replaced.
	Wrote map[string][]uint32 `cbor:",omitempty"`
	// Ahead has the first and last times of the samples that were held back while they lay in the future, by the hash of their source.
	Ahead map[uint32][2]int64 `cbor:",omitempty"`
	// Begun says that an owner has added the writers that the log itself knows.
	Begun bool `cbor:",omitempty"`
}

// equal does not compare Wrote, which changes only with Silent.
func (r Roster) equal(other Roster) bool {
	return r.Begun == other.Begun && slices.Equal(r.Silent, other.Silent) && slices.Equal(r.Owing, other.Owing) &&
		maps.Equal(r.Ahead, other.Ahead)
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
	return l.saveGapsIf(ctx, func() bool { return l.hasUnsavedDebt(writer) })
}

// SaveGaps returns once every later owner will know the gaps, with their rosters, as they are now.
func (l *Log) SaveGaps(ctx context.Context) error { return l.saveGapsIf(ctx, l.hasUnsavedGap) }

// saveGapsIf returns once the manifest in force has a change of the gaps. isUnsaved reports whether it lacks that.
func (l *Log) saveGapsIf(ctx context.Context, isUnsaved func() bool) error {
	if !isUnsaved() {
		return nil
	}
	ctx, cancel := l.whileOpen(ctx)
	defer cancel()
	err := l.manifestGate.Enter(ctx)
	if err != nil {
		return context.Cause(ctx)
	}
	defer l.manifestGate.Leave()
	// One manifest serves all the callers that have waited for the gate together.
	if l.Err() != nil || !isUnsaved() {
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

// Writers has the hashes of the sources that each of some writers is known to have written, in any order.
type Writers map[string][]uint32

func (w Writers) add(others Writers) {
	for writer, sources := range others {
		w[writer] = append(w[writer], sources...)
	}
}

// asRoster returns a roster on which they are all silent.
func (w Writers) asRoster() Roster {
	if len(w) == 0 {
		return Roster{}
	}
	r := Roster{Silent: slices.Sorted(maps.Keys(w)), Wrote: map[string][]uint32{}}
	for writer, sources := range w {
		r.Wrote[writer] = slices.Compact(slices.Sorted(slices.Values(sources)))
	}
	return r
}

// awaited returns the writers that any of the manifest's gaps waits for.
func (m *manifest) awaited() Writers {
	writers := Writers{}
	for _, gap := range m.Gaps {
		for _, writer := range slices.Concat(gap.Roster.Silent, gap.Roster.Owing) {
			writers[writer] = append(writers[writer], gap.Roster.Wrote[writer]...)
		}
	}
	return writers
}
