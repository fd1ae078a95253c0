package replicas

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// A sender may scrape one instance as several targets, as with the kubelet's paths, each at its own moments and interval.
// Each has its own `up`, and a series belongs to the one that it agrees with in the labels where those differ.
// The other labels say nothing, since a target's own can replace them.

// mostSiblings bounds the targets of one instance that are told apart.
const mostSiblings = 64

// siblings are the targets of an instance that has shown more than one `up`.
type siblings struct {
	// apart has the names of the labels in which their `up` differ.
	apart   []string
	targets []*target
}

// targetOf returns the target of a series. It remembers no scrape until the group has two replicas.
// What agrees with none of an instance's siblings is left to a target that is marked as several.
func (g *group) targetOf(series labels.Labels) *target {
	instance := series.Get(model.InstanceLabel)
	t := g.targets[instance]
	if t == nil {
		if t = (&target{group: g}); g.targets == nil {
			g.targets = map[string]*target{}
		}
		g.targets[string([]byte(instance))] = t // The label is a part of the request.
	}
	for _, sibling := range t.siblings.targets {
		if t.siblings.agree(sibling.up, series) {
			return sibling
		}
	}
	return t
}

func (s *siblings) agree(up, series labels.Labels) bool {
	return !slices.ContainsFunc(s.apart, func(name string) bool { return up.Get(name) != series.Get(name) })
}

// noteUp takes in an `up` series, before any other of its request. A sibling begins blank, and reads its past from the store (recall.go).
func (g *group) noteUp(up labels.Labels, now time.Duration) {
	if t := g.targetOf(up); !t.several && labels.Equal(t.up, up) {
		return
	}
	t := g.targets[up.Get(model.InstanceLabel)]
	if t.up.IsEmpty() {
		t.up = up.Copy()
		return
	}
	s := &t.siblings
	add := func(up labels.Labels) {
		s.targets = append(s.targets, &target{group: g, up: up, heard: now, among: s})
	}
	if !t.several {
		t.several, t.interval, t.steady = true, 0, false
		add(t.up)
	}
	if len(s.targets) == mostSiblings {
		return
	}
	for _, both := range [][2]labels.Labels{{up, t.up}, {t.up, up}} {
		both[0].Range(func(l labels.Label) {
			if both[1].Get(l.Name) != l.Value && !slices.Contains(s.apart, l.Name) {
				s.apart = append(s.apart, string([]byte(l.Name)))
			}
		})
	}
	add(up.Copy())
}

// moveToSiblings gives entries their own targets, if their instance has since turned out to have several. It reports whether any has moved.
func (f *Filter) moveToSiblings(entries []*entry) (moved bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range entries {
		if !e.target.several {
			continue
		}
		if own := e.group.targetOf(e.labels); own.among != nil {
			if e.target, moved = own, true; !e.overdue && e.group.Paired {
				own.receive(e.from, rawclient.Series{Labels: e.labels, Samples: e.sent}, f.now())
			}
		}
	}
	return moved
}

// eachTarget yields all targets of the group.
func (g *group) eachTarget(yield func(*target) bool) {
	for _, t := range g.targets {
		if !yield(t) || slices.ContainsFunc(t.siblings.targets, func(sibling *target) bool { return !yield(sibling) }) {
			return
		}
	}
}

// matchers narrow the series of an instance to those of one sibling.
func (t *target) matchers() (matchers []*labels.Matcher) {
	if t.among != nil {
		for _, name := range t.among.apart {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, t.up.Get(name)))
		}
	}
	return matchers
}
