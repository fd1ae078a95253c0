package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/role/controller/store"
)

// world commits changes to a State, by way of their encoding.
type world struct {
	*State
	t   require.TestingT
	now int64
	// epochs has those that each source has had, in order.
	epochs map[plan.Source][]uint64
}

func newWorld(t require.TestingT) *world {
	return &world{State: NewState(), t: t, now: 1000, epochs: map[plan.Source][]uint64{}}
}

// epoch counts a source's epochs, which must have risen. Their own numbers follow the clock.
func (w *world) epoch(s plan.Source) int {
	w.epochs[s] = slices.Compact(append(w.epochs[s], w.enrolment(s).Epoch))
	require.True(w.t, slices.IsSorted(w.epochs[s]))
	return len(w.epochs[s])
}

func (w *world) do(edit func(*Change)) {
	writes, err := w.Propose(w.now, edit)
	require.NoError(w.t, err)
	require.NoError(w.t, w.Apply(store.Update{Revision: w.Revision() + 1, Writes: writes}))
}

func (w *world) enrol(r controlapi.EnrolRequest) (name string) {
	if r.URL == "" {
		r.URL = r.Agent
	}
	w.do(func(c *Change) { name = c.Enrol(r) })
	return name
}

func (w *world) claim(agent string, at plan.Position, sources ...plan.Source) {
	w.enrol(controlapi.EnrolRequest{Agent: agent, Position: at, Claim: sources})
}

func (w *world) release(agent string, at plan.Position, sources ...plan.Source) {
	w.enrol(controlapi.EnrolRequest{Agent: agent, Position: at, Release: sources})
}

// idle lets hours pass in which nobody writes a marker.
func (w *world) idle(hours int) {
	for range hours {
		w.now += int64(hour)
		w.do(func(c *Change) { c.Grow(c.Age(), time.Hour) })
		w.do(func(c *Change) {
			c.Expire(c.Expired())
			for _, p := range c.Probes() {
				c.Probed(p)
			}
		})
	}
}

func (w *world) owner(s plan.Source) string {
	return fmt.Sprintf("%s/%d", w.enrolment(s).Owner, w.epoch(s))
}

func TestOwnership(t *testing.T) {
	const s = "host=s"
	w := newWorld(t)
	w.claim("a", 10, s)
	first := w.enrolment(s).Claims[0]
	require.Equal(t, plan.Claim{Member: "a", Since: 10, Added: 1000}, first)
	require.Equal(t, "a/1", w.owner(s))
	w.release("a", 20, s)
	require.Equal(t, "a/1", w.owner(s))
	w.claim("a", 30, s)
	require.Equal(t, "a/1", w.owner(s), "nobody else could have written")
	first.Resumed = plan.Resumption{Since: 30, Added: w.Catalog().Position}
	require.Equal(t, first, w.enrolment(s).Claims[0])
	w.claim("b", 5, s)
	require.Equal(t, "/1", w.owner(s))
	w.release("b", 6, s)
	require.Equal(t, "a/2", w.owner(s))
	w.release("a", 40, s)
	w.claim("b", 7, s)
	require.Equal(t, "b/3", w.owner(s))
	require.Len(t, w.Roster(0).Members, 2)
	require.Empty(t, w.Roster(1).Sources, "the source stays out of b's home")
}

func TestADelayedReleaseDoesNotUndoALaterClaim(t *testing.T) {
	w := newWorld(t)
	w.claim("a", 10, "host=s")
	w.claim("a", 20, "host=s") // its release at 20 had timed out
	w.release("a", 20, "host=s")
	require.Len(t, w.Enrolled("a", nil).Held, 1)
	w.release("a", 21, "host=s")
	require.Empty(t, w.Enrolled("a", nil).Held)
}

func TestWhichMemberAnAgentIs(t *testing.T) {
	w := newWorld(t)
	as := func(disk, url string) string {
		return w.enrol(controlapi.EnrolRequest{Agent: "a", Member: disk, URL: url, Claim: []plan.Source{"host=s"}})
	}
	require.Equal(t, "a", as("", "here"))
	before := w.Catalog()
	require.Equal(t, "a", as("", "here"), "a lost disk")
	require.Equal(t, before, w.Catalog())
	require.Equal(t, "a", as("a", "there"), "a moved disk")
	require.Greater(t, w.Roster(0).Position, before.Position)
	require.Equal(t, "there", w.Roster(0).Members[0].URL)
	require.Equal(t, "a~2", as("", "here"), "the first may still run")
	require.Equal(t, "a~2", as("", "here"), "a retry")
	require.Equal(t, "b", w.enrol(controlapi.EnrolRequest{Agent: "b", Member: "a"}), "another agent's disk")
}

