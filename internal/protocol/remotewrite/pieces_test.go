package remotewrite

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

const largeSeries, largeBuckets = 100_000, 32

func largeBody(t *testing.T, v *version) []byte {
	var all []series.Series
	var request writev2.Request
	symbols, now := writev2.NewSymbolTable(), time.Now().UnixMilli()
	for i := range largeSeries {
		name := labels.FromStrings("__name__", "m_bucket", "le", fmt.Sprint(i%largeBuckets), "pod", fmt.Sprint(strings.Repeat("x", 100), i/largeBuckets))
		all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: now}}})
		request.Timeseries = append(request.Timeseries, writev2.TimeSeries{LabelsRefs: symbols.SymbolizeLabels(name, nil), Samples: []writev2.Sample{{Timestamp: now}}})
	}
	if v == v1 {
		return Encode(all)
	}
	request.Symbols = symbols.Symbols()
	message, err := request.Marshal()
	require.NoError(t, err)
	return snappy.Encode(nil, message)
}

// wholeWrites is a store that notes how many samples each write has.
type wholeWrites struct {
	// most is the most series that it takes decoded, unless it is 0.
	most    int
	samples []int
}

func (w *wholeWrites) receiver(limits Limits) *Receiver {
	limits.WritePieces = w.writePieces
	return Handler(func(ctx context.Context, all []series.Series) ([]series.Refusal, error) {
		if w.most > 0 && len(all) > w.most {
			return nil, TooLarge(errors.New("too large"))
		}
		return w.writePieces(ctx, func(visit func([]series.Series) error) error { return visit(all) })
	}, limits)
}

func (w *wholeWrites) writePieces(_ context.Context, pieces series.Pieces) ([]series.Refusal, error) {
	samples := 0
	err := pieces(func(piece []series.Series) error {
		for _, one := range piece {
			samples += len(one.Samples)
		}
		return nil
	})
	if samples > 0 {
		w.samples = append(w.samples, samples)
	}
	return nil, err
}

func postWithin(t *testing.T, ceiling int64, to http.Handler, v *version, body []byte) *httptest.ResponseRecorder {
	ctx := memory.With(t.Context(), memory.New(ceiling).Open(memory.Upkeep, func(error) {}))
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))
	request.Header.Set("Content-Type", protobufType+";proto="+v.name)
	answer := httptest.NewRecorder()
	to.ServeHTTP(answer, request)
	return answer
}

func TestARequestThatDoesNotFitIsStillOneWrite(t *testing.T) {
	for _, v := range []*version{v1, v2} {
		body := largeBody(t, v)
		for name, c := range map[string]struct {
			ceiling    int64
			storeTakes int
		}{"room for all": {1 << 30, 0}, "a small agent": {96 << 20, 0}, "a small raw node": {1 << 30, largeSeries / 2}} {
			t.Run(v.name+" "+name, func(t *testing.T) {
				store := &wholeWrites{most: c.storeTakes}
				answer := postWithin(t, c.ceiling, store.receiver(Limits{}), v, body)
				require.Equal(t, http.StatusNoContent, answer.Code, answer.Body.String())
				require.Equal(t, []int{largeSeries}, store.samples)
				require.Equal(t, fmt.Sprint(largeSeries), answer.Header().Get("X-Prometheus-Remote-Write-Samples-Written"))
			})
		}
		t.Run(v.name+" past a limit", func(t *testing.T) {
			store := new(wholeWrites)
			answer := postWithin(t, 96<<20, store.receiver(Limits{Series: largeSeries - 1}), v, body)
			require.Equal(t, http.StatusRequestEntityTooLarge, answer.Code)
			require.Empty(t, store.samples)
		})
	}
}

func TestASmallAgentTakesLargeWritesOfEachShape(t *testing.T) {
	randomID := func(seed int) string {
		id := make([]byte, 100)
		_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(id)
		return hex.EncodeToString(id)
	}
	for name, c := range map[string]struct {
		entries int
		// nameAndID numbers the labels of an entry.
		nameAndID func(i int) (int, int)
	}{
		"random ids":                   {120_000, func(i int) (int, int) { return 0, i }},
		"neighbours share their ids":   {200_000, func(i int) (int, int) { return i % 20, i / 20 }},
		"a few series, often repeated": {250_000, func(i int) (int, int) { return i % 200, 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			all, now := make([]series.Series, c.entries), time.Now().UnixMilli()
			for i := range all {
				metric, id := c.nameAndID(i)
				all[i].Labels = labels.FromStrings("__name__", fmt.Sprint("m", metric), "id", randomID(id))
				all[i].Samples = []series.Sample{{T: now - int64(c.entries-i)}}
			}
			store, body := new(wholeWrites), Encode(all)
			chargingTheBody := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.Body = io.NopCloser(io.TeeReader(r.Body, bodyCharge{memory.HoldOf(r.Context())}))
				store.receiver(Limits{}).ServeHTTP(w, r)
			})
			answer := postWithin(t, 256<<20, chargingTheBody, v1, body)
			require.Equal(t, http.StatusNoContent, answer.Code, answer.Body.String())
			require.Equal(t, []int{c.entries}, store.samples)
		})
	}
}

