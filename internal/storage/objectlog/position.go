package objectlog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// StoreID tells a store from all others. A restore keeps it, unless it is for a drill.
type StoreID string

// RecordID identifies a record together with the history that led to it. A Machine keeps these in its state, and not
// positions, since they stay valid when a drill gives the store another id.
type RecordID struct {
	// Seq rises with each record, and skips a number at each change of owner. A log that loses records uses their
	// numbers again, so Seq orders only records that one log is known to contain.
	Seq uint64 `cbor:"1,keyasint,omitempty"`
	// Nonce is the random number of the epoch in which the record was written.
	Nonce uint64 `cbor:"2,keyasint,omitempty"`
	// Time is when the record was written, in Unix milliseconds by its owner's clock.
	Time int64 `cbor:"3,keyasint,omitempty"`
	// Digest covers the record's segment, and everything before it.
	Digest uint64 `cbor:"4,keyasint,omitempty"`
}

// Position is a RecordID that an owner has signed for other nodes to keep. Only Log.Check can tell whether a log contains
// one. The zero Position is before the first record, and every log contains it.
type Position struct {
	RecordID
	Store     StoreID  `cbor:"5,keyasint,omitempty"`
	Log       int      `cbor:"6,keyasint,omitempty"`
	Signature [16]byte `cbor:"7,keyasint"`
}

// IsZero reports whether p is the position before the first record.
func (p Position) IsZero() bool { return p == Position{} }

// sign returns the position of a record of one of the store's logs.
func (d *descriptor) sign(log int, id RecordID) Position {
	if id == (RecordID{}) {
		return Position{}
	}
	message := make([]byte, 0, 40)
	for _, field := range [...]uint64{uint64(log), id.Seq, id.Nonce, uint64(id.Time), id.Digest} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	mac := hmac.New(sha256.New, d.Key)
	mac.Write(message)
	return Position{RecordID: id, Store: d.ID, Log: log, Signature: [16]byte(mac.Sum(nil))}
}

func (d *descriptor) hasSigned(log int, p Position) bool {
	genuine := d.sign(log, p.RecordID)
	return p.Seq > 0 && p.Log == log && hmac.Equal(p.Signature[:], genuine.Signature[:])
}

// Verdict is what a log says of a position.
type Verdict uint8

const (
	// Contained means that the log has the record, and all that came before it.
	Contained Verdict = iota + 1
	// Lacking means that the log once had the record, and has lost it or one before it.
	Lacking
	// Forgotten means that the position is too old to check.
	Forgotten
	// OtherStore means that the position is from a store with another id.
	OtherStore
	// Invalid means that no owner of this log signed the position.
	Invalid
)

// The errors that stand for verdicts.
var (
	ErrLacking         = errors.New("the log has lost that position")
	ErrForgotten       = errors.New("the position is too old to check")
	ErrOtherStore      = errors.New("the position is from another store")
	ErrInvalidPosition = errors.New("the position was not issued by this log")
)

// Err returns the error that stands for the verdict, or nil for Contained.
func (v Verdict) Err() error {
	switch v {
	case Contained:
		return nil
	case Lacking:
		return ErrLacking
	case Forgotten:
		return ErrForgotten
	case OtherStore:
		return ErrOtherStore
	default:
		return ErrInvalidPosition
	}
}
