package controlapi

import (
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// ScopeOf is a linearizable read of what the agent with an id may read in the embedded store, which is the one to ask.
var ScopeOf = wire.Method[string, Scope]{Name: "controller/scope"}

// Scope is the sources whose samples an agent may read.
type Scope struct {
	SourceLabels plan.SourceLabels
	// Sources are those on which any of its members has a claim, released or not. They are sorted.
	Sources []plan.Source
}
