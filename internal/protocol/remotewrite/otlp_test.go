package remotewrite

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

// exportOfTwo has two points of one gauge. spoil may change the first, or fill in a second metric.
func exportOfTwo(spoil func(pmetric.NumberDataPoint, pmetric.Metric)) pmetric.Metrics {
	all := pmetric.NewMetrics()
	resource := all.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "app")
	resource.Resource().Attributes().PutStr("zone", "z")
	metrics := resource.ScopeMetrics().AppendEmpty().Metrics()
	gauge, other := metrics.AppendEmpty(), metrics.AppendEmpty()
	gauge.SetName("queue.length")
	other.SetName("other")
	other.SetEmptyGauge()
	points := gauge.SetEmptyGauge().DataPoints()
	for _, name := range []string{"first", "second"} {
		point := points.AppendEmpty()
		point.Attributes().PutStr("queue", name)
		point.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
		point.SetIntValue(1)
	}
	spoil(points.At(0), other)
	return all
}

func postOTLP(ctx context.Context, media string, body []byte, limits Limits, failure error) (answer *httptest.ResponseRecorder, stored []string) {
	receiver := Handler(func(_ context.Context, all []series.Series) ([]series.Refusal, error) {
		for _, s := range all {
			stored = append(stored, s.Labels.String())
		}
		return nil, failure
	}, limits)
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))
	request.Header.Set("Content-Type", media)
	answer = httptest.NewRecorder()
	receiver.OTLP().ServeHTTP(answer, request)
	return answer, stored
}

var otlpEncoders = map[string]pmetric.Marshaler{protobufType: &pmetric.ProtoMarshaler{}, jsonType: &pmetric.JSONMarshaler{}}

func TestOTLPKeepsThePromisesOfWrites(t *testing.T) {
	type point = pmetric.NumberDataPoint
	for name, c := range map[string]struct {
		spoil   func(point, pmetric.Metric)
		failure error
		limits  Limits
		status  int
		says    string
	}{
		"good":       {spoil: func(point, pmetric.Metric) {}, status: 200, says: `^(\{\})?$`},
		"store down": {spoil: func(point, pmetric.Metric) {}, failure: errors.New("down"), status: 503, says: "down"},
		"no time":    {spoil: func(p point, _ pmetric.Metric) { p.SetTimestamp(0) }, status: 400, says: "queue.length.*first.*too old"},
		"ahead":      {spoil: func(p point, _ pmetric.Metric) { p.SetTimestamp(1 << 63) }, status: 400, says: "first.*future"},
		"no name":    {spoil: func(p point, _ pmetric.Metric) { p.Attributes().PutStr("", "x") }, status: 400, says: "first.*attribute"},
		"long label": {spoil: func(p point, _ pmetric.Metric) { p.Attributes().PutStr("x", strings.Repeat("x", 1<<17)) }, status: 400, says: "first.*longer"},
		"delta": {spoil: func(p point, m pmetric.Metric) {
			m.SetEmptySum().SetAggregationTemporality(pmetric.AggregationTemporalityDelta)
			p.CopyTo(m.Sum().DataPoints().AppendEmpty())
		}, status: 400, says: "other.*deltatocumulative"},
		"miscounted": {spoil: func(p point, m pmetric.Metric) {
			m.SetEmptyExponentialHistogram().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
			h := m.ExponentialHistogram().DataPoints().AppendEmpty()
			h.SetTimestamp(p.Timestamp())
			h.Positive().BucketCounts().Append(3)
		}, status: 400, says: "other.*invalid exponential histogram"},
		"small until decoded": {spoil: func(p point, _ pmetric.Metric) {
			for range 20_000 {
				p.Exemplars().AppendEmpty()
			}
		}, limits: Limits{DecodedBytes: 1 << 20}, status: 413, says: "in memory"},
	} {
		for media, encoder := range otlpEncoders {
			t.Run(name+" "+media, func(t *testing.T) {
				body, err := encoder.MarshalMetrics(exportOfTwo(c.spoil))
				require.NoError(t, err)
				answer, stored := postOTLP(t.Context(), media, body, c.limits, c.failure)
				require.Equal(t, c.status, answer.Code, answer.Body.String())
				require.Regexp(t, c.says, answer.Body.String())
				if c.status != http.StatusRequestEntityTooLarge {
					require.Contains(t, stored, `{__name__="queue_length", job="app", queue="second"}`)
				}
			})
		}
	}
}

func TestOTLPRefusesDeepValues(t *testing.T) {
	deep := exportOfTwo(func(p pmetric.NumberDataPoint, _ pmetric.Metric) {
		list := p.Attributes().PutEmptySlice("deep")
		for range 4000 {
			list = list.AppendEmpty().SetEmptySlice()
		}
	})
	for media, encoder := range otlpEncoders {
		body, err := encoder.MarshalMetrics(deep)
		require.NoError(t, err)
		answer, stored := postOTLP(t.Context(), media, body, Limits{}, nil)
		require.Equal(t, http.StatusBadRequest, answer.Code)
		require.Empty(t, stored)
	}
}

func FuzzOTLP(f *testing.F) {
	for _, encoder := range otlpEncoders {
		body, err := encoder.MarshalMetrics(exportOfTwo(func(pmetric.NumberDataPoint, pmetric.Metric) {}))
		require.NoError(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for media := range otlpEncoders {
			answer, _ := postOTLP(t.Context(), media, body, Limits{}, nil)
			require.Contains(t, []int{200, 400, 413}, answer.Code)
		}
	})
}
