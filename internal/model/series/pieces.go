package series

import "context"

// Pieces is one write that is too large to hold decoded. It calls visit with each piece in turn, up to the first error.
// The series of all pieces are distinct. Each has samples, and no metadata. Refusals index the pieces as if they were joined.
type Pieces func(visit func([]Series) error) error

// WritePieces stores a large write. A source's part of it is stored whole or not at all.
type WritePieces func(context.Context, Pieces) ([]Refusal, error)

// WriteChanged passes each piece through change, and gives write the series that still have samples.
// change must keep each series in its place. The refusals index p.
func (p Pieces) WriteChanged(ctx context.Context, change func([]Series) ([]Series, error), write WritePieces) ([]Refusal, error) {
	var places []int
	refusals, err := write(ctx, func(visit func([]Series) error) error {
		places = places[:0]
		first := 0
		return p(func(piece []Series) error {
			changed, err := change(piece)
			if err != nil {
				return err
			}
			sampled := make([]Series, 0, len(changed))
			for i, s := range changed {
				if len(s.Samples) > 0 {
					sampled = append(sampled, s)
					places = append(places, first+i)
				}
			}
			first += len(changed)
			return visit(sampled)
		})
	})
	for i := range refusals {
		refusals[i].Series = places[refusals[i].Series]
	}
	return refusals, err
}
