package store

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/execution/pushdown"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

// readBacklog is how many reads for queries may wait for a turn.
const readBacklog = 4096

// admission orders a node's work. Go shares the cores evenly among goroutines, so one kind of work can only go first
// by keeping the others few:
//
//   - Heads, headers and confirmations take no turn.
//   - Writes may decode and judge on every core. They give up their place while they wait for the bucket.
//   - Reads and look-ups take turns by priority, and are refused memory before writes are.
//   - While agents' fetches of their last minutes have every core, agents' older samples are sent to one at a time.
//   - Queries that are evaluated here keep to half of the cores while a round or a live pane is being read.
//   - Those of late summaries get no core at all while samples are being read for panes, or writes are queueing.
//   - Background reads, and queries that defer, together have the cores that those reads and writes leave, or else a fifth of one.
//     After writes have queued, every query that can wait defers.
//   - Cuts and merges each have a quarter of the cores, and imports and reports of cardinality half.
type admission struct {
	writes, imports, reports await.Gate
	reads                    *schedule.Queue
	queries                  *pushdown.Node
	server                   *remoteread.Server
	fetches                  fetchOrder
}

func newAdmission(cores int, folder bool, logger *slog.Logger) *admission {
	cores = cmp.Or(cores, runtime.GOMAXPROCS(0))
	readers := 2 * cores // A read of a bucket spends most of its turn waiting.
	if folder {
		readers = max(2, cores*3/4)
	}
	queries := pushdown.NewNode(cores)
	reads := schedule.New(schedule.Config{Store: schedule.Resource{Backlog: readBacklog, Spare: queries.Spare, Lanes: []schedule.Lane{
		// Rounds and the newest panes keep a lane that queries and history cannot fill.
		{Slots: max(1, cores/4), Serves: []schedule.Priority{schedule.Urgent, schedule.Live}},
		// Queries have a lane of their own, so no read for a summary ever waits behind one.
		{Slots: readers, Serves: []schedule.Priority{schedule.Urgent, schedule.Live, schedule.Repair, schedule.Staged, schedule.History, schedule.Background}},
		{Slots: readers, Serves: []schedule.Priority{schedule.Query}},
		// What the spare budget admits while reads for panes fill their lanes must find a slot.
		{Slots: 1, Serves: []schedule.Priority{schedule.Background}},
	}}}).Store
	return &admission{
		writes:  await.NewGate(cores),
		imports: await.NewGate(max(1, cores/2)),
		reports: await.NewGate(max(1, cores/2)),
		reads:   reads,
		queries: queries,
		fetches: fetchOrder{cores: int64(cores), overtaking: await.NewGate(1)},
		server:  &remoteread.Server{Turns: reads, Log: logger, AllHeavy: true},
	}
}

// writesQueueAfter is a wait for a core that a write does not have while the node keeps up.
const writesQueueAfter = 100 * time.Millisecond

// enterWrite waits for a write's place. No pane can be fresh while a backlog of writes is waiting.
//
// It refuses a write that has only a quarter of its time left. In a longer line each would get its place just before its deadline,
// and the node would spend all its cores on writes that are never acknowledged.
func (a *admission) enterWrite(ctx context.Context) error {
	defer time.AfterFunc(writesQueueAfter, a.queries.NoteBacklog).Stop()
	defer a.queries.Spare.Hold()()
	deadline, limited := ctx.Deadline()
	if !limited {
		return a.writes.Enter(ctx)
	}
	waiting, cancel := context.WithTimeout(ctx, time.Until(deadline)/4*3)
	defer cancel()
	err := a.writes.Enter(waiting)
	if err != nil && ctx.Err() == nil {
		return errWritesQueue
	}
	return err
}

var errWritesQueue = wire.Errorf(wire.Busy, "more writes are waiting than this raw node can take in time; if that lasts, add raw nodes or cores")

// noteRead tells the queries of a read on which the panes that serve may depend: a stand-in's, or an agent's of its own sources.
// The caller calls end when the read is over.
func (a *admission) noteRead(ctx context.Context, scope storeapi.Scope) (end func()) {
	if priority := schedule.PriorityOf(ctx); len(scope.Sources) == 0 || priority > schedule.Live && priority != schedule.Repair {
		return func() {}
	}
	a.queries.NoteNeeded()
	return a.queries.Spare.Hold()
}

// yieldWrite is a samplelog.Write's Yield.
func (a *admission) yieldWrite() (resume func()) {
	a.writes.Leave()
	return a.writes.MustEnter
}

// requestDecoder bounds lists, since one byte of CBOR can decode to an item of itemBytes. The options are valid.
var requestDecoder, _ = cbor.DecOptions{MaxArrayElements: storeapi.MaxListed, MaxMapPairs: storeapi.MaxListed}.DecMode()

// itemBytes is the size of the largest item of a request's lists. No request has more than two lists, or one within another.
const itemBytes = 192

// decodeRequest charges the call for what its body can become, and then decodes it.
func decodeRequest[Request any](ctx context.Context, body []byte) (request storeapi.Envelope[Request], _ error) {
	charged := memory.Charge{Hold: memory.HoldOf(ctx)}
	defer charged.Release()
	err := charged.Grow(itemBytes * int64(min(len(body), 2*storeapi.MaxListed)))
	if err != nil {
		return request, err
	}
	err = requestDecoder.Unmarshal(body, &request)
	if err != nil {
		return request, wire.Errorf(wire.Invalid, "the request is malformed, or has a list of over %d items: %v", storeapi.MaxListed, err)
	}
	return request, nil
}