func TestExpiry(t *testing.T) {
	w := newWorld(t)
	w.claim("a", 1, "host=s")
	require.Equal(t, "a/1", w.owner("host=s"))
	w.idle(50)
	w.claim("a", 1) // a sign of life
	w.idle(51)
	require.Len(t, w.Enrolled("a", nil).Held, 1)
	w.idle(1)
	require.Empty(t, w.Enrolled("a", nil).Held)
	released := w.now
	w.do(func(c *Change) { c.RegisterReplica("c", "c", nil, "life") })
	w.idle(51)
	require.Len(t, w.Roster(0).Members, 1)
	w.idle(1)
	require.Empty(t, w.Roster(0).Members)
	require.EqualValues(t, w.now, w.Roster(0).Position)
	w.idle(35*24 + 1 - 52)
	require.Equal(t, []plan.Enrolment{{Source: "host=s", Epoch: 1, Ended: plan.Position(released)}}, w.Roster(0).Sources)
	require.Zero(t, w.Catalog().Forgotten)
	w.idle(1)
	require.Empty(t, w.Roster(0).Sources)
	require.EqualValues(t, w.now, w.Roster(0).Position)
	require.Equal(t, released+maxAhead, w.Catalog().Forgotten)

	w.idle(24)
	w.claim("b", 1, "host=s")
	require.Len(t, w.Roster(0).Sources, 1, "it is still pinned")
	require.Equal(t, "b/2", w.owner("host=s"))
	w.idle(39 * 24)
	require.Empty(t, w.members)
	require.Empty(t, w.sources)
}

func TestTheOldestRetiredSourcesLeaveAFullRoster(t *testing.T) {
	w := newWorld(t)
	w.do(func(c *Change) { c.RegisterReplica("c", "c", nil, "life") })
	var newer []plan.Source
	for i := range maxRetired {
		newer = append(newer, plan.Source(fmt.Sprint("host=", i)))
	}
	w.claim("a", 1, append(newer, "host=oldest")...)
	w.release("a", 2, "host=oldest")
	released := w.Catalog().Position
	w.idle(1)
	w.release("a", 3, newer...)
	w.idle(54)
	require.Len(t, w.Roster(0).Sources, maxRetired)
	require.EqualValues(t, int64(released)+maxAhead, w.Catalog().Forgotten)
}

func TestAnOlderCatalogKeepsNoRetiredSource(t *testing.T) {
	w := newWorld(t)
	w.claim("a", 1, "host=s")
	w.release("a", 2, "host=s")
	w.idle(52)
	require.Empty(t, w.Roster(0).Sources)
	require.NotZero(t, w.Catalog().Forgotten)
}

func TestADeputyRefillsWheneverAnotherMayHaveWritten(t *testing.T) {
	const s = "host=s"
	w := newWorld(t)
	deputy := func() string { return fmt.Sprintf("%s/%d", w.enrolment(s).Deputy, w.epoch(s)) }
	silent := func(newest plan.Position, d time.Duration) {
		silence := Silence{Member: "old", Newest: newest, For: d}
		w.do(func(c *Change) { c.Lull(silence, c.Unsettled(silence)) })
	}
	w.claim("old", 1, s)
	silent(10, time.Hour)
	require.Equal(t, "old/1", w.owner(s), "alone, it stays the owner")
	w.claim("new", 1, s)
	silent(10, time.Minute)
	require.Equal(t, "/1", deputy())
	silent(10, DormantAfter)
	require.Equal(t, "new/2", deputy())
	require.Equal(t, "/2", w.owner(s), "an older aggregator sees a shared source")
	require.Len(t, w.Enrolled("old", nil).Held, 1)
	require.Equal(t, "new", w.CopyOf(s).Name, "the deputy's copy is audited")

	silent(11, 0)
	silent(11, DormantAfter)
	require.Equal(t, "/2", deputy(), "it has come back once")
	silent(11, dormantAgainAfter)
	require.Equal(t, "new/3", deputy())
	w.claim("old", 11, s)
	require.Equal(t, "/3", deputy())
	silent(12, dormantAgainAfter)
	require.Equal(t, "new/4", deputy())
	w.release("old", 13, s)
	require.Equal(t, "/5", deputy())
	require.Equal(t, "new/5", w.owner(s))
}

