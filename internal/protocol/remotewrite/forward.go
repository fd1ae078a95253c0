package remotewrite

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

// Forward is a request to rawclient.ForwardPath.
type Forward struct {
	Series []rawclient.Series
	Marker *rawclient.Marker
	// Attempt has the sender and the newest position that it had issued, if it gave them.
	Attempt *rawclient.Marker
	// KeepsPast, unless it is nil, is where the store puts that part of its reply.
	KeepsPast *bool
}

// ErrSuperseded refuses an attempt that is older than its sender's newest marker.
var ErrSuperseded = failf(http.StatusConflict, "the raw store has a later marker of this sender, so the attempt is out of date")

// NothingStored returns an error for a write that left the store as it was, and may succeed later.
func NothingStored(message string) error { return &failure{http.StatusServiceUnavailable, message} }

// Forwarded returns the handler of rawclient.ForwardPath, which shares the receiver's turns and metrics.
// It leaves the age of samples to write, because one that is too old to add may be stored already.
//
// An agent sends a request on in one piece, so that no read sees a part of it.
func (r *Receiver) Forwarded(write func(context.Context, Forward) ([]rawclient.Refusal, error)) http.Handler {
	wide := *r
	wide.limits = r.limits.widened()
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var reply rawclient.ForwardReply
		err := wide.receive(w, req, func(b *batch) error {
			forward, err := forwardOf(req.URL.Query())
			if err != nil {
				return &failure{http.StatusBadRequest, err.Error()}
			}
			forward.Series, forward.KeepsPast = b.series, &reply.KeepsPast
			refusals, err := write(req.Context(), forward)
			if err != nil {
				return err
			}
			r.settle(b, refusals)
			for _, p := range b.problems {
				if len(p.times) > 0 {
					reply.Refusals = append(reply.Refusals, rawclient.Refusal{Series: p.origin, Times: p.times, Cause: p.cause, ForNow: p.forNow})
				}
			}
			return nil
		})
		if _, refused := errors.AsType[*failure](err); refused {
			w.Header().Set(rawclient.StoredHeader, "nothing")
		}
		w.Header().Set("Content-Type", "application/json")
		if r.answer(w, http.StatusOK, err); err == nil {
			_ = json.NewEncoder(w).Encode(reply)
		}
	})
}

func forwardOf(query url.Values) (f Forward, _ error) {
	if marker, given, err := rawclient.MarkerOf(query); err != nil {
		return f, err
	} else if given {
		f.Marker = &marker
	}
	if sender := query.Get("sender"); sender != "" {
		position, err := strconv.ParseInt(query.Get("attempt"), 10, 64)
		if err != nil {
			return f, errors.New("a sender needs a whole number for its attempt")
		}
		f.Attempt = &rawclient.Marker{Writer: sender, Position: plan.Position(position)}
	}
	return f, nil
}
