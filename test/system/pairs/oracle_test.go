package pairs

import (
	"encoding/json"
	"flag"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pellucid-freight/terrace/test/support/xfail"
)

var (
	long  = flag.Bool("long", false, "play 400 mixes and each story 10 times, in place of 12 and once")
	first = flag.Uint64("first", referenceSeed, "the first seed; with another, wrong points are only logged")
	live  = flag.Bool("live", false, "ask each step at its own time, of what has arrived; wrong points are then only logged")
)

// referenceSeed is the first seed of testdata/reference.json. Rules are tuned on the seeds from 0.
const referenceSeed = 20_000

// reference returns the wrong points that the design's prototype had in a story, on the same seeds. They are ceilings.
// The excess is where later rules cost a few more, which is an open bug. See journal/ha-pairs-merged-when-read.md.
func reference(t *testing.T, name string) (prototype, excess map[Kind]int) {
	t.Helper()
	text, err := os.ReadFile("testdata/reference.json")
	require.NoError(t, err)
	var byStory map[string]struct{ Quick, Long, QuickExcess, LongExcess map[Kind]int }
	require.NoError(t, json.Unmarshal(text, &byStory))
	require.Contains(t, byStory, name)
	if *long {
		return byStory[name].Long, byStory[name].LongExcess
	}
	return byStory[name].Quick, byStory[name].QuickExcess
}

// runs returns one number by default, and another with -long.
func runs(quick, thorough uint64) uint64 {
	if *long {
		return thorough
	}
	return quick
}

// judgeRuns allows the known excess, and returns how many wrong points the runs have beyond the prototype's.
func judgeRuns(t *testing.T, s story, n uint64) (beyond int) {
	t.Helper()
	sum := newTally()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range n {
		group.Go(func() error {
			trace := play(s, *first+i)
			asker := trace.Merged
			if *live {
				asker = trace.Live
			}
			tally, err := trace.Judge(t.Context(), asker())
			mu.Lock()
			defer mu.Unlock()
			for _, kind := range Kinds {
				sum.Points[kind] += tally.Points[kind]
				sum.Wrong[kind] += tally.Wrong[kind]
				sum.Unexcused[kind] += tally.Unexcused[kind]
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%s: %v", s.name, sum)

	prototype, excess := reference(t, s.name)
	for _, kind := range Kinds {
		assert.Positive(t, sum.Points[kind], kind)
		if *first == referenceSeed && !*live {
			assert.LessOrEqual(t, sum.Wrong[kind], prototype[kind]+excess[kind], kind)
			beyond += max(0, sum.Wrong[kind]-prototype[kind])
		}
	}
	return beyond
}

func TestWrongPointsInRandomMixesOfFaults(t *testing.T) { judgeRuns(t, mix, runs(12, 400)) }

func TestWrongPointsInEachStory(t *testing.T) {
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			if *long && slices.Contains([]string{"rolling, empty disks", "recorded counter", "unseen restart, new names"}, s.name) {
				xfail.OnRequest(t, "a series that pauses at a change of leader can leave one sample in a window of four intervals")
			}
			judgeRuns(t, s, runs(1, 10))
		})
	}
}

func TestMixesHaveNoMoreWrongPointsThanThePrototype(t *testing.T) {
	xfail.OnRequest(t, "with -long, a few more points are torn than in the design's prototype")
	assert.Zero(t, judgeRuns(t, mix, runs(12, 400)))
}

func TestTwoPairsWithOneTargetHideNothing(t *testing.T) {
	xfail.Always(t, "a second pair's new series passes for a label that a restarted replica still records")
	i := slices.IndexFunc(stories, func(s story) bool { return s.name == "two pairs" })
	trace := play(stories[i], *first)
	tally, err := trace.Judge(t.Context(), trace.Merged())
	require.NoError(t, err)
	assert.Empty(t, tally.Unexcused)
}

func TestTheOracleFindsEveryKindInTheUnionOfReplicas(t *testing.T) {
	trace := play(story{set: func(w *world, a, _ *server, at int64) {
		w.rulesApart = true
		a.blind = []fault{{at, at + 5*minute, 0}}
	}}, 1)
	tally, err := trace.Judge(t.Context(), askerOf(newStore(trace.Sent)))
	require.NoError(t, err)
	for _, kind := range []Kind{Reset, Double, Join, Gap} {
		assert.Positive(t, tally.Wrong[kind], kind)
	}

	trace = play(stories[0], 1) // The replicas' rules share their times, and each series keeps the value that came first.
	tally, err = trace.Judge(t.Context(), askerOf(newStore(trace.Sent)))
	require.NoError(t, err)
	assert.Positive(t, tally.Wrong[Torn])
}
