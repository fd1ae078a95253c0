package remotewrite

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/http"
	"slices"

	"github.com/klauspost/compress/snappy"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
)

// A request within the limits may need more memory than its node or a raw node has. Prometheus and the collector drop
// what gets a 413, and vmagent repeats it for ever. So such a request is decoded a piece at a time, and kept compressed.
// It is still one write.

const (
	// alwaysWhole is the memory up to which a request is never split. Senders' default batches of Remote Write need far less.
	alwaysWhole = 32 << 20
	// A piece is full at so many series, or bytes of its message.
	pieceSeries, pieceBytes = 10_000, 2 << 20
)

// decodePieces calls use with each piece of a message in turn. hold is given what one piece needs.
type decodePieces func(message []byte, limits Limits, hold func(bytes int) bool, use func(*batch) error) error

// mayFitInPieces reports whether a request that failed with err was large, and failed for that.
func (s *admission) mayFitInPieces(err error) bool {
	return s.copies*s.asked > alwaysWhole && (s.refusal != nil || statusOf(err, 0) == http.StatusRequestEntityTooLarge)
}

func (l Limits) writeInPieces(ctx context.Context, body []byte, f format, size int, room *admission, out *outcome) error {
	// Pieces take turns with other requests as one of this size does, so none finds its place taken.
	room.refusal = nil
	if !room.await(ctx, alwaysWhole) {
		return errBusy
	}
	spare := min(room.charged.Hold.Bytes(), int64(writeCopies*len(body)))
	if !room.cover(int64(size)) {
		return errBusy
	}
	message, err := f.compression.expand(make([]byte, size), body)
	if err != nil {
		return f.compression.malformed()
	}
	deal := func(places map[uint32]uint8) (*piles, error) {
		p := &piles{limits: l, room: room, spare: spare, places: places, times: series.Hull(nil)}
		return p, f.pieces(message, l, func(bytes int) bool { return p.holdBeside(size, bytes) }, p.deal)
	}
	p, err := deal(map[uint32]uint8{})
	if err == nil && p.areUneven() {
		p, err = deal(nil)
	}
	if err != nil {
		return err
	}
	return p.write(ctx, out)
}

// extent is what a message counts towards the limits of a request.
type extent struct {
	series, samples int
	// grown counts the bytes of labels, histograms and metadata, which can be far larger in memory than in the message.
	grown int
}

func (e *extent) add(more extent) {
	e.series += more.series
	e.samples += more.samples
	e.grown += more.grown
}

func (e extent) check(limits *Limits) error {
	switch {
	case e.series > limits.Series:
		return tooLarge("series", limits.Series)
	case e.samples > limits.Samples:
		return tooLarge("samples", limits.Samples)
	case e.grown > limits.DecodedBytes:
		return tooLarge("bytes of labels, histograms and metadata in memory", limits.DecodedBytes)
	}
	return nil
}

// DecodeInPieces is Decode for a body that may be large. It charges the hold of ctx, and calls use with each piece in turn.
func DecodeInPieces(ctx context.Context, body []byte, use func([]series.Series) error) error {
	room := &admission{copies: writeCopies, charged: memory.Charge{Hold: memory.HoldOf(ctx)}}
	defer room.charged.Release()
	size, _ := snappy.DecodedLen(body) // Decode reports the error.
	hold := room.besideMessage(size)
	if !hold(0) {
		return room.refusal
	}
	message, err := snappy.Decode(nil, body)
	if err != nil {
		return err
	}
	err = v1.pieces(message, noLimits, hold, func(b *batch) error { return use(b.series) })
	return cmp.Or(room.refusal, err)
}

// besideMessage returns the hold function for the pieces of a message of some size.
func (s *admission) besideMessage(size int) func(bytes int) bool {
	return func(bytes int) bool { return s.cover(int64(size + s.copies*bytes)) }
}

// Join returns one body with the series of several that Encode made. Messages in a row are one message,
// and so are the contents of Snappy blocks, which refer only to bytes that they have produced.
func Join(bodies [][]byte) []byte {
	if len(bodies) == 1 {
		return bodies[0]
	}
	parts, total := [][]byte{nil}, uint64(0)
	for _, body := range bodies {
		size, length := binary.Uvarint(body)
		total += size
		parts = append(parts, body[length:])
	}
	parts[0] = binary.AppendUvarint(nil, total)
	return slices.Concat(parts...)
}

// Encoded is the pieces of a write, each as a body that Encode made.
type Encoded [][]byte

// Each is a series.Pieces.
func (e Encoded) Each(visit func([]series.Series) error) error {
	for _, body := range e {
		piece, err := Decode(body)
		if err == nil {
			err = visit(piece)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
