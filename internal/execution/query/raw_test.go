package query

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/memstore"
)

// refusingStore knows every read to be too costly.
type refusingStore struct{ storage.Queryable }

func (refusingStore) Refused(int64, int64, *storage.SelectHints, []*labels.Matcher) error {
	return wire.Errorf(wire.TooLarge, "it was refused a moment ago")
}

func TestAReadThatIsKnownToBeTooCostlyIsNotMade(t *testing.T) {
	_, err := New(nil, refusingStore{memstore.New()}, Limits{}, nil).Query(t.Context(), Request{Query: "up"})
	require.Equal(t, Unavailable, FailureOf(err))
	require.ErrorContains(t, err, "too costly")
}
