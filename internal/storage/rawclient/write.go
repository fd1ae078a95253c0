package rawclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/klauspost/compress/snappy"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
)

// ForwardPath is where Terrace's own store takes samples and their marker in one request.
const ForwardPath = "/terrace/v1/write"

// ForwardReply is the body of a 200 from ForwardPath.
type ForwardReply struct {
	Refusals []Refusal `json:"refusals"`
	// KeepsPast says that the write changed nothing that reads show before its oldest sample. See replica.Watch.
	KeepsPast bool `json:"keeps_past,omitempty"`
}

// RequestBytes is roughly the most that one request to another store holds before compression. They commonly take 4 MiB or more.
const RequestBytes = 3 << 20

// StoredHeader is "nothing" in a failure of ForwardPath that left the store as it was.
const StoredHeader = "Terrace-Stored"

var (
	// ErrAnswered matches each failure that the store itself gave as its answer.
	ErrAnswered = errors.New("the raw store answered with a failure")
	// ErrForbidden matches a 403.
	ErrForbidden = errors.New("the raw store forbids it")
	// ErrNothingStored matches a failure of WriteEncoded from which Terrace's own store is known to have kept nothing.
	ErrNothingStored = errors.New("the raw store took none of the write")
)

// Attempt tells one try at a write from later ones. Terrace's own store refuses it once it has a later marker of the sender.
type Attempt struct {
	Sender string
	// Position is the newest that the sender has issued.
	Position plan.Position
}

// Write implements Store. A series may be repeated, and its first value at a time wins.
func (r *Remote) Write(ctx context.Context, series []Series, marker *Marker) ([]Refusal, error) {
	return r.write(ctx, series, marker, false)
}

// WriteChecked is WriteEncoded for a caller that has ruled out conflicts, so that nothing needs to be read first.
func (r *Remote) WriteChecked(ctx context.Context, series []Series, body []byte) ([]Refusal, error) {
	if r.foreign != nil && fits(body) {
		return r.foreign.write(ctx, series, nil, true)
	}
	return r.write(ctx, series, nil, true)
}

// Forget makes the next Write of some series compare them with a foreign store, even if they follow all that this client has sent.
func (r *Remote) Forget(series []Series) {
	for _, one := range r.stores() {
		if f := one.foreign; f != nil {
			f.mu.Lock()
			for _, s := range series {
				delete(f.newest, s.Labels.Hash())
			}
			f.mu.Unlock()
		}
	}
}

func fits(body []byte) bool {
	size, err := snappy.DecodedLen(body)
	return err == nil && size <= RequestBytes
}

func (r *Remote) write(ctx context.Context, series []Series, marker *Marker, checked bool) ([]Refusal, error) {
	if r.rings != nil {
		return r.rings.write(ctx, series, marker, checked)
	}
	var all []Refusal
	for p := range pieces(series) {
		var last *Marker
		if p.last {
			last = marker
		}
		refusals, err := r.writePiece(ctx, p, last, checked)
		if err != nil {
			return nil, err
		}
		for _, refusal := range refusals {
			refusal.Series = p.origin[refusal.Series]
			all = append(all, refusal)
		}
	}
	return all, nil
}

// WriteEncoded is Write for a caller that has Encode(series) already. The series are distinct, and all have samples.
// Terrace's own store gets them in one request, so no reader sees a part. If that is too large for it, the error is a wire.TooLarge.
func (r *Remote) WriteEncoded(ctx context.Context, series []Series, body []byte, marker *Marker, attempt Attempt) (ForwardReply, error) {
	if !r.Syncs() {
		refusals, err := r.Write(ctx, series, marker)
		return ForwardReply{Refusals: refusals}, err
	}
	query := url.Values{"sender": {attempt.Sender}, "attempt": {strconv.FormatInt(int64(attempt.Position), 10)}}
	reply, err := r.forward(ctx, len(series), body, marker, query)
	status, answered := errors.AsType[*statusError](err)
	switch {
	case answered && status.status == http.StatusRequestEntityTooLarge:
		return ForwardReply{}, fmt.Errorf("%w: %w", ErrNothingStored, wire.Errorf(wire.TooLarge, "%s", status.text))
	case answered && status.untouched:
		return ForwardReply{}, fmt.Errorf("%w: %w", ErrNothingStored, err)
	}
	return reply, err
}

