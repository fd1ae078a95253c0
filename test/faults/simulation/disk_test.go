package simulation

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/durable/memdir"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// restartEngines cuts their power, and starts them on disks that call before ahead of each change.
func (s *story) restartEngines(before func(method string) error) {
	for _, m := range s.all("engine") {
		s.crash(m, s.rng)
		m.disk.files.panes.Before = before
		s.start(m)
	}
	time.Sleep(30 * time.Second)
}

func TestDamagedTilesArePulledAgain(t *testing.T) {
	tell(t, func(s *story) {
		s.burst(0, 0)
		time.Sleep(15 * time.Minute)
		s.restartEngines(nil)
		r := query.Request{Query: shapes[0].expr, Start: s.bursts[0] - 2*60_000, End: s.bursts[0] - 60_000, Step: 60_000, MaxLag: time.Minute, Origin: query.FromSummary}
		for _, m := range s.all("engine") {
			files, _ := m.disk.files.panes.List()
			for name := range files {
				if strings.HasSuffix(name, ".tiles") {
					m.disk.files.panes.Damage(name, func(data []byte) []byte { return make([]byte, len(data)) })
				}
			}
			require.ErrorContains(t, s.answer(m, shapes[0], r, s.sent), "checksum")
		}
		time.Sleep(2 * time.Minute) // until the next round, on a grid of one minute
		s.reviewBursts(s.sent, s.bursts)
	})
}

func TestAFullDiskShowsInStatusAndEndsByItself(t *testing.T) {
	tell(t, func(s *story) {
		var full atomic.Bool
		full.Store(true)
		s.restartEngines(func(method string) error {
			if full.Load() {
				return memdir.Full(method)
			}
			return nil
		})
		reported := func() bool {
			time.Sleep(3 * time.Minute)
			status, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.StatusMethod, wire.Empty{})
			require.NoError(t, err)
			return slices.ContainsFunc(status.Problems, func(p admin.Problem) bool {
				return p.Code == "engine_disk" && strings.Contains(p.Message, "no space left on device")
			})
		}
		s.burst(0, 0)
		require.True(t, reported())
		s.burst(0, 0)
		full.Store(false)
		require.False(t, reported())
		s.restartEngines(nil)
		s.reviewBursts(s.sent, s.bursts)
	})
}

func TestAStuckDiskDelaysNoFreshness(t *testing.T) {
	tell(t, func(s *story) {
		var stuck atomic.Int64
		s.restartEngines(func(method string) error {
			if method == "Sync" {
				stuck.Add(1)
				await.Sleep(s.ctx, time.Hour)
			}
			return nil
		})
		for range 3 {
			s.burst(0, 0)
			time.Sleep(3 * time.Minute)
		}
		require.Positive(t, stuck.Load())
		s.reviewBursts(s.sent, s.bursts)
	})
}
