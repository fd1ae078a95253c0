package raw

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/platform/steady"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// setClock is a step of the store's clock that has lasted for steady.Hold.
func (o opened) setClock(ahead time.Duration) {
	o.clock.wall, o.clock.steady = func() time.Time { return time.Now().Add(ahead) }, steady.Clock{}
}

func (o opened) writeOne(t *testing.T, name string, at time.Time, value float64) []rawclient.Refusal {
	refusals, err := o.write(t.Context(), []rawclient.Series{storetest.Series(name, "h", rawclient.Sample{T: at.UnixMilli(), F: value})}, nil)
	require.NoError(t, err)
	return refusals
}

func TestAClockThatWasAheadMakesNoSampleLate(t *testing.T) {
	for _, ahead := range []time.Duration{2 * time.Hour, 365 * 24 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			dir, now, live := t.TempDir(), time.Now(), 0
			s := open(t, dir)
			writeLive := func(at time.Duration) {
				require.Empty(t, s.writeOne(t, "live", now.Add(at), 1))
				require.Zero(t, s.db.late.Load(), "the sample took the late path")
				live++
			}
			for at := -6 * time.Hour; at < 0; at += 10 * time.Minute {
				writeLive(at)
			}
			s.setClock(ahead)
			require.NoError(t, markAt(t, s, "w", now.Add(ahead)))
			require.Empty(t, s.writeOne(t, "scraped", now.Add(ahead), 1))
			writeLive(0)
			require.NoError(t, s.db.compact(t.Context(), false))
			require.NotEmpty(t, s.db.Blocks())
			writeLive(time.Second)

			s.setClock(0)
			require.NoError(t, markAt(t, s, "w", now.Add(ahead+time.Millisecond)))
			writeLive(2 * time.Second)
			s.stop()
			s = open(t, dir)
			writeLive(3 * time.Second)
			s.stop()
			held := storetest.Read(t, open(t, dir), "h")
			require.Len(t, held["live"], live)
			require.Len(t, held["scraped"], 1)
		})
	}
}

// A store that starts with its clock ahead takes the present as late. It must still know those samples once the clock is right.
func TestAClockThatIsSetBackLetsNoSecondValueIn(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	s := open(t, dir, func(s *store) { s.clock.wall = hoursAhead })
	require.NoError(t, markAt(t, s, "w", hoursAhead()))
	require.Empty(t, s.writeOne(t, "a", now, 1))
	s.setClock(0)
	require.Len(t, s.writeOne(t, "a", now, 2), 1)
	require.NoError(t, s.db.moveLate(t.Context()))
	s.stop()
	require.Len(t, open(t, dir).writeOne(t, "a", now, 2), 1)
}

func TestNothingIsTooOldByAClockThatHasJustBeenSetBack(t *testing.T) {
	ahead := func() time.Time { return time.Now().Add(10 * 24 * time.Hour) }
	s := open(t, t.TempDir(), func(s *store) { s.clock.wall = ahead })
	require.NoError(t, markAt(t, s, "w", ahead()))
	require.Empty(t, s.writeOne(t, "a", ahead(), 1))
	s.clock.wall = time.Now
	require.Empty(t, s.writeOne(t, "b", time.Now(), 1))
}
