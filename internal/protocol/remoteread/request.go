package remoteread

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/protofield"
	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

const (
	maxReadRequest = 16 << 20
	// fieldBytes is for a query or a matcher, decoded, and regexpBytes for the least compiled pattern.
	fieldBytes, regexpBytes = 256, 4 << 10
)

// Request is a decoded Remote Read request.
type Request struct {
	Selections []Selection
	// Limit, unless 0, lets each selection end after so many series. The protocol has no field for it.
	Limit int

	streamed, sorted, ended bool
}

// Selection is one query of a request.
type Selection struct {
	From, To int64
	Matchers []*labels.Matcher
	// OnlyLabels is set by the hint that Prometheus uses for its series API.
	OnlyLabels bool
	// AsCounters is set if the client's hint names a function of counters. It is also set if the client gives no hints,
	// since a false reset does more harm than a gauge that is held for a moment. See replica.TakesCounters.
	AsCounters bool
}

// Hints returns those of a select for the selection.
func (s Selection) Hints() storage.SelectHints {
	hints := storage.SelectHints{Start: s.From, End: s.To}
	if s.AsCounters {
		return replica.ForCounters(hints)
	}
	return hints
}

// Hull returns the range of one querier for all the selections. They then share its snapshot,
// so a write that ends while they are answered shows in none of them.
func (r Request) Hull() (from, to int64) {
	from, to = math.MaxInt64, math.MinInt64
	for _, s := range r.Selections {
		from, to = min(from, s.From), max(to, s.To)
	}
	return from, to
}

// Decode reads a request, and charges its memory.Hold for what it decodes and compiles.
func Decode(w http.ResponseWriter, r *http.Request) (Request, error) {
	charged := memory.Charge{Hold: memory.HoldOf(r.Context())} // until the request ends
	message, err := unmarshalRead(http.MaxBytesReader(w, r.Body, maxReadRequest), &charged)
	if err != nil {
		return Request{}, err
	}
	types, parameters := message.AcceptedResponseTypes, r.URL.Query()
	request := Request{
		streamed: len(types) > 0 && types[0] != prompb.ReadRequest_SAMPLES && slices.Contains(types, prompb.ReadRequest_STREAMED_XOR_CHUNKS),
		sorted:   !parameters.Has(anyOrderParameter),
		ended:    parameters.Has(endedParameter),
	}
	var patterns dialect.Patterns
	for _, q := range message.Queries {
		s := Selection{From: q.StartTimestampMs, To: q.EndTimestampMs, OnlyLabels: q.Hints.GetFunc() == "series"}
		s.AsCounters = q.Hints == nil || replica.TakesCounters(q.Hints.Func)
		for _, m := range q.Matchers {
			matcher, err := Compile(m, &patterns, &charged)
			if err != nil {
				return Request{}, err
			}
			s.Matchers = append(s.Matchers, matcher)
		}
		request.Selections = append(request.Selections, s)
	}
	return request, nil
}

func unmarshalRead(body io.Reader, charged *memory.Charge) (request prompb.ReadRequest, _ error) {
	compressed, err := io.ReadAll(body)
	if err != nil {
		return request, err
	}
	size, _ := snappy.DecodedLen(compressed) // Decode reports the error.
	if size > maxReadRequest {
		return request, fmt.Errorf("it is larger than %d bytes", maxReadRequest)
	}
	if err := charged.Grow(2 * int64(size)); err != nil {
		return request, err
	}
	message, err := snappy.Decode(nil, compressed)
	if err != nil {
		return request, err
	}
	var fields int64
	for queries := protofield.Read(message); queries.Next(); fields++ {
		for parts := protofield.Read(queries.Bytes); queries.Number == 1 && parts.Next(); {
			fields++
		}
	}
	if err := charged.Grow(fields * fieldBytes); err != nil {
		return request, err
	}
	return request, request.Unmarshal(message)
}

// Compile returns a matcher, once it has charged for it. patterns has the others of the same request.
func Compile(m *prompb.LabelMatcher, patterns *dialect.Patterns, charged *memory.Charge) (*labels.Matcher, error) {
	switch m.Type {
	case prompb.LabelMatcher_EQ, prompb.LabelMatcher_NEQ:
	case prompb.LabelMatcher_RE, prompb.LabelMatcher_NRE:
		perByte := int64(128)
		if plain := strings.ReplaceAll(m.Value, "|", ""); regexp.QuoteMeta(plain) == plain {
			perByte = 16 // A list of plain values is not compiled.
		}
		if err := charged.Grow(regexpBytes + perByte*int64(len(m.Value))); err != nil {
			return nil, err
		}
		before := patterns.Bytes()
		if err := patterns.Add(m.Value); err != nil {
			return nil, err
		}
		if err := charged.Grow(patterns.Bytes() - before); err != nil {
			return nil, err
		}
	default:
		return nil, fmt.Errorf("unknown matcher type %d", m.Type)
	}
	return labels.NewMatcher(labels.MatchType(m.Type), m.Name, m.Value)
}

// Refuse answers a request that Decode failed on.
func Refuse(w http.ResponseWriter, err error) {
	if errors.Is(err, memory.ErrShort) {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		http.Error(w, "not a valid Remote Read request: "+err.Error(), http.StatusBadRequest)
	}
}
