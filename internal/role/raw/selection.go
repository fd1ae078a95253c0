package raw

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb"

	"github.com/pellucid-freight/terrace/internal/model/dialect"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/protofield"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
)

const (
	maxReadRequest = 16 << 20
	// fieldBytes is for a query or a matcher, decoded, and regexpBytes for the least compiled pattern.
	fieldBytes, regexpBytes = 256, 4 << 10
	// valueBytes is what selecting takes for each value of a label whose postings it merges.
	valueBytes = 160
)

// selection is one query of a request.
type selection struct {
	from, to int64
	matchers []*labels.Matcher
	// onlyLabels is set by the hint that Prometheus uses for its series API.
	onlyLabels bool
	forMarkers bool
}

// hull returns the range of one querier for all the queries of a request. They then share its snapshot,
// so a write that ends while they are answered shows in none of them.
func hull(selections []selection) (from, to int64) {
	from, to = math.MaxInt64, math.MinInt64
	for _, s := range selections {
		from, to = min(from, s.from), max(to, s.to)
	}
	return from, to
}

// decodeRead charges the request for what it decodes and compiles. One for anything but markers counts as a query from then on.
func decodeRead(w http.ResponseWriter, r *http.Request) (selections []selection, streamed bool, err error) {
	charged := memory.Share{Hold: memory.HoldOf(r.Context())} // until the request ends
	request, err := unmarshalRead(http.MaxBytesReader(w, r.Body, maxReadRequest), &charged)
	if err != nil {
		return nil, false, err
	}
	var patterns dialect.Patterns
	for _, q := range request.Queries {
		s := selection{from: q.StartTimestampMs, to: q.EndTimestampMs, onlyLabels: q.Hints.GetFunc() == "series"}
		s.forMarkers = slices.ContainsFunc(q.Matchers, func(m *prompb.LabelMatcher) bool {
			return m.Type == prompb.LabelMatcher_EQ && m.Name == model.MetricNameLabel && m.Value == rawclient.MarkerName
		})
		if !s.forMarkers {
			charged.Hold.Lower()
		}
		for _, m := range q.Matchers {
			matcher, err := compile(m, &patterns, &charged)
			if err != nil {
				return nil, false, err
			}
			s.matchers = append(s.matchers, matcher)
		}
		if !s.forMarkers {
			s.matchers = rawclient.WithoutMarkers(s.matchers)
		}
		selections = append(selections, s)
	}
	types := request.AcceptedResponseTypes
	return selections, len(types) > 0 && types[0] != prompb.ReadRequest_SAMPLES && slices.Contains(types, prompb.ReadRequest_STREAMED_XOR_CHUNKS), nil
}

func unmarshalRead(body io.Reader, charged *memory.Share) (request prompb.ReadRequest, _ error) {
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

func compile(m *prompb.LabelMatcher, patterns *dialect.Patterns, charged *memory.Share) (*labels.Matcher, error) {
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

// refuseRead answers a request that decodeRead failed on.
func refuseRead(w http.ResponseWriter, err error) {
	if errors.Is(err, memory.ErrShort) {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		http.Error(w, "not a valid Remote Read request: "+err.Error(), http.StatusBadRequest)
	}
}

// listsValues reports whether the TSDB goes through all values of a matcher's label.
func listsValues(m *labels.Matcher) bool {
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		return m.Value == "" && m.Name != ""
	}
	return m.Value != ".*" && len(m.SetMatches()) == 0
}

// chargeSelect charges for the postings that a selection will merge. It holds those of all blocks at once, until its last series.
func (db *database) chargeSelect(ctx context.Context, s selection, charged *memory.Share) error {
	if charged.Hold == nil || !slices.ContainsFunc(s.matchers, listsValues) {
		return nil
	}
	blocks := []tsdb.BlockReader{db.Head()}
	for _, block := range db.Blocks() {
		if block.OverlapsClosedInterval(s.from, s.to) {
			blocks = append(blocks, block)
		}
	}
	for _, block := range blocks {
		merged, err := countMerged(ctx, block, s.matchers)
		if errors.Is(err, tsdb.ErrClosing) {
			continue // It has just been merged. This is only an estimate.
		} else if err != nil {
			return err
		}
		if err := charged.Grow(merged * valueBytes); err != nil {
			return err
		}
	}
	return nil
}

// countMerged counts the values that a matcher treats otherwise than a missing label. A few are not worth matching twice.
func countMerged(ctx context.Context, block tsdb.BlockReader, matchers []*labels.Matcher) (merged int64, _ error) {
	const few = 1000
	index, err := block.Index()
	if err != nil {
		return 0, err
	}
	defer index.Close()
	for _, m := range matchers {
		if !listsValues(m) {
			continue
		}
		values, err := index.LabelValues(ctx, m.Name, nil)
		if err != nil {
			return 0, err
		}
		missing := m.Matches("")
		for _, value := range values {
			if len(values) <= few || m.Matches(value) != missing {
				merged++
			}
		}
	}
	return merged, ctx.Err()
}
