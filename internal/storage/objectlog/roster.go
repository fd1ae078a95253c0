package objectlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
)

// Roster is the writers that a gap waits for. Manifests keep it until the gap is cleared. Its lists are sorted.
type Roster struct {
	// Silent have yet to say whether they owe samples. Owing have said that they do.
	Silent []string `cbor:",omitempty"`
	Owing  []string `cbor:",omitempty"`
	// Wrote has, for some of the writers, the sorted hashes of the sources that each wrote, by a replaced store or by an aggregator.
	Wrote map[string][]uint32 `cbor:",omitempty"`
	// CopyBy has, for some of the writers, the time by which a copy must have begun if it is to have all of that writer's lost samples.
	// For the others that is the gap's FoundAt.
	CopyBy map[string]int64 `cbor:",omitempty"`
	// LastWrote has when some of the writers last wrote, by a replaced store or by an aggregator.
	LastWrote map[string]int64 `cbor:",omitempty"`
	// Ahead has the first and last times, by the hash of their source, of the samples that lay in the future when they were lost or held back.
	Ahead map[uint32][2]int64 `cbor:",omitempty"`
	// HasReplaced says that a restore has read all of the log that it replaced, and so knows every writer. What aggregators know lacks the last seconds.
	HasReplaced bool `cbor:",omitempty"`
	// Begun says that an owner has added the writers that the log itself knows.
	Begun bool `cbor:",omitempty"`
}

// equal does not compare CopyBy, which changes only with the lists.
func (r Roster) equal(other Roster) bool {
	return r.Begun == other.Begun && slices.Equal(r.Silent, other.Silent) && slices.Equal(r.Owing, other.Owing) &&
		maps.Equal(r.Ahead, other.Ahead) && maps.Equal(r.LastWrote, other.LastWrote) && maps.EqualFunc(r.Wrote, other.Wrote, slices.Equal)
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

// Writers has what is known of the writers of a replaced store, by their ids.
type Writers map[string]Writes

// Writes sums up the records of one writer.
type Writes struct {
	// Sources has the hashes of their sources, in any order.
	Sources []uint32
	// CopyBy and LastWrote are as in a Roster, or 0 if they are not known.
	CopyBy, LastWrote int64
	// Newest has the time of the newest sample of some of the sources.
	Newest map[uint32]int64
}

func (w Writers) add(writer string, more Writes) {
	all := w[writer]
	all.Sources = append(all.Sources, more.Sources...)
	if all.CopyBy == 0 || more.CopyBy != 0 && more.CopyBy < all.CopyBy {
		all.CopyBy = more.CopyBy
	}
	all.LastWrote = max(all.LastWrote, more.LastWrote)
	if all.Newest == nil {
		all.Newest = map[uint32]int64{}
	}
	for source, newest := range more.Newest {
		all.Newest[source] = max(all.Newest[source], newest)
	}
	w[writer] = all
}

func (w Writers) addAll(others Writers) {
	for writer, writes := range others {
		w.add(writer, writes)
	}
}

// asRoster returns a roster on which they are all silent, for a gap that is written at some time.
func (w Writers) asRoster(written int64) Roster {
	if len(w) == 0 {
		return Roster{}
	}
	r := Roster{
		Silent: slices.Sorted(maps.Keys(w)),
		Wrote:  map[string][]uint32{}, CopyBy: map[string]int64{}, LastWrote: map[string]int64{}, Ahead: map[uint32][2]int64{},
	}
	for writer, writes := range w {
		r.Wrote[writer] = slices.Compact(slices.Sorted(slices.Values(writes.Sources)))
		if writes.CopyBy != 0 {
			r.CopyBy[writer] = writes.CopyBy
		}
		r.LastWrote[writer] = writes.LastWrote
		for source, newest := range writes.Newest {
			if newest >= written {
				r.Ahead[source] = [2]int64{written, max(r.Ahead[source][1], newest)}
			}
		}
	}
	return r
}

// awaited returns the writers that any of the manifest's gaps waits for.
func (m *manifest) awaited() Writers {
	writers := Writers{}
	for _, gap := range m.Gaps {
		for _, writer := range slices.Concat(gap.Roster.Silent, gap.Roster.Owing) {
			writers.add(writer, Writes{
				Sources: gap.Roster.Wrote[writer], CopyBy: cmp.Or(gap.Roster.CopyBy[writer], gap.FoundAt()), LastWrote: gap.Roster.LastWrote[writer],
			})
		}
	}
	return writers
}
