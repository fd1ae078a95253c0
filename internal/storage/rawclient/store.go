// Package rawclient reaches the raw store: the only data that cannot be rebuilt.
//
// Beside users' samples the store holds markers. A marker says that a writer stored samples with
// timestamps in a span. It is stored after those samples and before they are acknowledged, so whoever
// reads a writer's markers learns of every acknowledged write, even if the writer cannot be reached.
package rawclient

import (
	"context"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// Store is the raw store. A read sees every write that returned before the read began.
type Store interface {
	// Queryable reads users' series, and never shows markers. It streams: memory does not grow with the result.
	storage.Queryable
	// Write stores series, then the marker, durably. An error means that any part may or may not be stored;
	// writing the same again is harmless. Without one, all is stored but the samples that the store
	// refused. Either of series and marker may be absent.
	Write(ctx context.Context, series []Series, marker *Marker) ([]Refusal, error)
	// Markers returns a writer's markers after a position, oldest first.
	Markers(ctx context.Context, writer string, after plan.Position) ([]Marker, error)
}

// Marker records one write. Its span is stored to the second, rounded outwards, and may be empty.
type Marker struct {
	Writer   string
	Position plan.Position
	Changed  pane.Span
}
