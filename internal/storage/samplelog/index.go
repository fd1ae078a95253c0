package samplelog

import (
	"iter"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
)

// index finds the series of one dictionary by their labels. It is built apart from the writes, and readers
// extend it if it is behind. Snapshots share it, so it may know series that a reader's dictionary lacks.
type index struct {
	mu      sync.RWMutex
	indexed int
	// postings has the series with each name and value, rising. The lists only grow at their ends.
	postings map[string]map[string][]seriesRef
}

// extend indexes the series of a dictionary that are new.
func (x *index) extend(dictionary []definition) {
	x.mu.RLock()
	complete := x.indexed >= len(dictionary)
	x.mu.RUnlock()
	if complete {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.postings == nil {
		x.postings = map[string]map[string][]seriesRef{}
	}
	for ; x.indexed < len(dictionary); x.indexed++ {
		dictionary[x.indexed].labels.Range(func(l labels.Label) {
			values := x.postings[l.Name]
			if values == nil {
				values = map[string][]seriesRef{}
				x.postings[l.Name] = values
			}
			values[l.Value] = append(values[l.Value], seriesRef(x.indexed))
		})
	}
}

// matching yields the series of a dictionary that pass all matchers, rising.
func (x *index) matching(dictionary []definition, matchers []*labels.Matcher) iter.Seq[seriesRef] {
	return func(yield func(seriesRef) bool) {
		candidates, chosen := x.narrow(dictionary, matchers)
		count := len(candidates)
		if chosen == nil {
			count = len(dictionary)
		}
	next:
		for i := range count {
			ref := seriesRef(i)
			if chosen != nil {
				ref = candidates[i]
			}
			if int(ref) >= len(dictionary) {
				return
			}
			for _, m := range matchers {
				if m != chosen && !m.Matches(dictionary[ref].labels.Get(m.Name)) {
					continue next
				}
			}
			if !yield(ref) {
				return
			}
		}
	}
}

// narrow returns a matcher that few series pass, and those series. It returns none if no matcher needs a label.
func (x *index) narrow(dictionary []definition, matchers []*labels.Matcher) (best []seriesRef, chosen *labels.Matcher) {
	x.extend(dictionary)
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, m := range matchers {
		if m.Type != labels.MatchEqual || m.Value == "" {
			continue
		}
		refs := x.postings[m.Name][m.Value]
		if chosen == nil || len(refs) < len(best) {
			best, chosen = refs, m
		}
	}
	for _, m := range matchers {
		if m.Type == labels.MatchEqual {
			continue
		}
		values := x.postings[m.Name]
		if chosen != nil && len(values) >= len(best) || m.Matches("") {
			continue
		}
		var lists [][]seriesRef
		total := 0
		for value, refs := range values {
			if m.Matches(value) {
				lists = append(lists, refs)
				total += len(refs)
			}
		}
		if chosen == nil || total < len(best) {
			best, chosen = slices.Concat(lists...), m
			slices.Sort(best)
		}
	}
	return best, chosen
}

// names calls found with each label name of a dictionary.
func (x *index) names(dictionary []definition, found func(string)) {
	x.extend(dictionary)
	x.mu.RLock()
	defer x.mu.RUnlock()
	for name, values := range x.postings {
		for _, refs := range values {
			if int(refs[0]) < len(dictionary) {
				found(name)
				break
			}
		}
	}
}

// values calls found with each value that a label has in a dictionary.
func (x *index) values(dictionary []definition, name string, found func(string)) {
	x.extend(dictionary)
	x.mu.RLock()
	defer x.mu.RUnlock()
	for value, refs := range x.postings[name] {
		if int(refs[0]) < len(dictionary) {
			found(value)
		}
	}
}
