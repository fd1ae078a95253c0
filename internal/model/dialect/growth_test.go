package dialect

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortQueriesCannotAskForAllMemory(t *testing.T) {
	nest := func(depth int, format string) string {
		text := "up"
		for range depth {
			text = fmt.Sprintf(format, text)
		}
		return text
	}
	matchers := func(n int, pattern string) string { return "up{" + strings.Repeat("a=~`"+pattern+"`,", n) + "}" }
	for name, c := range map[string]struct{ text, refusal string }{
		"joins of joins":           {nest(3, `label_join(%s, "a", ""`+strings.Repeat(`, "a"`, 1000)+`)`), "label_join"},
		"repeated groups":          {nest(2, `label_replace(%s, "a", "`+strings.Repeat("$1", 500)+`", "a", "(.*)")`), "label_replace"},
		"doubling across a sum":    {nest(40, `sum by (a) (label_join(%s, "a", "", "a", "a")) or up`), "label_join"},
		"long repeats":             {matchers(3, "("+strings.Repeat("x", 1000)+"){1000}"), "regular expressions"},
		"escaped repeats":          {"up{" + strings.Repeat(`a=~"(`+strings.Repeat("x", 1000)+`)\x7b1000}",`, 3) + "}", "regular expressions"},
		"many Unicode classes":     {matchers(20, strings.Repeat(`\pL`, 1000)), "regular expressions"},
		"a long chain of renames":  {nest(200, `label_replace(%s, "a", "pod-$1", "a", "x(.*)")`), ""},
		"a few joins":              {nest(5, `label_join(%s, "a", "/", "a", "b", "c")`), ""},
		"a long list of values":    {matchers(1, strings.Repeat(`host-1\.example|`, 50_000)+"x{2}"), ""},
		"usual repeats and braces": {matchers(50, `[0-9a-f]{64}|\pL{1,20}|/users/{id}`), ""},
	} {
		if _, err := Parse(c.text); c.refusal == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, c.refusal, name)
		}
	}
}
