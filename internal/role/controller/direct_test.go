package controller

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/evaluate"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/test/xfail"
)

// plannedCluster has an active plan.
func plannedCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.addAggregators("g0")
	c.addEngines("e0")
	require.True(t, ask(c, admin.InstallMethod, summing("m")).Fits)
	time.Sleep(5 * time.Second)
	return c
}

// put stores one sample of some age, and returns its time.
func (c *cluster) put(into rawclient.Store, age time.Duration, pairs ...string) int64 {
	at := time.Now().Add(-age).UnixMilli()
	series := rawclient.Series{Labels: labels.FromStrings(append([]string{"__name__", "m"}, pairs...)...), Samples: []rawclient.Sample{{T: at, F: 1}}}
	_, err := into.Write(c.Context(), []rawclient.Series{series}, nil)
	require.NoError(c, err)
	return at
}

// addAgent enrols an agent that owns a source, and returns its copy of the samples.
func (c *cluster) addAgent(id string, source plan.Source) rawclient.Store {
	held := rawclient.NewMemory()
	pull.AgentCount.Handle(endpoint{c.net, id}, func(ctx context.Context, r pull.CountRequest) (pull.CountReply, error) {
		n, err := evaluate.Count(ctx, held, plan.DefaultSourceLabels(), []plan.Source{r.Source.Source}, r.Span, math.MaxInt)
		return pull.CountReply{Samples: n, Whole: true}, err
	})
	ask(c, controlapi.Enrol, claiming(id, source))
	return held
}

// directChanges returns the times that the markers of direct writes after a position cover.
func (c *cluster) directChanges(after plan.Position) (changed pane.Spans) {
	markers, err := c.raw.Markers(c.Context(), plan.DirectWriter, after)
	require.NoError(c, err)
	for _, m := range markers {
		changed = changed.Union(pane.Set(m.Changed))
	}
	return changed
}

func (c *cluster) enrolment(source plan.Source) plan.Enrolment {
	return c.state().Enrolled("", []plan.Source{source}).Claimed[0]
}

func (c *cluster) hasProblem(code string) bool {
	return slices.ContainsFunc(c.status().Problems, func(p admin.Problem) bool { return p.Code == code })
}

func position() plan.Position { return plan.Position(time.Now().UnixMilli()) }

func TestSourcesThatNoAgentWroteAreTakenIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		c.put(c.addAgent("a", "host=a"), 0, "host", "a", "instance", "not-a-source")
		c.put(c.raw, 0, "host", "a", "instance", "not-a-source")
		c.put(c.raw, 100*time.Hour, "host", "before-any-plan")
		time.Sleep(5 * time.Minute)
		require.Empty(t, c.state().Direct())

		// A sender that has just begun leaves history alone, and is marked for as long as it sends.
		c.put(c.raw, 0, "instance", "live")
		time.Sleep(time.Minute)
		require.Equal(t, []plan.Source{"instance=live"}, c.state().Direct())
		require.Empty(t, c.enrolment("instance=live").Owner)
		require.False(t, c.directChanges(0).Has(time.Now().Add(-time.Hour).UnixMilli()))
		before, at := position(), c.put(c.raw, 0, "instance", "live")
		time.Sleep(3 * time.Second)
		require.True(t, c.directChanges(before).Has(at))
		require.True(t, c.hasProblem("direct_writes"))

		old := c.put(c.raw, 20*time.Hour, "host", "ended")
		c.put(c.raw, time.Hour)
		time.Sleep(2 * time.Minute)
		require.ElementsMatch(t, []plan.Source{"instance=live", "host=ended", plan.Unlabelled}, c.state().Direct())
		require.True(t, c.directChanges(c.enrolment("host=ended").Claims[0].Since).Has(old), "a reader that is new to the claim must be told of the history")

		time.Sleep(20 * time.Minute)
		require.False(t, c.hasProblem("direct_writes"))
		before = position()
		time.Sleep(5 * time.Minute)
		require.Empty(t, c.directChanges(before), "sources that have ended cost nothing")
		c.put(c.raw, time.Minute, "host", "ended")
		time.Sleep(3 * time.Minute)
		before, old = position(), c.put(c.raw, 30*time.Hour, "host", "ended")
		time.Sleep(5 * time.Minute)
		require.True(t, c.directChanges(before).Has(old), "history that is loaded later")
	})
}

