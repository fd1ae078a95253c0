package certs

import (
	"cmp"
	"crypto/x509"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// MaxUnconfined is how many unconfined agents are reported. After an upgrade a whole fleet may be.
	MaxUnconfined = 100
	// rememberUnconfinedFor outlasts the longest pause between two calls of a running agent that has a source.
	rememberUnconfinedFor = 2 * time.Minute
)

// Unconfined is an agent whose certificate opens every host to it.
type Unconfined struct {
	Agent string `json:"agent"`
	// Chosen says that an admin has given it every source. Otherwise its certificate lists none.
	Chosen bool `json:"chosen"`
}

// Unconfined returns the first few of the unconfined agents that have lately called this holder. A nil credential has none.
func (c *Credential) Unconfined() []Unconfined {
	if c == nil {
		return nil
	}
	c.unconfined.mu.Lock()
	defer c.unconfined.mu.Unlock()
	maps.DeleteFunc(c.unconfined.lastCalls, func(_ Unconfined, at time.Time) bool { return time.Since(at) > rememberUnconfinedFor })
	return FirstUnconfined(slices.Collect(maps.Keys(c.unconfined.lastCalls)))
}

// FirstUnconfined sorts some agents, those that nobody has chosen first, and returns the first MaxUnconfined that differ.
func FirstUnconfined(all []Unconfined) []Unconfined {
	rank := map[bool]int{true: 1}
	slices.SortFunc(all, func(a, b Unconfined) int {
		return cmp.Or(cmp.Compare(rank[a.Chosen], rank[b.Chosen]), cmp.Compare(a.Agent, b.Agent))
	})
	all = slices.Compact(all)
	return all[:min(len(all), MaxUnconfined)]
}

// unconfinedCallers is keyed by the kind of certificate too, so that a call with an agent's new key does not hide its old one.
type unconfinedCallers struct {
	mu        sync.Mutex
	lastCalls map[Unconfined]time.Time
}

func (u *unconfinedCallers) note(agent *x509.Certificate) {
	scope := ScopeOf(agent)
	if scope.IsConfined() {
		return
	}
	caller := Unconfined{Agent: holderOf(agent).ID, Chosen: len(scope) > 0}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lastCalls == nil {
		u.lastCalls = map[Unconfined]time.Time{}
	}
	if _, known := u.lastCalls[caller]; known || len(u.lastCalls) < maxSightings {
		u.lastCalls[caller] = time.Now()
	}
}
