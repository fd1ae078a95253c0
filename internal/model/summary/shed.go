package summary

import (
	"math"
	"slices"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// dominantLabels returns the labels that over half of the keys share, if those keys are more than the whole summary was planned for.
// When one pod puts ids in a label, these are its service's.
func (f *fold) dominantLabels() (Hole, bool) {
	// Boyer and Moore's vote finds, for each label, the only value that can have a majority.
	type vote struct {
		value       string
		lead, count int
	}
	votes := map[string]*vote{}
	for _, key := range f.keys {
		key.each(func(name, value string) {
			v := votes[name]
			if v == nil {
				v = &vote{}
				votes[name] = v
			}
			if v.lead == 0 {
				v.value = value
			}
			v.lead--
			if v.value == value {
				v.lead += 2
			}
		})
	}
	for _, key := range f.keys {
		key.each(func(name, value string) {
			if v := votes[name]; v.value == value {
				v.count++
			}
		})
	}
	least := max(len(f.keys)/2, f.summary.Reserved[f.tier].Groups)
	common := func(name, value string) bool { return votes[name].value == value && votes[name].count > least }
	// Each of those labels has a majority, but they need not have one together. The commonest combination goes.
	counts, best := map[GroupKey]int{}, GroupKey("")
	for _, key := range f.keys {
		if shared := key.keep(common); shared != "" {
			counts[shared]++
			if counts[shared] > counts[best] {
				best = shared
			}
		}
	}
	return Hole{Labels: best, Crowded: true}, counts[best] > least
}

// Shed makes room by leaving out, at all times, the groups that crowd the others. It reports false if none stand out,
// as when all have grown alike. Series are never shed, since their keys cannot share a place.
func (f *fold) Shed() bool {
	if f.err != nil || KeepsSeries(f.summary.Kind) {
		return false
	}
	hole, found := f.dominantLabels()
	shed := f.shed.Union(HolesOf(hole))
	if !found || shed == f.shed { // The key that stands for what was shed may itself be over a tiny cap.
		return false
	}
	f.shed = shed
	rest, _ := f.block() // There is no error so far.
	old, limit := f.keys, f.limit
	defer func() { f.limit = limit }()
	f.limit = math.MaxInt64 // If the rest is still too much, the caller sheds again.
	f.reset()
	if err := (&Merger{fold: f}).Add(rest); err != nil {
		return false
	}
	places := make([]int32, len(old))
	for i, key := range old {
		places[i] = f.place(key)
	}
	for ref, place := range f.moved {
		f.moved[ref] = places[place]
	}
	f.moved, f.sheds = slices.Concat(f.moved, places), f.sheds+1
	return true
}

// Shed replaces each block of s that some groups crowd by one without them. It reports whether there was any.
func Shed(s *plan.Summary, blocks []*Block) (shed bool) {
	for i, b := range blocks {
		m := NewMerger(s, b.Times, plan.Engine)
		if m.Add(b) != nil || !m.Shed() {
			continue
		}
		if rest, err := m.Block(); err == nil {
			blocks[i], shed = rest, true
		}
	}
	return shed
}
