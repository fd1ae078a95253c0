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
	// While an agent's id is accepted too, its refusals are reported only if they have gone on for switchWithin, and until they pause for refusedAgainWithin.
	// The calls that are under way when it takes up a new certificate are no problem, but a second holder of the old one is.
	switchWithin, refusedAgainWithin = 5 * time.Second, 90 * time.Second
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
	first, at time.Time
	// accepted is set if the agent has had a call accepted since the first.
	accepted bool
}

func (d datedRefusal) isOver() bool {
	return time.Since(d.at) > rememberRefusedFor || d.accepted && time.Since(d.at) > refusedAgainWithin
}

func (r *refusedCallers) note(refused Refused) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byAgent == nil {
		r.byAgent = map[string]datedRefusal{}
	}
	last, known := r.byAgent[refused.Agent]
	if !known || last.isOver() {
		last = datedRefusal{first: time.Now()}
	}
	if known || len(r.byAgent) < maxSightings {
		last.Refused, last.at = refused, time.Now()
		r.byAgent[refused.Agent] = last
	}
}

func (r *refusedCallers) noteAccepted(agent string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last, known := r.byAgent[agent]; known {
		last.accepted = true
		r.byAgent[agent] = last
	}
}

func (r *refusedCallers) first() []Refused {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.byAgent, func(_ string, last datedRefusal) bool { return last.isOver() })
	var all []Refused
	for _, last := range r.byAgent {
		if !last.accepted || last.at.Sub(last.first) >= switchWithin {
			all = append(all, last.Refused)
		}
	}
	return FirstRefused(all)
}
