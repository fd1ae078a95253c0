package pairs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
	"github.com/pellucid-freight/terrace/test/support/longtest"
)

// gradesOf lists the grades that a trace gets, each with the time at which it is given.
func gradesOf(trace Trace) (grades []string) {
	for _, s := range trace.stored() {
		if replica.IsGrade(s.Labels) {
			grades = append(grades, fmt.Sprint(s.Labels, " ", s.T, " at ", s.At))
		}
	}
	slices.Sort(grades)
	return grades
}

// withTakeovers has the log change hands three times between two times.
func (tr Trace) withTakeovers(r *rand.Rand, from, to int64) Trace {
	for range 3 {
		tr.Takeovers = append(tr.Takeovers, from+r.Int64N(to-from))
	}
	slices.Sort(tr.Takeovers)
	return tr
}

// Several mishaps of a target that is slower than a lookback can span more hours than an owner remembers.
// A new owner then differs from the old one in what it has forgotten, so those worlds are left out.
func TestATakeoverChangesNoGradeOfAgreeingReplicas(t *testing.T) {
	t.Parallel()
	// Each of these once lost a grade.
	seeds := []uint64{533, 934, 943, 1159, 1190, 1229, 2273, 3270}
	for i := range longtest.Size(uint64(60), 600) {
		w := drawAgreeing(*first+i, anyMishap...)
		if len(w.mishaps) < 2 || !slices.ContainsFunc(w.groups, func(group schedule) bool { return group.interval > 5*minute }) {
			seeds = append(seeds, *first+i)
		}
	}
	for _, seed := range seeds {
		w := drawAgreeing(seed, anyMishap...)
		trace := w.trace()
		taken := trace.withTakeovers(rand.New(rand.NewPCG(seed, 4)), 15*minute, w.length)
		require.Equal(t, gradesOf(trace), gradesOf(taken), "seed %d: %v, with takeovers at %v", seed, w, taken.Takeovers)
	}
}
