package rulegroup

import "slices"

// NameSet is a set of label names. The zero value is empty.
type NameSet struct {
	names []string
	// isAllBut makes it the set of all other names.
	isAllBut bool
}

// Only returns the set of some names.
func Only(names ...string) NameSet { return NameSet{names, false} }

// AllBut returns the set of all other names.
func AllBut(names ...string) NameSet { return NameSet{names, true} }

// Has reports whether a name is in the set.
func (s NameSet) Has(name string) bool { return slices.Contains(s.names, name) != s.isAllBut }

// Intersect returns the names that are in both sets.
func (s NameSet) Intersect(o NameSet) NameSet {
	both := NameSet{isAllBut: s.isAllBut && o.isAllBut}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.names, o.names)))) {
		if (s.Has(name) && o.Has(name)) != both.isAllBut {
			both.names = append(both.names, name)
		}
	}
	return both
}

// Equal compares two results of Intersect.
func (s NameSet) Equal(o NameSet) bool {
	return s.isAllBut == o.isAllBut && slices.Equal(s.names, o.names)
}

func (s NameSet) complement() NameSet { return NameSet{s.names, !s.isAllBut} }

func (s NameSet) union(o NameSet) NameSet {
	return s.complement().Intersect(o.complement()).complement()
}
