package replicas

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/metadata"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	// patience is how long a leader may be silent while a sample waits for it: twice the 5 s that Prometheus keeps a batch.
	patience = 10 * time.Second
	// longestHold is how long a sample waits for a leader that is sending others. It is within a sender's usual 30 s.
	longestHold = 2 * patience
	// overtakenHold is how long it waits once the leader has sent later scrapes of other series. One of the leader's requests
	// has then hung, and comes again after its 30 s. A new term would begin past those scrapes, and leave them mixed.
	overtakenHold = 75 * time.Second
	// holdCheck is how often a request that is held looks for news of its leaders.
	holdCheck = 50 * time.Millisecond
)

// entry is one series of a share, until all its samples are stored or dropped.
type entry struct {
	hearing
	// place indexes the share.
	place    int
	metadata metadata.Metadata
	// sent are all its samples.
	sent []rawclient.Sample
	// rest are the samples that are not stored, and markers those of them that are to be postponed.
	rest, markers []rawclient.Sample
	// takings are those of the current round.
	takings []taking
	// cuts are those that the current round has found to be worth considering.
	cuts []postponed
	// waits is the verdict on the sample at waitsAt, the first that cannot be decided yet. It is store if there is none.
	waits   verdict
	waitsAt int64
	// stoodFor means that the samples which wait can be acknowledged all the same, and released that they have been.
	stoodFor, released bool
	// retried is the share's released.
	retried bool
	// heeded means that the current round has looked at its samples.
	heeded bool
	// judged means that it has had a round, and left is how many samples the last one did not store.
	judged bool
	left   int
}

// wait is what a request waits for in one group.
type wait struct {
	until time.Duration
	// news is the group's at the time. Nothing more can be decided until that changes.
	news uint64
	// only, unless it is nil, says what is news instead. It is called with the filter's mutex held.
	only func() bool
}

// writeShares stores or drops each sample of some replicas. It takes rounds, of which each stores all that can be decided.
// Only between them does it wait, so two replicas that each lead some of the groups do not hold each other up.
//
// A request has several shares if a proxy has merged several senders', or if the agent scrapes several replicas.
func (f *Filter) writeShares(ctx context.Context, shares ...*share) (refusals []rawclient.Refusal, err error) {
	var all []*entry
	pending := make([][]*entry, len(shares))
	for n, s := range shares {
		ids := make([]controlapi.Group, len(s.series))
		for i, series := range s.series {
			ids[i] = f.groupOf(series.Labels)
		}
		tenures, leave, err := f.lease.enter(ctx, ids)
		if err != nil {
			return nil, err
		}
		defer leave()
		if !s.overdue {
			defer f.noteRequest(s)()
		}
		pending[n] = f.enter(s, ids, tenures)
		all = append(all, pending[n]...)
	}
	for {
		var waiting []map[*group]wait
		for n, s := range shares {
			if len(pending[n]) == 0 {
				continue
			}
			waits := map[*group]wait{}
			refused, err := f.round(ctx, s, pending[n], waits)
			if err != nil {
				return nil, err
			}
			refusals = append(refusals, refused...)
			// What was dropped of a group stays open too, since it is stored after all if its scrape is taken or begins a term.
			pending[n] = slices.DeleteFunc(pending[n], func(e *entry) bool { return len(e.rest) == 0 || waits[e.group].until == 0 })
			if len(pending[n]) > 0 {
				waiting = append(waiting, waits)
			}
		}
		if len(waiting) == 0 {
			f.setAside(all)
			return refusals, nil
		}
		for !slices.ContainsFunc(waiting, f.hasNews) {
			if s := shares[0]; len(shares) == 1 && !s.overdue && !s.released && f.release(pending[0]) {
				f.setAside(slices.DeleteFunc(all, func(e *entry) bool { return e.released }))
				return refusals, nil
			}
			if !await.Sleep(ctx, holdCheck) {
				return nil, fmt.Errorf("waiting for the leading replica's samples; retry: %w", ctx.Err())
			}
		}
	}
}

func (f *Filter) hasNews(waits map[*group]wait) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.now()
	for g, w := range waits {
		if now >= w.until || w.only != nil && w.only() || w.only == nil && g.news != w.news {
			return true
		}
	}
	return false
}

