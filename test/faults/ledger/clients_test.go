//go:build linux

package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

var (
	// errMalformed is for an answer that claims success, and that no fault can excuse.
	errMalformed  = errors.New("malformed answer")
	errBadRequest = errors.New("HTTP 400")
)

func fetch(ctx context.Context, method, address, contentType string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", contentType)
		request.Header.Set("Content-Encoding", "snappy")
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusBadRequest:
		return nil, fmt.Errorf("%w: %s", errBadRequest, reply)
	case response.StatusCode/100 != 2:
		return nil, fmt.Errorf("HTTP %d: %.600s", response.StatusCode, reply)
	}
	return reply, err
}

func post(ctx context.Context, address, contentType string, message interface{ Marshal() ([]byte, error) }) ([]byte, error) {
	encoded, err := message.Marshal()
	if err != nil {
		return nil, err
	}
	return fetch(ctx, http.MethodPost, address, contentType, snappy.Encode(nil, encoded))
}

// writeDirectly sends Remote Write 2.0.
func writeDirectly(ctx context.Context, base string, write []series.Series) error {
	symbols := writev2.NewSymbolTable()
	var request writev2.Request
	for _, one := range write {
		floats := writev2.TimeSeries{LabelsRefs: symbols.SymbolizeLabels(one.Labels, nil)}
		histograms := floats
		for _, sample := range one.Samples {
			if sample.H == nil {
				floats.Samples = append(floats.Samples, writev2.Sample{Timestamp: sample.T, Value: sample.F})
			} else {
				histograms.Histograms = append(histograms.Histograms, writev2.FromFloatHistogram(0, sample.T, sample.H))
			}
		}
		for _, part := range []writev2.TimeSeries{floats, histograms} {
			if len(part.Samples)+len(part.Histograms) > 0 {
				request.Timeseries = append(request.Timeseries, part)
			}
		}
	}
	request.Symbols = symbols.Symbols()
	_, err := post(ctx, base+"/api/v1/write?direct=true", "application/x-protobuf;proto=io.prometheus.write.v2.Request", &request)
	return err
}

func (a *answer) addAll(name labels.Labels, samples chunkenc.Iterator) error {
	key, last := nameOf(name).String(), int64(math.MinInt64)
	var before *histogram.FloatHistogram
	for kind := samples.Next(); kind != chunkenc.ValNone; kind = samples.Next() {
		var sample series.Sample
		if kind == chunkenc.ValFloat {
			sample.T, sample.F = samples.At()
		} else {
			sample.T, sample.H = samples.AtFloatHistogram(new(histogram.FloatHistogram))
		}
		if sample.T <= last {
			return fmt.Errorf("%w: %d follows %d in %s", errMalformed, sample.T, last, key)
		}
		if hidesReset(sample.H, before) {
			return fmt.Errorf("%w: the hint at %d hides a reset of %s", errMalformed, sample.T, key)
		}
		last, before = sample.T, sample.H
		err := a.add(key, sample.T, fingerprintOf(sample))
		if err != nil {
			return err
		}
	}
	return samples.Err()
}

// hidesReset reports whether rate would trust a histogram's hint, and so miss a reset.
func hidesReset(h, before *histogram.FloatHistogram) bool {
	if h == nil || before == nil || h.CounterResetHint != histogram.NotCounterReset {
		return false
	}
	unhinted := h.Copy()
	unhinted.CounterResetHint = histogram.UnknownCounterReset
	return unhinted.DetectReset(before)
}

func readByCalls(ctx context.Context, client *storeapi.Client, options storeapi.ReadOptions, q question) (a answer, _ error) {
	querier, err := client.Queryable(options).Querier(q.from, q.to)
	if err != nil {
		return a, err
	}
	defer querier.Close()
	set := querier.Select(ctx, q.from%2 == 0, nil, q.matchers...)
	for set.Next() {
		if strings.HasPrefix(set.At().Labels().Get("__name__"), series.ReservedPrefix) {
			continue
		}
		err := a.addAll(set.At().Labels(), set.At().Iterator(nil))
		if err != nil {
			return a, err
		}
	}
	a.warned = len(set.Warnings()) > 0
	return a, set.Err()
}

func remoteRead(ctx context.Context, base string, q question, kind prompb.ReadRequest_ResponseType) ([]byte, error) {
	query := &prompb.Query{StartTimestampMs: q.from, EndTimestampMs: q.to}
	for _, m := range q.usersMatchers() {
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: prompb.LabelMatcher_Type(m.Type), Name: m.Name, Value: m.Value})
	}
	request := &prompb.ReadRequest{Queries: []*prompb.Query{query}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}
	return post(ctx, base+"/api/v1/read", "application/x-protobuf", request)
}

func readChunks(ctx context.Context, base string, q question) (a answer, _ error) {
	stream, err := remoteRead(ctx, base, q, prompb.ReadRequest_STREAMED_XOR_CHUNKS)
	for err == nil && len(stream) > 0 {
		size, width := binary.Uvarint(stream)
		end := width + 4 + int(size)
		if end > len(stream) {
			return a, io.ErrUnexpectedEOF
		}
		var frame prompb.ChunkedReadResponse
		err = frame.Unmarshal(stream[width+4 : end])
		stream = stream[end:]
		for _, one := range frame.ChunkedSeries {
			for _, sent := range one.Chunks {
				chunk, chunkErr := chunkenc.FromData(chunkenc.Encoding(sent.Type), sent.Data)
				if chunkErr != nil {
					return a, errors.Join(errMalformed, chunkErr)
				}
				err = errors.Join(err, a.addAll(one.ToLabels(new(labels.ScratchBuilder), nil), chunk.Iterator(nil)))
			}
		}
	}
	return a, err
}

