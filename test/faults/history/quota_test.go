//go:build linux

package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// fullTeam is a team that is at its quota. It has two hosts in each log, each with one active series.
// A busy host writes throughout, and keeps offering new series. A quiet one wrote once, 40 minutes ago.
type fullTeam struct {
	w           *world
	name        string
	agent       *rig.Node
	busy, quiet []string
	quietSince  time.Time

	mu sync.Mutex
	// The store must have the samples that were kept, and may have those that were undecided.
	kept, undecided []teamSample
}

type teamSample struct {
	host, series string
	t            int64
}

const activeSeries = "established"

// underQuota harms the store while a team is at its quota. A log's new owner must know the quota, and which series are active.
func underQuota(w *world, of func() harm) harm {
	team := newFullTeam(w)
	ctx, stop := context.WithCancel(w.T.Context())
	var senders sync.WaitGroup
	end := inOrder(stop, senders.Wait)
	w.T.Cleanup(end)
	for _, host := range team.busy {
		senders.Go(func() {
			for await.Sleep(ctx, time.Second) {
				team.offerNewSeries(host)
			}
		})
	}
	// After the next cut, only blocks show that the quiet hosts' series are active.
	time.Sleep(cutEvery + 10*time.Second)
	h := of()
	h.mend = inOrder(h.mend, end, func() {
		team.awaitRefusals()
		for _, host := range team.quiet {
			// The repeat comes last, since it would remind the owner of the series.
			team.writeActiveSeries(host, time.Now())
			team.writeActiveSeries(host, team.quietSince)
		}
		team.audit()
		w.setLimits(cardinality.Limits{})
	})
	return h
}

func (w *world) setLimits(limits cardinality.Limits) {
	w.Await("the limits are set", func() error { return w.Store.SetLimits(w.T.Context(), limits) })
}

func newFullTeam(w *world) *fullTeam {
	team := &fullTeam{w: w, name: fmt.Sprint("team-", len(w.Faults())), agent: w.one("agent"), quietSince: time.Now().Add(-40 * time.Minute)}
	for _, log := range w.Logs() {
		if log.Log == objectlog.Catalog {
			continue
		}
		busy, quiet := w.hostInLog(team.name+"-busy", log.Log), w.hostInLog(team.name+"-quiet", log.Log)
		team.writeActiveSeries(busy, time.Now())
		team.writeActiveSeries(quiet, team.quietSince)
		team.busy = append(team.busy, busy)
		team.quiet = append(team.quiet, quiet)
	}
	// A new owner need not count the quiet hosts until they write, so the busy ones alone fill the quota.
	w.setLimits(cardinality.Limits{Teams: map[string]int64{team.name: int64(len(team.busy))}})
	return team
}

// offer sends some samples in one request, once.
func (team *fullTeam) offer(samples ...teamSample) trial.Reply {
	var batch []series.Series
	for _, s := range samples {
		name := labels.FromStrings("__name__", "rationed", "team", team.name, "host", s.host, "series", s.series)
		batch = append(batch, series.Series{Labels: name, Samples: []series.Sample{{T: s.t}}})
	}
	return team.w.Offer(team.agent, batch...)
}

func (team *fullTeam) note(list *[]teamSample, samples ...teamSample) {
	team.mu.Lock()
	defer team.mu.Unlock()
	*list = append(*list, samples...)
}

// writeActiveSeries sends a sample that no limit may refuse.
func (team *fullTeam) writeActiveSeries(host string, at time.Time) {
	sample := teamSample{host, activeSeries, at.UnixMilli()}
	team.w.Await(host+" gets a verdict", func() error {
		reply := team.offer(sample)
		if reply.Undecided() {
			return errors.New(reply.String())
		}
		assert.True(team.w.T, reply.Taken(), "an active series was refused: %s", reply)
		return nil
	})
	team.note(&team.kept, sample)
}

// offerNewSeries sends a host's active series together with a new one, and reports whether that one was refused.
func (team *fullTeam) offerNewSeries(host string) bool {
	now := time.Now()
	active := teamSample{host, activeSeries, now.UnixMilli()}
	fresh := teamSample{host, fmt.Sprint("new-", now.UnixNano()), now.UnixMilli()}
	reply := team.offer(active, fresh)
	switch {
	case reply.Taken():
		team.note(&team.kept, active, fresh)
		return false
	case reply.Undecided():
		team.note(&team.undecided, active, fresh)
		return false
	}
	t := team.w.T
	assert.Equal(t, http.StatusBadRequest, reply.Status, reply.Text)
	assert.Contains(t, reply.Text, "quota")
	assert.Contains(t, reply.Text, fresh.series)
	assert.NotContains(t, reply.Text, activeSeries)
	team.note(&team.kept, active)
	return true
}

// awaitRefusals gives every log the minute for which a quota may be passed.
func (team *fullTeam) awaitRefusals() {
	deadline := time.Now().Add(time.Minute)
	for _, host := range team.busy {
		team.w.Must(cluster.AwaitUntil(deadline, "the quota holds", func() error {
			if !team.offerNewSeries(host) {
				return fmt.Errorf("%s is not refused", host)
			}
			return nil
		}))
	}
}

// audit checks that the store has what was kept, and nothing that was refused.
func (team *fullTeam) audit() {
	var stored []teamSample
	team.w.Await("the store is read", func() error {
		all, err := team.w.fromRaw(fmt.Sprintf("rationed{team=%q}", team.name))
		for _, s := range all {
			for _, point := range s.Values {
				stored = append(stored, teamSample{s.Metric["host"], s.Metric["series"], point.T})
			}
		}
		return err
	})
	assert.Subset(team.w.T, stored, team.kept, "a sample that was kept is lost")
	assert.Subset(team.w.T, append(team.undecided, team.kept...), stored, "a series that was refused is stored")
}
