package columns

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

func TestNewFiltersSeeTheKeysThatADictionaryHasGained(t *testing.T) {
	s, st := newSummary(plan.Sum, by("le", "service")), inMemory(t)
	for round := range int64(3) {
		services, times := 50+10*int(round), minutes(1+round, 1+round)
		require.NoError(t, put(st, s, blockOf(t, s, times, 0, 12*services, constant(1))))
		newest := fmt.Sprint("service-", services-1)
		for want, matchers := range map[int][]*labels.Matcher{
			12:                  {labels.MustNewMatcher(labels.MatchEqual, "service", newest)},
			12 * (services - 1): {labels.MustNewMatcher(labels.MatchNotRegexp, "service", newest)},
			12 * services:       {labels.MustNewMatcher(labels.MatchNotEqual, "absent", newest)},
			0:                   {labels.MustNewMatcher(labels.MatchEqual, "absent", newest)},
			3:                   {labels.MustNewMatcher(labels.MatchRegexp, "le", "1.*"), labels.MustNewMatcher(labels.MatchEqual, "service", newest)},
		} {
			read := whole(s)
			read.Matchers = matchers
			got, err := st.Read(read, times)
			require.NoError(t, err)
			require.Len(t, valuesAt(got, 0), want, matchers)
		}
	}
}

// Each viewer of a dashboard chooses another service.
func BenchmarkNewFilter(b *testing.B) {
	for _, keys := range []int{6000, 120_000} {
		s, st := newSummary(plan.Sum, by("le", "service")), inMemory(b)
		require.NoError(b, put(st, s, blockOf(b, s, minutes(1, 1), 0, keys, constant(1))))
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			for b.Loop() {
				st.cache.DeleteFunc(func(k cacheKey) bool { return k.kind == cachedView })
				_, err := st.Read(oneService(whole(s)), minutes(1, 1))
				require.NoError(b, err)
			}
		})
	}
}
