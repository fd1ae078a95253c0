package samplelog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/samplelog/cardinality"
)

// offerToTeam returns how many of some series of the team "x" are refused.
func (w *world) offerToTeam(host string, count int) int {
	return len(w.write(numbered(0, count, now(), alike("host", host, "team", "x"))...))
}

func (w *world) requireHeldUp(host string, count int) {
	_, err := w.Write(w.ctx, Write{Writer: agent("a"), Series: numbered(0, count, now(), alike("host", host, "team", "x"))})
	require.ErrorContains(w.t, err, "still counting")
}

// leaveRoomForTen gives the team "x" 50 series in this log and 40 in others, of 100.
func (w *world) leaveRoomForTen() {
	w.limit(cardinality.Limits{SeriesPerTeam: 100})
	w.SetTeamsElsewhere(Elsewhere{Series: map[string]int64{"x": 40}})
	require.Zero(w.t, w.offerToTeam("busy", 25))
	require.Zero(w.t, w.offerToTeam("quiet", 25))
	time.Sleep(time.Minute)
}

func TestANewOwnerGivesATeamJustItsRoom(t *testing.T) {
	for name, inBlocks := range map[string]bool{"in the tail": false, "in blocks": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				w.leaveRoomForTen()
				if inBlocks {
					w.must(w.Cut)
				}
				w.restart()
				require.Zero(w.t, w.offerToTeam("busy", 28))
				require.Zero(w.t, w.offerToTeam("new", 4))
				w.requireHeldUp("newer", 4)
				w.SetTeamsElsewhere(Elsewhere{Series: map[string]int64{"x": 40}})
				time.Sleep(2 * countQuietEvery)
				require.Equal(w.t, 7, w.offerToTeam("newer", 10))
			})
		})
	}
}

func TestSeriesThatWentIdleInAnOutageLeaveTheirRoom(t *testing.T) {
	for name, othersAnswer := range map[string]bool{"the other logs answer": true, "another log stays down": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, manual, func(w *world) {
				w.leaveRoomForTen()
				require.Zero(w.t, w.offerToTeam("last", 10))
				time.Sleep(57 * time.Minute)
				w.Close()
				time.Sleep(4 * time.Minute)
				w.takeOver()
				w.requireHeldUp("new", 50)

				if othersAnswer {
					w.SetTeamsElsewhere(Elsewhere{})
					time.Sleep(2 * countQuietEvery)
				} else {
					time.Sleep(61 * time.Second)
				}
				require.Zero(w.t, w.offerToTeam("new", 100))
			})
		})
	}
}

func TestATeamThatShrankJustBeforeARestartLosesNoSeries(t *testing.T) {
	inWorld(t, manual, func(w *world) {
		w.leaveRoomForTen()
		fewer := Elsewhere{Series: map[string]int64{"x": 38}}
		w.SetTeamsElsewhere(fewer)
		require.Zero(w.t, w.offerToTeam("busy", 25))
		w.restart()
		w.requireHeldUp("new", 12)
		w.SetTeamsElsewhere(fewer)
		require.Zero(w.t, w.offerToTeam("new", 12))
	})
}
