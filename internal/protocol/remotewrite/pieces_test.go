package remotewrite

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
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

	"github.com/pellucid-freight/terrace/internal/model/plan"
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

func TestAWriteThatDoesNotFitIsStoredInPieces(t *testing.T) {
	for _, v := range []*version{v1, v2} {
		body := largeBody(t, v)
		for name, c := range map[string]struct {
			ceiling                            int64
			storeTakes, status, stored, writes int
			limits                             Limits
		}{
			"room for all":     {ceiling: 1 << 30, storeTakes: largeSeries, status: 204, stored: largeSeries, writes: 1},
			"a small agent":    {ceiling: 96 << 20, storeTakes: largeSeries, status: 204, stored: largeSeries, writes: 11},
			"a small raw node": {ceiling: 1 << 30, storeTakes: largeSeries / 2, status: 204, stored: largeSeries, writes: 11},
			"past a limit":     {ceiling: 64 << 20, storeTakes: largeSeries, status: 413, limits: Limits{Series: largeSeries - 1}},
		} {
			t.Run(v.name+" "+name, func(t *testing.T) {
				stored, writes := map[uint64]bool{}, 0
				receiver := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
					if len(all) > c.storeTakes {
						return nil, TooLarge(errors.New("too large"))
					}
					writes++
					require.Zero(t, len(all)%largeBuckets, "a histogram is torn")
					for _, one := range all {
						stored[one.Labels.Hash()] = true
					}
					return nil, nil
				}, c.limits)
				ctx := memory.With(t.Context(), memory.New(c.ceiling).Open(memory.Upkeep, func(error) {}))
				request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))
				request.Header.Set("Content-Type", protobufType+";proto="+v.name)
				answer := httptest.NewRecorder()
				receiver.ServeHTTP(answer, request)
				require.Equal(t, c.status, answer.Code, answer.Body.String())
				require.Equal(t, []int{c.stored, c.writes}, []int{len(stored), writes})
				require.Equal(t, fmt.Sprint(c.stored), answer.Header().Get("X-Prometheus-Remote-Write-Samples-Written"))
			})
		}
	}
}

func TestAWriteIsSplitBetweenItsSourcesFirst(t *testing.T) {
	const hosts = 32
	var all []series.Series
	for i := range largeSeries {
		name := labels.FromStrings("__name__", "m", "host", fmt.Sprint(i%hosts), "pod", fmt.Sprint(strings.Repeat("x", 100), i))
		all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: time.Now().UnixMilli()}}})
	}
	var parts []int
	receiver := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
		require.Less(t, len(all), largeSeries)
		counts := map[string]int{}
		for _, one := range all {
			counts[one.Labels.Get("host")]++
		}
		parts = slices.AppendSeq(parts, maps.Values(counts))
		return nil, nil
	}, Limits{Source: plan.DefaultSourceLabels().Of})
	ctx := memory.With(t.Context(), memory.New(96<<20).Open(memory.Upkeep, func(error) {}))
	receiver.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(Encode(all))))
	require.Equal(t, slices.Repeat([]int{largeSeries / hosts}, hosts), parts)
}

func TestACollectorsDefaultBatchOfHistogramsIsStoredWithNoneTorn(t *testing.T) {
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
	stored := 0
	receiver := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
		for _, one := range all {
			stored += len(one.Samples)
		}
		require.Zero(t, stored%(bounds+3))
		return nil, nil
	}, Limits{})
	ctx := memory.With(t.Context(), memory.New(1<<30).Open(memory.Upkeep, func(error) {}))
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))
	request.Header.Set("Content-Type", protobufType)
	answer := httptest.NewRecorder()
	receiver.OTLP().ServeHTTP(answer, request)
	require.Equal(t, http.StatusOK, answer.Code, answer.Body.String())
	require.Equal(t, points*(bounds+3), stored)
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
