package trial

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// A rival sends another value for a sample that was acknowledged. It must never get a 2xx. That the first value
// stays, in the raw store and in every summary, is judged with all the others.
const (
	// contested is a series that every scrape has and that panels read. It is never negative.
	contested  = "node_load1"
	rivalPause = 5 * time.Second
)

// rival contradicts a host at the agents that it writes to, until ctx ends. Half of its samples are from the last three minutes.
func (h *Host) rival(ctx context.Context) {
	for random := rand.New(rand.NewPCG(h.trial.Model.Seed, uint64(h.Number))); await.Sleep(ctx, rivalPause); {
		first, last := h.Settled()
		if random.IntN(2) == 0 {
			first = max(first, last-8)
		}
		if agents := h.Agents(); first <= last {
			_ = h.Contradict(ctx, agents[random.IntN(len(agents))], first+random.Int64N(last-first+1)) // Faults may leave it undecided.
		}
	}
}

// Settled returns the scrapes that a rival may contradict. Those that the store may have lost are left out until it has them
// again, since it alone judges conflicts, and takes writes meanwhile.
func (h *Host) Settled() (first, last int64) {
	record := h.record()
	return record.First, record.AckedBefore(h.trial.safeBefore().UnixMicro())
}

// Contradict sends an agent another value for a settled scrape, and fails the test if it is taken. It returns an error if the agent did not decide.
func (h *Host) Contradict(ctx context.Context, agent *rig.Node, scrape int64) error {
	model := h.trial.Model.Host(h.Number)
	if model.Missed(scrape) {
		return nil
	}
	all := model.Series(scrape, scrape)
	batch := all[slices.IndexFunc(all, func(s fleet.Series) bool { return s.Labels.Get("__name__") == contested })].Labels
	body := remotewrite.Encode([]series.Series{{Labels: batch, Samples: []series.Sample{{T: model.Time(scrape), F: -1}}}})
	switch reply := post(ctx, agent, versionOne(), body); {
	case reply.Undecided():
		return errors.New(reply.Text)
	case reply.Status == http.StatusBadRequest && strings.Contains(reply.Text, contested) && strings.Contains(reply.Text, "a different value is already stored"):
		h.Contradicted.Add(1)
	default:
		h.trial.T.Errorf("%s: %s answered a second value for %s at %d with %s", time.Now().Format(time.TimeOnly), agent.ID, batch, model.Time(scrape), reply)
	}
	return nil
}