func (r *Remote) writePiece(ctx context.Context, p piece, marker *Marker, checked bool) ([]Refusal, error) {
	if r.foreign == nil {
		reply, err := r.forward(ctx, len(p.origin), Encode(p.series), marker, url.Values{})
		return reply.Refusals, err
	}
	return r.foreign.write(ctx, p.series, marker, checked)
}

// forward sends Terrace's own store a body with the samples of n series.
func (r *Remote) forward(ctx context.Context, n int, body []byte, marker *Marker, query url.Values) (ForwardReply, error) {
	if marker != nil {
		marker.setParameters(query)
	}
	u := route{pool: r.base, path: ForwardPath, query: query.Encode()}
	resp, err := r.post(ctx, u, body, "X-Prometheus-Remote-Write-Version")
	if err != nil {
		return ForwardReply{}, err
	}
	defer discard(resp)
	var reply ForwardReply
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil {
		return ForwardReply{}, fmt.Errorf("reading the raw store's answer to a write: %w; set --raw-write-url if the store is not Terrace's own", err)
	}
	if slices.ContainsFunc(reply.Refusals, func(r Refusal) bool { return r.Series < 0 || r.Series >= n }) {
		return ForwardReply{}, errors.New("the raw store refused a series that was not sent")
	}
	return reply, nil
}

func (m Marker) setParameters(query url.Values) {
	query.Set("writer", m.Writer)
	query.Set("position", strconv.FormatInt(int64(m.Position), 10))
	query.Set("from", strconv.FormatInt(m.Changed.From, 10))
	query.Set("to", strconv.FormatInt(m.Changed.To, 10))
}

// MarkerOf returns the marker in the parameters of a request to ForwardPath, and whether there is one.
func MarkerOf(query url.Values) (Marker, bool, error) {
	if !query.Has("writer") {
		return Marker{}, false, nil
	}
	position, errPosition := strconv.ParseInt(query.Get("position"), 10, 64)
	from, errFrom := strconv.ParseInt(query.Get("from"), 10, 64)
	to, errTo := strconv.ParseInt(query.Get("to"), 10, 64)
	if query.Get("writer") == "" || errors.Join(errPosition, errFrom, errTo) != nil {
		return Marker{}, false, errors.New("a marker needs a writer, and whole numbers for position, from and to")
	}
	return Marker{query.Get("writer"), plan.Position(position), pane.Span{From: from, To: to}}, true, nil
}

// piece is one request's share of a write. No series is repeated in it, and those without samples come last.
type piece struct {
	series []Series
	// origin gives the place in the write of each series that has samples.
	origin []int
	last   bool
}

// pieces cuts a write into requests, keeping its order. There is always at least one.
func pieces(series []Series) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		room := min(len(series), RequestBytes/64)
		p := piece{series: make([]Series, 0, room), origin: make([]int, 0, room)}
		seen := make(map[uint64]struct{}, room)
		var described []Series
		size := 0
		flush := func() bool {
			p.series = append(p.series, described...)
			more := yield(p)
			p.series, p.origin, described, size = p.series[:0], p.origin[:0], nil, 0
			clear(seen)
			return more
		}
		for i, s := range series {
			overhead := s.Overhead()
			if len(s.Samples) == 0 {
				described = append(described, s)
				if size += overhead; size >= RequestBytes && !flush() {
					return
				}
				continue
			}
			hash := s.Labels.Hash()
			for rest := s.Samples; len(rest) > 0; {
				if _, repeated := seen[hash]; (repeated || size >= RequestBytes) && !flush() {
					return
				}
				seen[hash] = struct{}{}
				n := 0
				for size += overhead; n < len(rest) && (n == 0 || size < RequestBytes); n++ {
					size += rest[n].Bytes()
				}
				s.Samples, rest = rest[:n], rest[n:]
				p.series, p.origin = append(p.series, s), append(p.origin, i)
			}
		}
		p.last = true
		flush()
	}
}
