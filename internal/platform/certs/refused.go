package certs

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// MaxRefused is how many refused agents are reported. One mistake in a description can refuse a whole fleet.
	MaxRefused = 10
	// rememberRefusedFor outlasts the time between two scrapes of any series that does not go stale.
	rememberRefusedFor = 5 * time.Minute
)

// Refused is an agent whose samples are refused for its certificate. It has either a Source or a Why.
type Refused struct {
	Agent string
	// Source is one that it has sent, and that its certificate does not list.
	Source string `cbor:",omitempty"`
	// Why says why its certificate is not accepted at all.
	Why string `cbor:",omitempty"`
}

// Refused returns the first few agents of each kind that this holder has lately refused. A nil credential has none.
func (c *Credential) Refused() []Refused {
	if c == nil {
		return nil
	}
	return append(c.outOfScope.first(), c.shutOut.first()...)
}

// NoteOutOfScope records that an agent has sent a source that its certificate does not list.
func (c *Credential) NoteOutOfScope(agent, source string) {
	if c != nil {
		c.outOfScope.note(Refused{Agent: agent, Source: fmt.Sprintf("%.200s", source)})
	}
}

func (c *Credential) noteShutOut(caller *x509.Certificate, why error) {
	if holder := holderOf(caller); holder.Role == wire.Agent {
		c.shutOut.note(Refused{Agent: holder.ID, Why: why.Error()})
	}
}

// FirstRefused sorts some refusals, and returns one for each of the first MaxRefused agents.
func FirstRefused(all []Refused) []Refused {
	slices.SortFunc(all, func(a, b Refused) int {
		return cmp.Or(cmp.Compare(a.Agent, b.Agent), cmp.Compare(a.Source, b.Source))
	})
	all = slices.CompactFunc(all, func(a, b Refused) bool { return a.Agent == b.Agent })
	return all[:min(len(all), MaxRefused)]
}

// refusedCallers has the last refusal of each agent.
type refusedCallers struct {
	mu      sync.Mutex
	byAgent map[string]datedRefusal
}

type datedRefusal struct {
	Refused
	at time.Time
}

func (r *refusedCallers) note(refused Refused) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byAgent == nil {
		r.byAgent = map[string]datedRefusal{}
	}
	if _, known := r.byAgent[refused.Agent]; known || len(r.byAgent) < maxSightings {
		r.byAgent[refused.Agent] = datedRefusal{refused, time.Now()}
	}
}

func (r *refusedCallers) forget(agent string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.byAgent, agent)
}

func (r *refusedCallers) first() []Refused {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.byAgent, func(_ string, last datedRefusal) bool { return time.Since(last.at) > rememberRefusedFor })
	var all []Refused
	for _, last := range r.byAgent {
		all = append(all, last.Refused)
	}
	return FirstRefused(all)
}
