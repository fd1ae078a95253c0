package simulation

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/storewatch"
)

// Each host here stands for many, so its work is given the time of theirs. At rest the servers are then about a third busy.
const (
	appendCost = 500 * time.Millisecond
	// These are for each minute of samples: in a turn of a read, and in a batch of a query on a raw node.
	readCost, batchCost = 50 * time.Millisecond, 100 * time.Millisecond
	// paneCost is an agent's, for each summary and each minute of panes.
	paneCost = time.Second
	// quantum is how long work keeps a core while other work wants it.
	quantum = 50 * time.Millisecond
)

// processor is a process's cores. Like Go's scheduler, it shares them evenly among all that want them, whatever their priority.
// A nil processor takes no time.
type processor struct{ taken await.Gate }

const coresOfProcess = 2

func newProcessor() *processor { return &processor{taken: await.NewGate(coresOfProcess)} }

func (p *processor) cores() int {
	if p == nil {
		return 0
	}
	return coresOfProcess
}

// spend returns once some work is done, or ctx has ended.
func (p *processor) spend(ctx context.Context, work time.Duration) {
	for ; work > 0 && p.taken.Enter(ctx) == nil; work -= quantum {
		time.Sleep(min(work, quantum))
		p.taken.Leave()
	}
}

// charge makes a call take its time. Most of that passes within the turns that the node itself gives out, so the node's
// order of work decides who waits, and work that it refuses or puts off costs nothing.
func (p *processor) charge(ctx context.Context, callee wire.Role, method string, body []byte) context.Context {
	if p == nil {
		return ctx
	}
	var eachTurn time.Duration
	working := "processor"
	switch {
	case strings.HasSuffix(method, storeapi.Append.Name):
		eachTurn, working = appendCost, "writes"
	case strings.HasSuffix(method, storeapi.ReadMethod):
		eachTurn, working = forMinutes(readCost, spanRead(body)), "store" // Its turn at the processor only keeps queries off the cores.
	case strings.HasSuffix(method, pull.LogPanes.Name):
		var call storeapi.Envelope[pull.LogPanesRequest]
		_ = wire.Decoder.Unmarshal(body, &call) // The callee refuses one that is malformed.
		for _, want := range call.Request.Wants {
			want.Span.From -= want.Summary(call.Request.Plan).Reach
			eachTurn += forMinutes(batchCost, want.Span)
		}
	case callee == wire.Agent && method == pull.AgentPanes.Name:
		var request pull.PanesRequest
		_ = wire.Decoder.Unmarshal(body, &request)
		for _, want := range request.Wants {
			eachTurn += forMinutes(paneCost, want.Span)
		}
	}
	if eachTurn == 0 {
		return ctx
	}
	return schedule.WithCost(ctx, func(ctx context.Context, queue string) {
		if queue == working {
			p.spend(ctx, eachTurn)
		}
	})
}

// forMinutes returns the cost of a span. No host has samples for more than half an hour.
func forMinutes(each time.Duration, span pane.Span) time.Duration {
	now := time.Now().UnixMilli()
	span = span.Intersect(pane.Span{From: now - 30*60_000, To: now})
	return each * time.Duration(max(0, span.To-span.From)) / 60_000
}

// spanRead returns the times that the body of a read asks for. A probe selects no series, and so has none.
func spanRead(body []byte) (span pane.Span) {
	call := httptest.NewRequestWithContext(context.Background(), http.MethodPost, "/", bytes.NewReader(body))
	_, _ = storeapi.ReadPreface(call.Body)
	request, err := remoteread.Decode(httptest.NewRecorder(), call)
	isProbe := func(m *labels.Matcher) bool { return m.Value == storewatch.Probe.Value }
	if err == nil && !slices.ContainsFunc(request.Selections[0].Matchers, isProbe) {
		span.From, span.To = request.Hull()
	}
	return span
}