func TestALongHistoryKeepsClaimsLonger(t *testing.T) {
	w := newWorld(t)
	w.claim("a", 1, "host=s")
	p := &plan.Plan{Generation: 1, Summaries: []*plan.Summary{{History: int64(7 * 24 * hour), Reach: int64(24 * hour)}}}
	w.do(func(c *Change) { require.NoError(t, c.Stage(Basis{}, &Installed{Plan: p}, "")) })
	w.do(func(c *Change) { require.ErrorIs(t, c.Stage(Basis{}, &Installed{Plan: p}, ""), ErrOvertaken) })
	w.idle(8 * 24)
	require.Len(t, w.Enrolled("a", nil).Held, 1)
	w.idle(2)
	require.Empty(t, w.Enrolled("a", nil).Held)
}

// TestRostersKeepTheirPromises checks what readers of rosters rely on, against a model of who may have written.
func TestRostersKeepTheirPromises(t *testing.T) {
	sources := []plan.Source{"host=x", "host=y", "host=z"}
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		shardOf, writers := map[plan.Source]int{}, map[string]string{}
		for at := range plan.Position(40) {
			w.now += rapid.Int64Range(-50, 50).Draw(t, "clock step")
			before := map[int]*plan.Roster{}
			for _, shard := range w.Catalog().Shards {
				before[shard.ID] = w.Roster(shard.ID)
			}
			position := w.Catalog().Position
			agent, source := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "agent"), rapid.SampledFrom(sources).Draw(t, "source")
			r := controlapi.EnrolRequest{Agent: agent, Member: agent, URL: rapid.SampledFrom([]string{"u", "u", "u", "v"}).Draw(t, "url"), Position: at}
			switch rapid.IntRange(0, 2).Draw(t, "action") {
			case 0:
				r.Claim = []plan.Source{source}
				w.enrol(r)
			case 1:
				r.Release = []plan.Source{source}
				w.enrol(r)
			case 2: // a commit that loses its race leaves no trace
				r.Claim = sources
				_, err := w.Propose(w.now, func(c *Change) { c.Enrol(r) })
				require.NoError(t, err)
				require.Equal(t, position, w.Catalog().Position)
			}
			for _, shard := range w.Catalog().Shards {
				roster := w.Roster(shard.ID)
				if old := before[shard.ID]; old == nil || old.Position != roster.Position {
					require.Greater(t, roster.Position, position)
					require.Equal(t, w.Catalog().Position, roster.Position)
				} else {
					require.Equal(t, old, roster, "a roster changes only with its position")
				}
				for _, e := range roster.Sources {
					if _, seen := shardOf[e.Source]; !seen {
						shardOf[e.Source] = shard.ID
					}
					require.Equal(t, shardOf[e.Source], shard.ID)
					// Once a second member may have written in an epoch, that epoch never has an owner again.
					epoch := fmt.Sprint(e.Source, e.Epoch)
					for _, c := range e.Claims {
						if c.Released == 0 && writers[epoch] == "" {
							writers[epoch] = c.Member
						} else if c.Released == 0 && writers[epoch] != c.Member {
							writers[epoch] = "several"
						}
					}
					if e.Owner != "" {
						require.Equal(t, writers[epoch], e.Owner)
					} else {
						require.Greater(t, len(slices.DeleteFunc(e.Claims, func(c plan.Claim) bool { return c.Released != 0 })), 1)
					}
				}
			}
		}
	})
}

func FuzzApply(f *testing.F) {
	writes, err := NewState().Propose(1, func(c *Change) {
		c.Enrol(controlapi.EnrolRequest{Agent: "a", URL: "u", Claim: []plan.Source{"host=s"}})
	})
	require.NoError(f, err)
	for _, w := range writes {
		f.Add(w.Key, w.Value, 3)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte, flip int) {
		apply := func(value []byte) error {
			return NewState().Apply(store.Update{Writes: []store.Write{{Key: key, Value: value}}})
		}
		if apply(value) == nil && len(value) > 0 {
			damaged := slices.Clone(value)
			damaged[uint(flip)%uint(len(value))] ^= 1
			require.ErrorIs(t, apply(damaged), store.ErrDamaged)
		}
	})
}

func TestEveryRecordThatIsWrittenCanBeRead(t *testing.T) {
	for _, written := range []*Installed{{Text: "a label value of \xff"}, {Readers: make([][]int, 200_000)}} {
		value, err := encode(written)
		require.NoError(t, err)
		read, err := decode[Installed](value)
		require.NoError(t, err)
		require.Equal(t, written, read)
	}
}
