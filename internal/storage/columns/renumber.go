package columns

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/summary"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// The panes of a ranking name their keys, so a key that a pane lacks costs it nothing, and a series that drops out
// often comes back. All tiles of such a summary therefore share one dictionary, which is pruned as they age out.

func ranked(s *plan.Summary) bool { return s.Kind == plan.TopK || s.Kind == plan.BottomK }

// inUse returns the keys that have a bit in used, and the place of each among those.
func inUse(keys []summary.GroupKey, used []uint64) (kept []summary.GroupKey, to []int32) {
	to = make([]int32, len(keys))
	for i, key := range keys[:min(len(keys), 64*len(used))] {
		if used[i/64]&(1<<(i%64)) != 0 {
			to[i], kept = int32(len(kept)), append(kept, key)
		}
	}
	return kept, to
}

func renumber(p summary.Pane, to []int32) summary.Pane {
	return summary.Join([]summary.Pane{p}, [][]int32{to})
}

// prune gives the tiles of a ranking a new dictionary if too many keys of theirs are in none of them.
// The snapshot is not yet published. The panes keep their meaning, so no file goes out of date.
func (s *snapshot) prune() {
	if len(s.tiles) == 0 {
		return
	}
	keys := s.tiles[0].dictionary.keys
	used := make([]uint64, len(keys)/64+1)
	for _, t := range s.tiles {
		for i, word := range t.used {
			used[i] |= word
		}
	}
	if mostlyUsed(used, len(keys)) {
		return
	}
	kept, to := inUse(keys, used)
	d := newDictionary()
	for _, key := range kept {
		d.add(key)
	}
	d.publish()
	for i, old := range s.tiles {
		t := old.clone()
		t.dictionary, t.used = d, nil
		for _, e := range slices.Clone(t.panes) {
			t.set(e.time, renumber(*e.pane, to))
			for key := range e.pane.Present() {
				t.use(to[key])
			}
		}
		t.measure()
		s.tiles[i] = t
	}
}
