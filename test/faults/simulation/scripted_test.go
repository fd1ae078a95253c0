package simulation

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// Each story here forces what once took thousands of seeds to meet. run/bugs.go has the bug that each must catch.

func (s *story) meddle(script func(message) fate) { s.net.change(func() { s.net.script = script }) }

// twoEngines returns two engines that have a summary with a sample in it. With drain, only the second holds it.
func (s *story) twoEngines(drain bool) (asker, holder *machine) {
	s.add("engine", 2-len(s.all("engine")))
	asker, holder = s.all("engine")[0], s.all("engine")[1]
	s.start(holder)
	time.Sleep(10 * time.Second)
	if drain {
		_, err := controlapi.Ask(s.ctx, s.controllers(s.client), admin.DrainMethod, admin.DrainRequest{Node: asker.id, Action: admin.Drain})
		require.NoError(s.t, err)
	}
	s.installHistory(s.rng, time.Hour)
	s.burst(0, 0)
	time.Sleep(time.Minute)
	_, _, engine := s.process(asker)
	for _, summary := range engine.Active().Summaries {
		require.Contains(s.t, summary.Engines, holder.id)
		require.Equal(s.t, drain, len(summary.Engines) == 1)
	}
	return asker, holder
}

// askRecent asks for the last five minutes, and judges any answer.
func (s *story) askRecent(m *machine, origin query.Origin) error {
	end := time.Now().Truncate(time.Minute).UnixMilli()
	r := query.Request{Query: shapes[0].expr, Start: end - 5*60_000, End: end, Step: 60_000, MaxLag: time.Minute, Origin: origin}
	return s.answer(m, shapes[0], r, s.sent)
}

func (s *story) restart(m *machine, skew time.Duration) {
	s.crash(m, s.rng)
	m.setSkew(skew)
	s.start(m)
}

// The store has a late write, and its agent has not heard so when a round asks for the panes.
// It hears before it gives up, since a second try would bring a second record.
func TestAnAgentIsAskedBeforeItHearsOfItsOwnWrite(t *testing.T) {
	tell(t, func(s *story) {
		agent := s.all("agent")[0]
		s.burst(0, 0)
		time.Sleep(10 * time.Minute)
		heard, asked := make(chan struct{}), make(chan struct{})
		notice := sync.OnceFunc(func() { close(asked) })
		s.meddle(func(m message) fate {
			if m.method == pull.AgentPanes.Name {
				notice()
			}
			if m.method == storeapi.Append.Name {
				return fate{holdReply: heard}
			}
			return fate{}
		})
		s.clients.Go(func() { s.writeOne(agent, sample{0, s.bursts[0] - 70_000}) })
		time.Sleep(200 * time.Millisecond)
		s.clients.Go(func() { assert.NoError(s.t, s.wait(s.all("engine")[0])) })
		<-asked
		time.Sleep(2 * time.Second)
		s.meddle(nil)
		close(heard)
		s.clients.Wait()
		s.reviewBursts(s.sent, s.bursts)
	})
}

// No call is made between the end of the partition and the query, so nothing has shown that the holder is back.
func TestAnEngineForgetsThatAPeerWasSilent(t *testing.T) {
	tell(t, func(s *story) {
		asker, holder := s.twoEngines(true)
		link := [2]string{asker.id, holder.id}
		s.net.change(func() { s.net.cut[link] = true })
		for range 3 {
			require.Error(s.t, s.askRecent(asker, query.FromSummary))
			time.Sleep(15 * time.Second)
		}
		s.net.change(func() { s.net.cut[link] = false })
		time.Sleep(35 * time.Second)
		require.NoError(s.t, s.askRecent(asker, query.FromSummary))
	})
}

// A request that spends two seconds on its way gets a reading that fits a clock two and a half seconds ahead.
func TestASlowReplyDoesNotConfirmAWrongClock(t *testing.T) {
	for _, prompt := range []string{"no one", "controller", "aggregator"} {
		for _, source := range []query.Origin{query.FromStore, query.FromRaw} {
			t.Run(prompt+" is prompt, from "+string(source), func(t *testing.T) {
				tell(t, func(s *story) {
					s.burst(0, 0)
					engine := s.all("engine")[0]
					s.meddle(func(m message) fate {
						reads := m.method == storeapi.ReadMethod || m.method == pull.LogPanes.Name
						if m.from != engine.id || reads || strings.HasSuffix(m.method, wire.Ping.Name) || strings.HasPrefix(m.to, prompt) {
							return fate{}
						}
						return fate{delay: 2 * time.Second}
					})
					s.restart(engine, 2500*time.Millisecond)
					for range 30 {
						time.Sleep(time.Second)
						_ = s.askRecent(engine, source) // a refusal is right too
					}
					s.meddle(nil)
					time.Sleep(35 * time.Second)
					require.NoError(s.t, s.askRecent(engine, source))
				})
			})
		}
	}
}

// The query arrives by the wrong clock, and waits for another engine while that clock is put right.
func TestAQueryOutlastsTheCorrectionOfItsClock(t *testing.T) {
	tell(t, func(s *story) {
		asker, holder := s.twoEngines(true)
		s.meddle(func(m message) fate {
			if m.to == holder.id && m.method != wire.Ping.Name {
				return fate{delay: 5 * time.Second}
			}
			return fate{}
		})
		s.restart(asker, 225*time.Second)
		_ = s.askRecent(asker, "") // a refusal is right too
		time.Sleep(10 * time.Second)
		require.NoError(s.t, s.askRecent(asker, ""))
	})
}

// The holder's clock is ahead by too little to be corrected. The asker's is right, and so gets no slack.
func TestAnEngineStatesAPeersFreshnessByItsOwnClock(t *testing.T) {
	for name, lost := range ways {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *story) {
				asker, holder := s.twoEngines(true)
				s.meddle(func(m message) fate { return fate{loseRequest: m.is(lost)} })
				holder.setSkew(900 * time.Millisecond)
				for range 300 {
					require.NoError(s.t, s.askRecent(asker, query.FromSummary))
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}
