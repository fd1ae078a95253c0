package samplelog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

// Find looks for sources by their name, their label's value or their agent's id. Failing those, a part of a name will do, in any case.
func (s *Snapshot) Find(name string) header.Found {
	var exact, partial []*source
	lower := strings.ToLower(name)
	isNamed := func(w *writerRow) bool { return w.isHint() && w.ID == name }
	for _, src := range s.state.sources.all() {
		_, value := src.name.Label()
		switch {
		case value == name || string(src.name) == name || slices.ContainsFunc(src.writers, isNamed):
			exact = append(exact, src)
		case strings.Contains(strings.ToLower(string(src.name)), lower):
			partial = append(partial, src)
		}
	}
	matches := exact
	if len(exact) == 0 {
		matches = partial
	}
	slices.SortFunc(matches, func(a, b *source) int { return cmp.Compare(a.name, b.name) })
	found := header.Found{Exact: len(exact) > 0, Total: len(matches)}
	for _, src := range matches[:min(len(matches), header.MaxFound)] {
		found.Sources = append(found.Sources, s.foundSource(src))
	}
	return found
}

func (s *Snapshot) foundSource(src *source) header.FoundSource {
	row := s.row(src)
	found := header.FoundSource{Source: src.name, Shard: src.home.shard, Region: row.RegionIn(src.home.region)}
	spans := row.Spans
	if len(spans) > 0 {
		found.Newest = spans[len(spans)-1].To
	}
	for _, w := range src.writers {
		if w.isHint() {
			found.Agents = append(found.Agents, header.Agent{Writer: w.Writer, Wrote: w.wrote})
		}
	}
	return found
}
