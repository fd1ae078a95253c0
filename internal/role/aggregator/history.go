package aggregator

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/storage/objectlog"
	"github.com/pellucid-freight/terrace/internal/storage/samplelog/header"
)

const (
	// storeTimeout bounds a small call to the raw store.
	storeTimeout = 10 * time.Second
	// maxUnconfirmed is how many positions of stand-ins a reply carries. More are first confirmed, and so become one.
	maxUnconfirmed = 4
)

// history is the one history of a log in which all of a shard's state lies. It is safe for concurrent use.
//
// Every record that the shard's source table, panes or memos reflect is at or before the head, or one of the unconfirmed positions.
// Each call to the log shows all of those, and one call is under way at a time. So each head contains the one before.
type history struct {
	store *storeapi.Client
	log   int
	// room, unless nil, is stated with each call.
	room func() *header.Room

	mu          sync.Mutex
	head        confirmedHead
	unconfirmed []objectlog.Position
	// lost is set once the log has said that it lacks one of those positions. The shard is then of no more use.
	lost error
	// waiting are the confirmations for the next call, and calling is set while a goroutine makes calls.
	waiting []*pendingConfirm
	calling bool
}

// confirmedHead is a head of the log.
type confirmedHead struct {
	position objectlog.Position
	// number counts the heads before it in this history, and so orders them.
	number          int
	forgottenBefore int64
}

// pendingConfirm is one caller's part of a call.
type pendingConfirm struct {
	request storeapi.ConfirmRequest
	done    chan struct{}
	// These are set before done is closed.
	usable []bool
	err    error
}

// begin starts the history. It is called once, before any other method.
func (h *history) begin(at objectlog.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.head = confirmedHead{position: at, forgottenBefore: math.MinInt64}
}

func (h *history) newest() confirmedHead {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.head
}

// addUnconfirmed takes in a position that something has been read at. It must be called before what was read is used.
func (h *history) addUnconfirmed(position objectlog.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if position != h.head.position && !slices.Contains(h.unconfirmed, position) {
		h.unconfirmed = append(h.unconfirmed, position)
	}
}

// positions returns the head and the unconfirmed positions. A log that contains them has every record that the shard reflects.
func (h *history) positions() []objectlog.Position {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]objectlog.Position{h.head.position}, h.unconfirmed...)
}

// fewPositions is positions for a reply.
func (h *history) fewPositions(ctx context.Context) ([]objectlog.Position, error) {
	if len(h.positions()) > 1+maxUnconfirmed {
		err := h.include(ctx)
		if err != nil {
			return nil, err
		}
	}
	return h.positions(), h.err()
}

// err is nil until the history is lost.
func (h *history) err() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lost
}

// check returns the error of a call that rested only on the history's own positions, and notes if they are lost.
// The result is never one that pull.IsLost, which would tell a caller that its positions are.
func (h *history) check(err error) error {
	if !pull.IsLost(err) {
		return err
	}
	return h.abandon(wire.Errorf(wire.Unavailable, "the raw store has lost records that this aggregator had read, so it starts the shard again (%v)", err))
}

// abandon has the aggregator drop the shard, and returns the reason.
func (h *history) abandon(reason error) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lost = reason
	return reason
}

// include returns once the head contains some positions of a caller. If the log lacks one of them, the error pull.IsLost.
func (h *history) include(ctx context.Context, positions ...objectlog.Position) error {
	_, err := h.ask(ctx, storeapi.ConfirmRequest{Positions: positions})
	return err
}

// usable reports whether each of an agent's copies has every record up to a cursor, and none that the log lacks.
// The head then contains those that do. The cursor is one of the history's own positions.
func (h *history) usable(ctx context.Context, through objectlog.Position, copies []storeapi.Copy) ([]bool, error) {
	return h.ask(ctx, storeapi.ConfirmRequest{Through: through, Copies: copies})
}

func (h *history) ask(ctx context.Context, request storeapi.ConfirmRequest) ([]bool, error) {
	q := &pendingConfirm{request: request, done: make(chan struct{})}
	h.mu.Lock()
	h.waiting = append(h.waiting, q)
	if !h.calling {
		h.calling = true
		go h.call()
	}
	h.mu.Unlock()
	select {
	case <-q.done:
		return q.usable, q.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// call serves the waiting confirmations until none is left. Those that come during one call share the next.
func (h *history) call() {
	for {
		request, own, questions := h.nextCall()
		if len(questions) == 0 {
			return
		}
		reply, err := h.confirm(request, own)
		verdicts, usable := reply.Verdicts[min(own, len(reply.Verdicts)):], reply.Usable
		for _, q := range questions {
			q.err = err
			if err == nil {
				q.err = firstLoss(verdicts[:len(q.request.Positions)])
				q.usable = usable[:len(q.request.Copies)]
				verdicts, usable = verdicts[len(q.request.Positions):], usable[len(q.request.Copies):]
			}
			close(q.done)
		}
	}
}

// nextCall takes the waiting confirmations that fit in one request. Its first positions are the history's own.
func (h *history) nextCall() (request storeapi.ConfirmRequest, own int, questions []*pendingConfirm) {
	h.mu.Lock()
	defer h.mu.Unlock()
	request.Through = h.head.position
	request.Positions = append([]objectlog.Position{h.head.position}, h.unconfirmed[:min(len(h.unconfirmed), storeapi.MaxListed/2)]...)
	own = len(request.Positions)
	var later []*pendingConfirm
	var names batchSize
	for _, q := range h.waiting {
		otherCursor := len(request.Copies) > 0 && len(q.request.Copies) > 0 && q.request.Through != request.Through
		listed := len(request.Copies) + len(q.request.Copies) + len(request.Positions) + len(q.request.Positions)
		if otherCursor || len(questions) > 0 && (listed > storeapi.MaxListed || names.full()) {
			later = append(later, q)
			continue
		}
		if len(q.request.Copies) > 0 {
			request.Through = q.request.Through
		}
		request.Positions = append(request.Positions, q.request.Positions...)
		request.Copies = append(request.Copies, q.request.Copies...)
		for _, c := range q.request.Copies {
			names.add(c.Source)
		}
		questions = append(questions, q)
	}
	h.waiting, h.calling = later, len(questions) > 0
	return request, own, questions
}

// confirm makes one call, and moves the head if the log contains the history's own positions.
func (h *history) confirm(request storeapi.ConfirmRequest, own int) (reply storeapi.ConfirmReply, _ error) {
	err := h.err()
	if err != nil {
		return reply, err
	}
	// Whoever asked first, rounds wait for it.
	ctx, cancel := h.store.WithTimeout(schedule.With(context.Background(), schedule.Urgent), storeTimeout)
	defer cancel()
	if h.room != nil {
		request.Room = h.room()
	}
	reply, err = h.store.Confirm(ctx, h.log, request)
	if err != nil {
		return reply, h.check(err)
	}
	if len(reply.Verdicts) != len(request.Positions) || len(reply.Usable) != len(request.Copies) {
		return reply, wire.Errorf(wire.Invalid, "the raw store did not judge each position once")
	}
	err = firstLoss(reply.Verdicts[:own])
	if err != nil {
		return reply, h.check(err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.head = confirmedHead{reply.Head, h.head.number + 1, reply.ForgottenBefore}
	h.unconfirmed = h.unconfirmed[own-1:]
	return reply, nil
}

func firstLoss(verdicts []objectlog.Verdict) error {
	for _, verdict := range verdicts {
		err := pull.ErrorOfVerdict(verdict)
		if err != nil {
			return err
		}
	}
	return nil
}