func TestTheAuditFindsDirectWritesToAnOwnedSource(t *testing.T) {
	for name, age := range map[string]time.Duration{"live": 0, "late": 20 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := plannedCluster(t)
				held := c.addAgent("a", "host=a")
				send := func(d time.Duration) {
					for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(15 * time.Second) {
						c.put(c.raw, 0, "host", "a")
						c.put(held, 0, "host", "a")
					}
				}
				send(5 * time.Minute)
				owned := c.enrolment("host=a")
				require.Equal(t, "a", owned.Owner)

				// Only the store gets this sample, until the agent is made to refill below.
				first := c.put(c.raw, age, "host", "a", "via", "store")
				send(5 * time.Minute)
				found := c.enrolment("host=a")
				require.True(t, found.Owner == "" || found.Epoch > owned.Epoch, "the agent's copy must no longer pass for whole")
				require.True(t, c.directChanges(0).Has(first))

				c.put(held, time.Since(time.UnixMilli(first)), "host", "a", "via", "store")
				send(15 * time.Minute)
				require.Equal(t, "a", c.enrolment("host=a").Owner)
				require.Greater(t, c.enrolment("host=a").Epoch, owned.Epoch, "the agent must refill its copy")
			})
		})
	}
}

func TestTooManyStraysAreFencedOffUntilAgentsClaimThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		var sources []plan.Source
		var newest int64
		for i := range rules.MaxDirect + 1 {
			sources, newest = append(sources, plan.Source(fmt.Sprint("host=", i))), c.put(c.raw, 3*time.Hour, "host", fmt.Sprint(i))
		}
		time.Sleep(2 * time.Minute)
		fence := c.catalog().Forgotten
		require.GreaterOrEqual(t, fence, newest)
		require.Less(t, fence, time.Now().Add(-time.Hour).UnixMilli(), "later times are still served")
		require.Empty(t, c.state().Direct())
		require.True(t, c.hasProblem("direct_writes"))
		time.Sleep(5 * time.Minute)
		require.Equal(t, fence, c.catalog().Forgotten)

		for i := range sources {
			c.put(c.raw, 0, "host", fmt.Sprint(i))
		}
		time.Sleep(30 * time.Second)
		require.EqualValues(t, rawclient.EndOfTime, c.catalog().Forgotten)

		ask(c, controlapi.Enrol, claiming("a", sources...))
		time.Sleep(2 * time.Minute)
		require.Zero(t, c.catalog().Forgotten)
	})
}

func TestAnyNumberOfDirectSendersLeaveSummariesOn(t *testing.T) {
	xfail.Always(t, "summaries serve nothing while over 500 sources are written straight to the store")
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		for i := range rules.MaxDirect + 1 {
			c.put(c.raw, 0, "host", fmt.Sprint(i))
		}
		time.Sleep(30 * time.Second)
		require.Zero(t, c.catalog().Forgotten)
	})
}

func TestStatusQuotesASourcesLabel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		c.put(c.raw, 0, "host", "a\x1b[2J\nProblem: forged")
		time.Sleep(time.Minute)
		var text strings.Builder
		require.NoError(t, new(c.status()).WriteText(&text))
		require.Contains(t, text.String(), `a\x1b[2J\nProblem: forged`)
	})
}

// A node that no controller answers goes on serving summaries unless the store has a marker of the catalog that it lacks.
func TestANodeThatHasMissedAFenceCanTell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := plannedCluster(t)
		known := c.catalog().Position
		for i := range rules.MaxDirect + 1 {
			c.put(c.raw, 3*time.Hour, "host", fmt.Sprint(i))
		}
		time.Sleep(2 * time.Minute)
		require.NotZero(t, c.catalog().Forgotten)
		later, err := c.raw.Markers(c.Context(), plan.CatalogWriter, known)
		require.NoError(t, err)
		require.NotEmpty(t, later)
	})
}