func readSamples(ctx context.Context, base string, q question) (a answer, _ error) {
	packed, err := remoteRead(ctx, base, q, prompb.ReadRequest_SAMPLES)
	if err != nil {
		return a, err
	}
	plain, err := snappy.Decode(nil, packed)
	if err != nil {
		return a, err
	}
	var response prompb.ReadResponse
	err = response.Unmarshal(plain)
	if err != nil {
		return a, err
	}
	for _, one := range response.Results[0].Timeseries {
		key := one.ToLabels(new(labels.ScratchBuilder), nil).String()
		for _, sample := range one.Samples {
			err = errors.Join(err, a.add(key, sample.Timestamp, fingerprintOf(series.Sample{F: sample.Value})))
		}
		for _, h := range one.Histograms {
			err = errors.Join(err, a.add(key, h.Timestamp, fingerprintOf(series.Sample{H: h.ToFloatHistogram()})))
		}
	}
	return a, err
}

// usersMatchers asks for each replica's own series, if the question is about the pair.
func (q question) usersMatchers() []*labels.Matcher {
	if q.matchers[0] != halves[1][0] {
		return q.matchers
	}
	return append(matching("__replica__", ".+"), q.matchers...)
}

func (q question) selector() string {
	var parts []string
	for _, m := range q.usersMatchers() {
		parts = append(parts, m.String())
	}
	return "{" + strings.Join(parts, ",") + "}"
}

func seconds(millis int64) string { return fmt.Sprintf("%d.%03d", millis/1000, millis%1000) }

// askAPI decodes the data of an answer of the query API.
func askAPI(ctx context.Context, base, route string, parameters url.Values, data any) (warned bool, _ error) {
	parameters.Set("draw", "true") // Over an unmended gap any other is refused, and could not be checked.
	body, err := fetch(ctx, http.MethodGet, base+"/api/v1/"+route+"?"+parameters.Encode(), "", nil)
	if err != nil {
		return false, err
	}
	reply := struct {
		Data     any
		Warnings []string
	}{Data: data}
	err = json.Unmarshal(body, &reply)
	return len(reply.Warnings) > 0, err
}

// result is a vector or a matrix.
type result struct {
	Result []struct {
		Metric             map[string]string
		Value              [2]any
		Values, Histograms [][2]any
	}
}

func readByQuery(ctx context.Context, base string, q question) (answer, error) {
	var data result
	expression := fmt.Sprintf("%s[%dms]", q.selector(), q.to-q.from+1)
	warned, err := askAPI(ctx, base, "query", url.Values{"query": {expression}, "time": {seconds(q.to)}}, &data)
	a := answer{coarse: true, warned: warned}
	number := func(text any) float64 {
		f, _ := strconv.ParseFloat(text.(string), 64)
		return f
	}
	for _, one := range data.Result {
		key := labels.FromMap(one.Metric).String()
		for _, point := range append(one.Values, one.Histograms...) {
			var shown fingerprint
			if h, isHistogram := point[1].(map[string]any); isHistogram {
				shown.coarse = fmt.Sprint(number(h["count"]), number(h["sum"]))
			} else {
				shown.coarse = fmt.Sprint(number(point[1]))
			}
			err = errors.Join(err, a.add(key, int64(math.Round(point[0].(float64)*1000)), shown))
		}
	}
	return a, err
}

// userRoutes are the ways in which a user reads samples.
var userRoutes = map[string]func(context.Context, string, question) (answer, error){
	"query": readByQuery, "chunks": readChunks, "samples": readSamples,
}

// readEveryWay puts a question to each route, checks the answers, and returns the failures.
func (l *ledger) readEveryWay(ctx context.Context, client *storeapi.Client, base string, q question) (failures error) {
	judge := func(route string, a answer, err error) {
		if err != nil && strings.Contains(err.Error(), "despite_loss") {
			a.warned, err = true, nil // That is how Remote Read warns.
		}
		if err == nil {
			l.check(route, q, a)
			return
		}
		if errors.Is(err, errMalformed) {
			l.t.Errorf("%s: %.500v", route, err)
		}
		l.count("reads that failed")
		failures = errors.Join(failures, fmt.Errorf("%s: %w", route, err))
	}
	a, err := readByCalls(ctx, client, storeapi.ReadOptions{}, q)
	judge("calls", a, err)
	for route, read := range userRoutes {
		a, err := read(ctx, base, q)
		judge(route, a, err)
	}
	return errors.Join(failures, l.lookUp(ctx, base, q))
}

func (l *ledger) lookUp(ctx context.Context, base string, q question) (failures error) {
	for route, textsOf := range map[string]func(labels.Labels) []string{
		"series":                func(name labels.Labels) []string { return []string{name.String()} },
		"label/__name__/values": func(name labels.Labels) []string { return []string{name.Get("__name__")} },
		"labels": func(name labels.Labels) (names []string) {
			name.Range(func(label labels.Label) { names = append(names, label.Name) })
			return names
		},
	} {
		var data []json.RawMessage
		warned, err := askAPI(ctx, base, route, url.Values{"match[]": {q.selector()}, "start": {seconds(q.from)}, "end": {seconds(q.to)}}, &data)
		listed := make([]string, len(data))
		for i, item := range data {
			var name labels.Labels
			if route == "series" {
				err = errors.Join(err, json.Unmarshal(item, &name))
				listed[i] = name.String()
			} else {
				err = errors.Join(err, json.Unmarshal(item, &listed[i]))
			}
		}
		if err == nil && !warned {
			l.checkLookUp(route, q, listed, textsOf)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
