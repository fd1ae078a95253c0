package simulation

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
)

// losses is the part of the oracle that follows a store which goes back in time. It knows only what clients were told and
// what the faults did. An answer may lack an acknowledged sample only if the store went back to before it, and the answer warns.
// After a snapshot it need not warn until an agent that saw a later write has called that log: that is limit A.
type losses struct {
	logs []logLoss
	// doubted has each sample that the store may have lost, and when it was acknowledged anew, or never.
	doubted map[sample]int64
	// keepers has the agents that acknowledged each sample.
	keepers map[sample][]*life
	// clearedAt is when the admin cleared the gaps. It is 0 before the first restore, and never until then.
	clearedAt int64
}

type logLoss struct {
	// restoredAt is when the log last finished going back, and noticedAt when it was sure to have a gap for that.
	restoredAt, noticedAt int64
	// wrote has the start of each agent's last write that was acknowledged.
	wrote map[*life]int64
	// witnesses are the agents that hold a position which the log has lost.
	witnesses map[*life]bool
}

func newLosses(logs int) losses {
	l := losses{doubted: map[sample]int64{}, keepers: map[sample][]*life{}}
	for range logs {
		l.logs = append(l.logs, logLoss{wrote: map[*life]int64{}})
	}
	return l
}

func logOf(host, logs int) int { return series.LogOf(plan.Source("host="+hostName(host)), logs) }

func (l *losses) logOf(s sample) *logLoss { return &l.logs[logOf(s.host, len(l.logs))] }

// noteStored takes in one sample of a write that has just been acknowledged.
func (l *losses) noteStored(a attempt, s sample) {
	log, now := l.logOf(s), time.Now().UnixMilli()
	if a.agent != nil {
		l.keepers[s] = append(l.keepers[s], a.agent)
	}
	if a.began <= log.restoredAt {
		l.doubted[s] = never // The answer may be the former store's.
		return
	}
	if l.doubted[s] == never {
		l.doubted[s] = now
	}
	if log.witnesses[a.agent] {
		log.noticedAt = min(log.noticedAt, now)
	}
	if a.agent != nil {
		log.wrote[a.agent] = a.began
	}
}

// excuses reports whether an answer may lack a sample that was acknowledged before the store was read, at asOf.
// admitted says that the answer warns of a gap, and that the as_of which it states for an unmended one is before that acknowledgement.
func (l *losses) excuses(s sample, asOf int64, admitted bool) bool {
	again, doubted := l.doubted[s]
	return doubted && again >= asOf && (admitted || l.logOf(s).noticedAt >= asOf)
}

// mayWarn reports whether an answer may warn of a gap.
func (l *losses) mayWarn(asOf int64) bool { return asOf <= l.clearedAt }

func warnsOfGap(a *query.Answer, text string) bool {
	warnings, _ := a.Notes(text)
	return slices.ContainsFunc(warnings, func(warning string) bool { return strings.Contains(warning, "the raw store may lack samples") })
}

func (h *history) wasRestored() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.clearedAt == never
}

// safeSamples returns those that the store certainly has.
func (h *history) safeSamples() map[sample]bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	safe := map[sample]bool{}
	for s, acked := range h.acked {
		safe[s] = acked != never && h.doubted[s] != never
	}
	return safe
}

// beginRestore notes that some logs are going back to a copy, until done is called. A declared restore writes its own gap.
func (h *history) beginRestore(to storeCopy, logs []int, declared bool) (done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.clearedAt = never
	logs = slices.DeleteFunc(slices.Clone(logs), func(log int) bool { return log == objectlog.Catalog })
	for s, acked := range h.acked {
		if acked != never && !to.safe[s] && slices.Contains(logs, logOf(s.host, len(h.logs))) {
			h.doubted[s] = never
		}
	}
	for _, number := range logs {
		log := &h.logs[number]
		log.restoredAt = never
		if declared {
			continue
		}
		log.noticedAt, log.witnesses = never, map[*life]bool{}
		for agent, began := range log.wrote {
			log.witnesses[agent] = began > to.at
		}
		clear(log.wrote)
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, number := range logs {
			log := &h.logs[number]
			log.restoredAt = time.Now().UnixMilli()
			if declared {
				log.noticedAt = min(log.noticedAt, log.restoredAt)
			}
		}
	}
}

// mendTakes is how long agents have to mend the store once all faults are over. An idle one calls each minute.
const mendTakes = 130 * time.Second

// endGaps does what an admin does after a restore: waits for the agents, and clears the gaps. The store must then have
// every sample that an agent kept. What else it lacks is lost, and from then on no answer may show it.
func (w *world) endGaps() {
	time.Sleep(mendTakes)
	w.history.takeStock(w, w.storedSamples())
	for _, gap := range w.gaps() {
		require.NoError(w.t, w.admin.ClearGap(w.ctx, gap))
	}
	w.history.mu.Lock()
	defer w.history.mu.Unlock()
	w.history.clearedAt = time.Now().UnixMilli()
}

func (h *history) takeStock(w *world, stored map[sample]bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	hasItsDisk := func(agent *life) bool {
		return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.agent == agent.disk })
	}
	for s, acked := range h.acked {
		switch {
		case stored[s]:
			h.acked[s] = min(acked, time.Now().UnixMilli())
		case acked != never && h.doubted[s] != never:
			w.t.Errorf("the store gave a wrong answer: it lacks %v, which no restore took", s)
		case slices.ContainsFunc(h.keepers[s], hasItsDisk):
			w.t.Errorf("the store gave a wrong answer: it lacks %v, which an agent with a sound disk acknowledged at %d", s, acked)
		default:
			delete(h.acked, s)
		}
	}
	clear(h.doubted)
}

// storedSamples reads the store as its admin.
func (w *world) storedSamples() map[sample]bool {
	querier, err := w.admin.Querier(0, math.MaxInt64)
	require.NoError(w.t, err)
	defer querier.Close()
	stored := map[sample]bool{}
	set := querier.Select(w.ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "g"))
	for set.Next() {
		host, err := strconv.Atoi(strings.TrimPrefix(set.At().Labels().Get("host"), "h"))
		require.NoError(w.t, err)
		for it := set.At().Iterator(nil); it.Next() == chunkenc.ValFloat; {
			stored[sample{host, it.AtT()}] = true
		}
	}
	require.NoError(w.t, set.Err())
	return stored
}
