package raw

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

func hoursAhead() time.Time { return time.Now().Add(2 * time.Hour) }

func markAt(t *testing.T, s opened, writer string, at time.Time) error {
	_, err := s.write(t.Context(), nil, &rawclient.Marker{Writer: writer, Position: plan.Position(at.UnixMilli())})
	return err
}

func TestAStepOfTheClockLetsNothingFromTheFutureIn(t *testing.T) {
	s := open(t, t.TempDir(), func(*store) {})
	write := func(at time.Time) ([]rawclient.Refusal, error) {
		return s.write(t.Context(), []rawclient.Series{storetest.Series("a", "h", rawclient.Sample{T: at.UnixMilli()})}, nil)
	}
	require.NoError(t, markAt(t, s, "w", time.Now()))
	s.clock.wall = hoursAhead
	require.ErrorContains(t, markAt(t, s, "w", hoursAhead()), "check both clocks")
	_, err := write(hoursAhead())
	require.ErrorIs(t, err, errClockInDoubt, "the step may be right, so the sender must keep its samples")
	refusals, err := write(time.Now().Add(24 * time.Hour))
	require.NoError(t, err)
	require.Len(t, refusals, 1)

	s.clock.wall = func() time.Time { return time.Now().Add(-2 * time.Hour) }
	refusals, err = write(time.Now())
	require.NoError(t, err)
	require.Empty(t, refusals, "nor does a step back refuse the present")
}

func TestWritersGoOnFromPositionsThatAWrongClockLetIn(t *testing.T) {
	s := open(t, t.TempDir(), func(s *store) { s.clock.wall = hoursAhead })
	at := hoursAhead()
	require.NoError(t, markAt(t, s, "w", at))
	s.clock = clock{wall: time.Now}
	require.NoError(t, markAt(t, s, "w", at.Add(time.Millisecond)))
	require.NoError(t, markAt(t, s, "committed but not marked", at.Add(time.Minute)))
	require.NoError(t, markAt(t, s, "right all along", time.Now()))
	require.ErrorContains(t, markAt(t, s, "w", at.Add(time.Hour)), "check both clocks")
}
