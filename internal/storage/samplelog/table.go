package samplelog

import (
	"hash/maphash"
	"iter"
	"maps"
)

const tablePages = 256

var tableSeed = maphash.MakeSeed()

// table is a map that is cheap to copy: copies share its pages until they write to them. Its zero value is empty.
type table[K comparable, V any] struct {
	pages [tablePages]map[K]V
	// owned marks the pages that no copy shares.
	owned [tablePages]bool
	count int
}

func pageOf[K comparable](key K) uint64 { return maphash.Comparable(tableSeed, key) % tablePages }

// share must be called before the table is copied.
func (t *table[K, V]) share() { t.owned = [tablePages]bool{} }

func (t *table[K, V]) get(key K) V { return t.pages[pageOf(key)][key] }

func (t *table[K, V]) set(key K, value V) {
	page := t.own(key)
	t.count -= len(page)
	page[key] = value
	t.count += len(page)
}

func (t *table[K, V]) delete(key K) {
	page := t.own(key)
	t.count -= len(page)
	delete(page, key)
	t.count += len(page)
}

func (t *table[K, V]) own(key K) map[K]V {
	i := pageOf(key)
	if t.pages[i] == nil {
		t.pages[i] = map[K]V{}
	} else if !t.owned[i] {
		t.pages[i] = maps.Clone(t.pages[i])
	}
	t.owned[i] = true
	return t.pages[i]
}

// all yields the entries in no fixed order. The caller may set or delete the entry that it was given.
func (t *table[K, V]) all() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := range t.pages {
			for key, value := range t.pages[i] {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}
