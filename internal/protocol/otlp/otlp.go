// Package otlp turns OpenTelemetry metrics into series, with Prometheus's translator at its default settings.
package otlp

import (
	"context"
	"errors"
	"fmt"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/series"
)

// ErrMalformed is what the error wraps if a message cannot be read.
var ErrMalformed = errors.New("the body is not an OTLP request of metrics")

// Request is one export of metrics. An error from either of its functions ends the translation.
type Request struct {
	Message []byte
	// JSON is set unless the message is in protobuf.
	JSON bool
	// PieceBytes, unless it is 0, is about the most memory that one piece of the translation takes.
	PieceBytes int
	// Grow asks for so many more bytes of memory. A negative number gives them back.
	Grow func(bytes int) error
	// Accepted returns the times to accept, given those that were sent.
	Accepted func(sent pane.Span) (pane.Span, error)
}

// Translation is what a request holds, or a piece of that.
type Translation struct {
	// Series have one sample each, and may repeat.
	Series    []series.Series
	Refusals  []Refusal
	Exemplars int
}

// Refusal is data that is left out of a translation. If Labels is empty, Cause names the data.
type Refusal struct {
	Labels []labels.Label
	Times  []int64
	Cause  string
}

// Translate calls use with each piece in turn. It keeps the good points of a request that has bad ones too.
func (r Request) Translate(ctx context.Context, use func(Translation) error) (err error) {
	out := &appender{grow: r.Grow, use: use, pieceBytes: r.PieceBytes}
	defer func() {
		if out.using {
			return // That panic says nothing about the message.
		}
		// Prometheus's labels panic at a value of 16 MiB. A broken connection would have the sender repeat it.
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("%w: %v", ErrMalformed, cause)
		}
	}()
	metrics, err := r.decode()
	if err != nil {
		return err
	}
	accepted, err := r.Accepted(hull(metrics))
	if err != nil {
		return err
	}
	out.Refusals = removeInvalid(metrics, accepted)
	defaults := config.DefaultOTLPConfig
	_, err = translator.NewPrometheusConverter(out).FromMetrics(ctx, metrics, translator.Settings{
		AddMetricSuffixes:                    defaults.TranslationStrategy.ShouldAddSuffixes(),
		AllowUTF8:                            !defaults.TranslationStrategy.ShouldEscape(),
		PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(defaults),
		LabelNameUnderscoreSanitization:      defaults.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: defaults.LabelNamePreserveMultipleUnderscores,
	})
	if out.err != nil || ctx.Err() != nil {
		return errors.Join(out.err, ctx.Err())
	}
	for _, cause := range flatten(err) {
		out.Refusals = append(out.Refusals, Refusal{Cause: fmt.Sprintf("%.500v", cause)})
	}
	return out.flush()
}

// flatten undoes errors.Join. The translator nests one for each metric, and printing those takes quadratic time.
func flatten(err error) (causes []error) {
	for queue := []error{err}; len(queue) > 0; queue = queue[1:] {
		joined, ok := queue[0].(interface{ Unwrap() []error })
		if ok {
			queue = append(queue, joined.Unwrap()...)
		} else if queue[0] != nil {
			causes = append(causes, queue[0])
		}
	}
	return causes
}

func (r Request) decode() (metrics pmetric.Metrics, err error) {
	// Unlike pmetric's own decoders, this one takes the deprecated field that old senders put their metrics in.
	export := pmetricotlp.NewExportRequest()
	var unmarshal func([]byte) error
	var size int
	if r.JSON {
		unmarshal = export.UnmarshalJSON
		size, err = measureJSON(r.Message)
	} else {
		unmarshal = export.UnmarshalProto
		size, err = measureProtobuf(r.Message, request, 0)
	}
	if err != nil {
		return metrics, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	err = r.Grow(size)
	if err != nil {
		return metrics, err
	}
	err = unmarshal(r.Message)
	if err != nil {
		return metrics, fmt.Errorf("%w: %.500s", ErrMalformed, err.Error())
	}
	return export.Metrics(), nil
}

// seriesBytes is about what a series of one sample takes, beside its labels and buckets.
const seriesBytes = 128

// appender collects what the translator makes.
type appender struct {
	Translation
	grow func(bytes int) error
	use  func(Translation) error
	// bytes is what the piece has taken of pieceBytes.
	bytes, pieceBytes int
	// using is set during a call of use.
	using bool
	// err is the first from grow or use. The translator goes on after an error.
	err error
}

func (a *appender) flush() error {
	a.using = true
	err := a.use(a.Translation)
	a.using = false
	if err != nil {
		return err
	}
	freed := a.bytes
	a.Translation, a.bytes = Translation{}, 0
	return a.grow(-freed)
}

func (a *appender) Append(
	_ storage.SeriesRef,
	set labels.Labels,
	_, t int64,
	v float64,
	h *histogram.Histogram,
	fh *histogram.FloatHistogram,
	options storage.AOptions,
) (storage.SeriesRef, error) {
	var invalid error
	if h != nil {
		invalid = h.Validate() // Only the integer form has a count that must agree with the buckets.
		fh = h.ToFloat(nil)
	}
	size := seriesBytes + int(set.ByteSize())
	if fh != nil {
		size += fh.Size()
	}
	if a.err == nil && a.pieceBytes > 0 && a.bytes >= a.pieceBytes {
		a.err = a.flush()
	}
	if a.err == nil {
		a.bytes += size
		a.err = a.grow(size)
	}
	if a.err != nil {
		return 0, a.err
	}
	a.Exemplars += len(options.Exemplars)
	if invalid == nil {
		a.Series = append(a.Series, series.Series{Labels: set, Metadata: options.Metadata, Samples: []series.Sample{{T: t, F: v, H: fh}}})
		return 0, nil
	}
	refusal := Refusal{Times: []int64{t}, Cause: "invalid exponential histogram: " + invalid.Error()}
	set.Range(func(l labels.Label) { refusal.Labels = append(refusal.Labels, l) })
	a.Refusals = append(a.Refusals, refusal)
	return 0, nil
}

func (*appender) Commit() error   { return nil }
func (*appender) Rollback() error { return nil }