// enter finds the group of each series, and the scrapes that the share shows to have succeeded.
func (f *Filter) enter(s *share, ids []controlapi.Group, tenures []tenure) []*entry {
	spans := map[controlapi.Group]pane.Span{}
	for i := range s.series {
		span := rawclient.Hull(s.series[i : i+1])
		if others, ok := spans[ids[i]]; ok {
			span = pane.Span{From: min(span.From, others.From), To: max(span.To, others.To)}
		}
		spans[ids[i]] = span
	}
	entries, pointers := make([]entry, len(ids)), make([]*entry, 0, len(ids))
	f.mu.Lock()
	defer f.mu.Unlock()
	now, fresh := f.now(), f.env.Clock().Add(-patience).UnixMilli()
	f.partnersDue = cmp.Or(f.partnersDue, now+longestHold)
	groups := make([]*group, len(ids))
	for i, series := range s.series {
		if old := f.groups[ids[i]]; (s.overdue || s.released) && (old == nil || old.tenure != tenures[i]) {
			continue // Another agent may have had the group since these were put off.
		}
		if groups[i] = f.join(ids[i], tenures[i], s.replica, spans[ids[i]].From); !s.overdue && isUpSeries(series.Labels) {
			groups[i].noteUp(series.Labels, now)
		}
	}
	for i, series := range s.series {
		g := groups[i]
		if g == nil {
			continue
		}
		t := g.targetOf(series.Labels)
		t.heard = now
		if !s.overdue && g.last().Leader == s.replica {
			g.hear(now)
		}
		if !s.overdue && g.Paired {
			if t.receive(s.replica, series, now); isUpSeries(series.Labels) {
				f.postpone(t.reconsider(now)...)
			}
		}
		h := hearing{from: s.replica, group: g, target: t, labels: series.Labels, fresh: fresh, partnersDue: f.partnersDue, overdue: s.overdue, cut: s.cut}
		h.retry = !s.overdue && f.isRetry(g, s.replica, now)
		entries[i] = entry{hearing: h, place: i, metadata: series.Metadata, sent: series.Samples, rest: series.Samples, retried: s.released}
		pointers = append(pointers, &entries[i])
	}
	return pointers
}

// round stores the samples that need wait no longer, and returns the refusals among them. It adds to waits.
func (f *Filter) round(ctx context.Context, s *share, entries []*entry, waits map[*group]wait) ([]rawclient.Refusal, error) {
	done := f.takeTurn(entries)
	defer done()
	kept, err := f.decide(ctx, entries, waits)
	var refusals []rawclient.Refusal
	if err == nil && slices.ContainsFunc(kept, func(s rawclient.Series) bool { return len(s.Samples) > 0 }) {
		if err = f.save(); err == nil {
			f.lease.tell(ctx)
			err = f.lease.check() // The wait for a turn, and the read, may have outlasted it.
		}
		if err == nil {
			refusals, err = f.env.Write(ctx, kept)
		}
	}
	if err != nil {
		// The tracks count on samples that may or may not come to be stored.
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, e := range entries {
			if e.group.last().Leader == e.from {
				e.group.failed = f.now()
			}
			e.track.forget()
			e.track.inDoubt = true
		}
		return nil, err
	}
	f.conclude(entries, waits)
	for i, r := range refusals {
		e := entries[r.Series]
		e.track.forget()
		refusals[i].Series = s.places[e.place]
		refusals[i].Times = slices.DeleteFunc(slices.Clone(r.Times), func(t int64) bool {
			_, sent := rawclient.Find(s.series[e.place].Samples, t)
			return !sent
		})
	}
	return slices.DeleteFunc(refusals, func(r rawclient.Refusal) bool { return len(r.Times) == 0 }), nil
}

// takeTurn waits for the earlier writes of any of the series, whose tracks are then the caller's until done.
// So no sample is dropped for one that is yet to be stored. The queues of one sender share no series, and do not wait.
func (f *Filter) takeTurn(entries []*entry) (done func()) {
	mine, earlier := make(chan struct{}), map[chan struct{}]bool{}
	f.mu.Lock()
	for _, e := range entries {
		hash := e.labels.Hash()
		t := f.tracks[hash]
		if t == nil {
			t = new(track)
			f.tracks[hash] = t
		}
		if t.turn != nil && t.turn != mine {
			earlier[t.turn] = true
		}
		e.track, t.turn, t.swept = t, mine, f.sweeps
	}
	f.mu.Unlock()
	for turn := range earlier {
		<-turn // Later writes wait only for this one, so it cannot leave early. Each earlier one has a deadline.
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		now := f.now()
		for _, e := range entries {
			if e.track.turn == mine {
				e.track.turn = nil
			}
			// A round that changes nothing is no news, or two requests that wait would wake each other for ever.
			if e.judged && len(e.rest) == e.left {
				continue
			}
			if e.judged, e.left = true, len(e.rest); e.group.last().Leader == e.from {
				e.group.hear(now)
			} else if e.target.twinned != 0 {
				e.group.news++
			}
		}
		close(mine)
	}
}
