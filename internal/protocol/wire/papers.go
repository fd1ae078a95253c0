package wire

import (
	"context"
	"net/http"
)

// papersHeader says, in a request and in its reply, which catalog the sender goes by. Package lineage gives it meaning.
const papersHeader = "Terrace-Lineage"

// Papers are what the two ends of one call show each other. An end that shows none, as an earlier release, leaves its own empty.
type Papers struct{ Caller, Callee string }

type (
	showingKey struct{}
	shownKey   struct{}
)

// Show has a call that is made with the context carry p.Caller, and fill in p.Callee from any reply.
func Show(ctx context.Context, p *Papers) context.Context {
	return context.WithValue(ctx, showingKey{}, p)
}

// Shown returns the papers of the call that is being served. The reply carries whatever Callee has when it begins.
func Shown(ctx context.Context) *Papers { return papersAt(ctx, shownKey{}) }

func papersAt(ctx context.Context, key any) *Papers {
	if p, ok := ctx.Value(key).(*Papers); ok {
		return p
	}
	return new(Papers)
}

func (p *Papers) reply(w http.ResponseWriter) {
	if p.Caller != "" {
		w.Header().Set(papersHeader, p.Callee)
	}
}
