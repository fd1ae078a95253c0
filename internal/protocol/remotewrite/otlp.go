package remotewrite

import (
	"encoding/json"
	"errors"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/protocol/otlp"
)

const jsonType = "application/json"

var uncompressed = &encoding{
	measure: func(body []byte, _ int, _ *memory.Hold) (int, error) { return len(body), nil },
	expand:  func(_, body []byte) ([]byte, error) { return body, nil },
}

// OTLP returns a handler of OTLP/HTTP metrics. It translates each request to one of Remote Write,
// so both have the same checks, limits, relabelling and promises.
func (r *Receiver) OTLP() http.Handler {
	r.requests.WithLabelValues(strconv.Itoa(http.StatusOK))
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		media, _, _ := mime.ParseMediaType(req.Header.Get("Content-Type")) // An empty type is refused below.
		f, err := negotiateOTLP(req, media)
		if err == nil {
			_, err = r.store(w, req, f)
		}
		if media != jsonType {
			media = protobufType
		}
		w.Header().Set("Content-Type", media)
		w.WriteHeader(r.countAnswer(http.StatusOK, err))
		_, _ = w.Write(otlpResponse(media, err)) // The sender may have gone.
	})
}

func negotiateOTLP(req *http.Request, media string) (format, error) {
	if media != protobufType && media != jsonType {
		return format{}, failf(http.StatusUnsupportedMediaType, "Content-Type %.200q is not supported: use %s or %s", media, protobufType, jsonType)
	}
	name := strings.ToLower(req.Header.Get("Content-Encoding"))
	compression := encodings[name]
	if name == "" || name == "identity" {
		compression = uncompressed
	}
	if compression == nil {
		return format{}, failf(http.StatusUnsupportedMediaType, "Content-Encoding %.100q is not supported: use gzip, zstd, snappy or none", name)
	}
	from := otlpSender{req, media == jsonType}
	return format{compression, from.decode, from.pieces}, nil
}

// otlpSender decodes the message of one request.
type otlpSender struct {
	req    *http.Request
	isJSON bool
}

func (s otlpSender) decode(message []byte, limits Limits, hold func(int) bool) (whole *batch, _ error) {
	err := s.translate(otlp.Request{Message: message}, limits, hold, func(b *batch) error {
		whole = b
		return nil
	})
	return whole, err
}

func (s otlpSender) pieces(message []byte, limits Limits, hold func(int) bool, use func(*batch) error) error {
	return s.translate(otlp.Request{Message: message, PieceBytes: 2 * pieceBytes}, limits, hold, use)
}

func (s otlpSender) translate(request otlp.Request, limits Limits, hold func(int) bool, use func(*batch) error) error {
	ctx, held := s.req.Context(), 0
	request.JSON = s.isJSON
	request.Grow = func(bytes int) error {
		held += bytes
		switch {
		case held > limits.DecodedBytes:
			return tooLarge("bytes in memory", limits.DecodedBytes)
		case !hold(held):
			return errBusy
		}
		return nil
	}
	request.Accepted = func(sent pane.Span) (pane.Span, error) { return limits.accepted(ctx, sent) }
	err := request.Translate(ctx, func(piece otlp.Translation) error {
		b, err := batchOf(piece, limits, func(bytes int) bool { return hold(held + bytes) })
		if err != nil {
			return err
		}
		return use(b)
	})
	if errors.Is(err, otlp.ErrMalformed) {
		return failf(http.StatusBadRequest, "%v", err)
	}
	return err
}

func batchOf(translation otlp.Translation, limits Limits, hold func(int) bool) (*batch, error) {
	message, err := snappy.Decode(nil, Encode(translation.Series))
	if err != nil {
		return nil, err
	}
	b, err := decode(message, v1, limits, hold)
	if err != nil {
		return nil, err
	}
	b.exemplars = translation.Exemplars
	for _, refusal := range translation.Refusals {
		b.refuse(problem{origin: -1, series: describe(refusal.Labels), times: refusal.Times, cause: refusal.Cause})
	}
	return b, nil
}

// otlpResponse returns an empty ExportMetricsServiceResponse, or for an error a google.rpc.Status, which senders log.
func otlpResponse(media string, err error) []byte {
	const messageField = 2
	var status struct {
		Message string `json:"message,omitempty"`
	}
	var body []byte
	if err != nil {
		status.Message = strings.ToValidUTF8(err.Error(), "\uFFFD")
		body = protowire.AppendString(protowire.AppendTag(nil, messageField, protowire.BytesType), status.Message)
	}
	if media == jsonType {
		body, _ = json.Marshal(status) // A string has no way to fail.
	}
	return body
}