// bodyCharge charges for a body as it arrives, as a node does.
type bodyCharge struct{ hold *memory.Hold }

func (c bodyCharge) Write(arrived []byte) (int, error) {
	return len(arrived), c.hold.Add(3 * int64(len(arrived)))
}

func TestARequestInPiecesIsJudgedAsAWholeOneIs(t *testing.T) {
	now := time.Now().UnixMilli()
	one := func(name string, at int64, v float64) series.Series {
		return series.Series{Labels: labels.FromStrings("__name__", name), Samples: []series.Sample{{T: at, F: v}}}
	}
	described := one("described", now, 1)
	described.Metadata.Help = "help"
	body := Join([][]byte{
		Encode([]series.Series{one("differs", now, 1), one("repeats", now, 1), one("old", 1, 1), described}), largeBody(t, v1),
		Encode([]series.Series{one("differs", now, 2), one("repeats", now, 1), one("refused", now, 1), one("__terrace_x", now, 1)}),
	})
	judge := func(ceiling int64) (found []string) {
		write := func(_ context.Context, all []series.Series) (refusals []series.Refusal, _ error) {
			for i, s := range all {
				switch name := s.Labels.Get("__name__"); name {
				case "refused":
					refusals = append(refusals, series.Refusal{Series: i, Times: []int64{now}, Cause: "no"})
				case "m_bucket":
				default:
					found = append(found, fmt.Sprint(name, s.Samples, s.Metadata))
				}
			}
			return refusals, nil
		}
		answer := postWithin(t, ceiling, Handler(write, Limits{WritePieces: joined(write)}), v1, body)
		found = append(found, answer.Header().Get("X-Prometheus-Remote-Write-Samples-Written"))
		return append(found, strings.Split(answer.Body.String(), "\n")...)
	}
	require.ElementsMatch(t, judge(1<<30), judge(96<<20))
}

func joined(write func(context.Context, []series.Series) ([]series.Refusal, error)) series.WritePieces {
	return func(ctx context.Context, pieces series.Pieces) ([]series.Refusal, error) {
		var all []series.Series
		err := pieces(func(piece []series.Series) error {
			all = append(all, piece...)
			return nil
		})
		if err != nil {
			return nil, err
		}
		return write(ctx, all)
	}
}

func TestACollectorsDefaultBatchOfHistogramsIsOneWrite(t *testing.T) {
	const points, bounds = 8192, 40
	all := pmetric.NewMetrics()
	metric := all.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("duration")
	metric.SetEmptyHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	for i := range points {
		point := metric.Histogram().DataPoints().AppendEmpty()
		point.Attributes().PutStr("route", fmt.Sprint(strings.Repeat("x", 240), i))
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		point.SetSum(0)
		point.BucketCounts().FromRaw(make([]uint64, bounds+1))
		for bound := range bounds {
			point.ExplicitBounds().Append(float64(bound))
		}
	}
	body, err := otlpEncoders[protobufType].MarshalMetrics(all)
	require.NoError(t, err)
	store := new(wholeWrites)
	receiver := store.receiver(Limits{})
	ctx := memory.With(t.Context(), memory.New(1<<30).Open(memory.Upkeep, func(error) {}))
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))
	request.Header.Set("Content-Type", protobufType)
	answer := httptest.NewRecorder()
	receiver.OTLP().ServeHTTP(answer, request)
	require.Equal(t, http.StatusOK, answer.Code, answer.Body.String())
	require.Equal(t, []int{points * (bounds + 3)}, store.samples)
}

func TestOTLPTakesTheFieldOfOldSenders(t *testing.T) {
	body, err := otlpEncoders[protobufType].MarshalMetrics(exportOfTwo(func(pmetric.NumberDataPoint, pmetric.Metric) {}))
	require.NoError(t, err)
	var old []byte
	for resource, _ := protowire.ConsumeBytes(body[1:]); len(resource) > 0; {
		number, _, length := protowire.ConsumeField(resource)
		if number == 2 {
			number = 1000
		}
		old = append(protowire.AppendTag(old, number, protowire.BytesType), resource[1:length]...)
		resource = resource[length:]
	}
	answer, stored := postOTLP(t.Context(), protobufType, protowire.AppendBytes(body[:1], old), Limits{}, nil)
	require.Equal(t, http.StatusOK, answer.Code)
	require.Contains(t, stored, `{__name__="queue_length", job="app", queue="second"}`)
}
