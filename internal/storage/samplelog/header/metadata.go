package header

import "github.com/prometheus/prometheus/model/metadata"

// Description is one variant of a metric family's metadata.
type Description struct {
	metadata.Metadata
	// Sent is when the log last recorded it, in Unix milliseconds, or 0 if that is not known.
	Sent int64 `cbor:",omitempty"`
}
