package wire_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

func TestScopesAreComparedAsTheSetsThatTheyStandFor(t *testing.T) {
	entries := []string{"*", "h=*", "h=a*", "h=a", "h=ab", "h=ab*", "i=a"}
	sources := []string{"h=", "h=a", "h=ab", "h=abc", "h=ac", "h=b", "i=a", "j=a"}
	scopes := []wire.Scope{nil}
	for _, a := range entries {
		for _, b := range entries {
			scopes = append(scopes, wire.Scope{a, b})
		}
	}
	for _, a := range scopes {
		for _, b := range scopes {
			require.Equal(t, !slices.ContainsFunc(sources, func(s string) bool { return b.Has(s) && !a.Has(s) }), a.Covers(b), "%q, %q", a, b)
			shared := wire.Scope(a.Shared(b))
			for _, s := range sources {
				require.Equal(t, a.Has(s) && b.Has(s), len(shared) > 0 && shared.Has(s), "%q, %q, %q", a, b, s)
			}
		}
	}
}
