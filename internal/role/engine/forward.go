package engine

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/render"
	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// answerMethod is no wire.Method, because its reply has megabytes of text that CBOR would copy three times.
const answerMethod = "engine/answer2"

const (
	// hedgeWorkAfter is how long one holder has for a query or a read before the next is asked as well.
	hedgeWorkAfter = 30 * time.Millisecond
	// forwardPatience caps the wait for a holder that has no twin, or that this engine can do without.
	forwardPatience = 100 * time.Millisecond
)

type answerRequest struct {
	// Keys are the summaries that the asker would read.
	Keys    []pane.Key
	Request query.Request
}

// answerHeader starts a reply. If Answered, the rest of the reply is a render.Text.
type answerHeader struct {
	Answered          bool
	Generation        uint64
	RelativeError     float64
	EvaluatedAt, AsOf int64
	SourcesBehind     int
	// Clock is the holder's when the request arrived.
	Clock int64
}

// Forward implements query.Forwarder.
func (e *Engine) Forward(ctx context.Context, summaries []*plan.Summary, req query.Request) (*query.Answer, bool) {
	request := answerRequest{Keys: keysOf(summaries), Request: req}
	held, err := e.holdings(request.Keys)
	haveAll := err == nil
	if haveAll && held.ready() {
		return nil, false
	}
	holders := e.otherHolders(summaries...)
	body, err := cbor.Marshal(request)
	if err != nil {
		return nil, false
	}
	h := hedge{after: hedgeWorkAfter}
	if haveAll || len(holders) < 2 && len(request.Keys) > 1 {
		h.patience = forwardPatience
	}
	answer, err := ask(ctx, h, holders, func(ctx context.Context, peer wire.Peer) (*query.Answer, error) {
		sent := e.clock.now().UnixMilli()
		reply, err := e.peers.RoundTrip(ctx, peer, answerMethod, body)
		if err != nil {
			return nil, err
		}
		return decodeAnswer(reply, req, sent)
	}, nil)
	return answer, err == nil
}

func (e *Engine) answer(ctx context.Context, body []byte) ([]byte, error) {
	arrived := e.clock.now().UnixMilli()
	var request answerRequest
	if err := wire.Decoder.Unmarshal(body, &request); err != nil {
		return nil, wire.Errorf(wire.Invalid, "%s: %v", answerMethod, err)
	}
	if err := request.Request.Validate(); err != nil {
		return nil, wire.Errorf(wire.Invalid, "%s: %v", answerMethod, err)
	}
	active := e.Active()
	retired := func(key pane.Key) bool { return active == nil || active.Generation != key.Generation }
	if held, err := e.holdings(request.Keys); err != nil || !held.ready() || slices.ContainsFunc(request.Keys, retired) {
		return nil, wire.Errorf(wire.NotReady, "engine %s does not serve the summaries %v", e.id, request.Keys)
	}
	a := e.Queries.AnswerPeer(ctx, request.Request)
	if a == nil {
		return cbor.Marshal(answerHeader{})
	}
	defer a.Close()
	reply, err := cbor.Marshal(answerHeader{true, a.Generation, a.RelativeError, a.EvaluatedAt, a.AsOf, a.SourcesBehind, arrived})
	if err != nil {
		return nil, err
	}
	return a.Value.(*render.Text).AppendBinary(reply)
}

// decodeAnswer states as_of by the clock that sent was read from. It returns nil if there is no answer that is fresh enough.
func decodeAnswer(reply []byte, req query.Request, sent int64) (*query.Answer, error) {
	var h answerHeader
	rest, err := wire.Decoder.UnmarshalFirst(reply, &h)
	h.AsOf -= max(0, h.Clock-sent)
	if err != nil || !h.Answered || h.AsOf < sent-req.MaxLag.Milliseconds() {
		return nil, err
	}
	text, err := render.Decode(rest, req.Step == 0)
	if err != nil {
		return nil, err
	}
	return &query.Answer{
		Value: text, Origin: query.FromSummary, Generation: h.Generation, RelativeError: h.RelativeError,
		EvaluatedAt: h.EvaluatedAt, AsOf: h.AsOf, SourcesBehind: h.SourcesBehind,
	}, nil
}
