package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/role/controller/rules"
)

var clockMethod = wire.Method[wire.Empty, clockReply]{Name: "controller/clock"}

type clockReply struct {
	// Clock is the replica's own.
	Clock   int64
	Serving bool
	// Format is the newest format of the catalog that it reads, or 0 for the first.
	Format int
	// Process is its memory.
	Process memory.Figure
}

func (c *controller) clock(context.Context, wire.Empty) (clockReply, error) {
	return clockReply{c.steady.Read(time.Now()).UnixMilli(), c.replica.trouble() == nil, rules.Format, c.node.Memory.Figure()}, nil
}

// peers is what a replica last heard from the others.
type peers struct {
	// at is when, and skew corrects this replica's wall clock at that moment to the median of them all.
	at   time.Time
	skew int64
	// bounded means that the time has been held against the raw store's.
	bounded bool
	// silent are the ids of those that did not answer, or cannot serve.
	silent []string
	// fullest is the memory of the one that is nearest to its ceiling.
	fullest memory.Figure
	// unreached has, for each that did not answer, since when it has not.
	unreached map[string]time.Time
	// format is the newest that a majority read, and that no replica lacks unless it is taken for gone.
	format int
}

// goneAfter is how long a replica that does not answer keeps the catalog in its format. It may be of an earlier
// release and only busy, or about to be upgraded, and a later format would end its process.
const goneAfter = time.Minute

// now is the cluster's time. Positions follow it and never fall, and the raw store refuses a marker
// from the future, so one replica's fast clock could otherwise stop enrolment until time caught up with it.
func (c *controller) now() int64 { return c.peers.Load().now() }

// now goes by the monotonic clock, so a step of the wall clock counts only once the others have been asked.
func (p *peers) now() int64 { return p.at.Add(time.Since(p.at)).UnixMilli() + p.skew }

func (c *controller) watchPeers(ctx context.Context) {
	for await.Sleep(ctx, 2*time.Second) {
		c.askPeers(ctx)
		c.warn(ctx, "Cannot upgrade the catalog", c.upgrade(ctx))
	}
}

// upgrade moves the catalog to the newest format that stops no replica that is running.
func (c *controller) upgrade(ctx context.Context) error {
	var stored int
	format := c.peers.Load().format
	if c.replica.peek(func(s *rules.State) { stored = s.StoredFormat() }) != nil || stored >= format || !c.leads() {
		return nil
	}
	return c.do(ctx, func(ch *rules.Change) { ch.Upgrade(format) })
}

func (c *controller) askPeers(ctx context.Context) {
	const timeout, tolerance = 500 * time.Millisecond, 2000
	var urls map[string]string
	if c.replica.peek(func(s *rules.State) { urls = s.Replicas() }) != nil {
		return
	}
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var (
		mu     sync.Mutex
		calls  sync.WaitGroup
		before = c.peers.Load()
		heard  = peers{at: time.Now(), unreached: map[string]time.Time{}}
		skews  = []int64{0}
		format = rules.Format
	)
	heard.skew = c.steady.Read(heard.at).Sub(heard.at.Round(0)).Milliseconds()
	for _, id := range slices.Sorted(maps.Keys(urls)) {
		if id == c.node.ID {
			continue
		}
		calls.Go(func() {
			reply, err := clockMethod.Call(asking, c.node.Transport, wire.Peer{ID: id, URL: urls[id]}, wire.Empty{})
			mu.Lock()
			defer mu.Unlock()
			if !reply.Serving {
				heard.silent = append(heard.silent, id)
			}
			if err == nil {
				skews, heard.fullest = append(skews, reply.Clock-heard.now()), heard.fullest.Fuller(reply.Process)
				format = min(format, reply.Format)
			} else if heard.unreached[id] = cmp.Or(before.unreached[id], heard.at); heard.at.Sub(heard.unreached[id]) < goneAfter {
				format = 0
			}
		})
	}
	calls.Wait()
	if len(skews) > len(urls)/2 {
		heard.format = format
	}
	slices.Sort(heard.silent)
	slices.Sort(skews)
	// Of two clocks the slower is taken: a position that is too low is only raised by one.
	if skew := skews[(len(skews)-1)/2]; max(skew, -skew) > tolerance {
		heard.skew += skew
	}
	c.bound(ctx, &heard)
	c.peers.Store(&heard)
}
