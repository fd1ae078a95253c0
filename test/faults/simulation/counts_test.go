package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/pull"
)

func TestALateHostIsNotBehindOnAJobThatItLacks(t *testing.T) { askBesideLateHost(t, 8) }

func TestALateHostOfManyJobsIsNotBehindOnOneThatItLacks(t *testing.T) { askBesideLateHost(t, 9) }

// askBesideLateHost stops a host that has some jobs, and asks for one of them and for another.
func askBesideLateHost(t *testing.T, jobs int) {
	inTwoRegions(t, func(s twoRegions) {
		s.installQueries(s.rng, []plan.Query{{Name: "up", Expr: "sum by (job) (up)", History: planHistory.Milliseconds()}})
		for range 4 {
			var scrape []series.Series
			for job := range jobs {
				scrape = append(scrape, one(time.Now().UnixMilli(), 1, "__name__", "up", "host", "late", "job", fmt.Sprint(job)))
			}
			require.NoError(s.t, s.write(s.west[0], nil, scrape))
			s.run(s.east, 30*time.Second)
		}
		s.run(s.east, 2*time.Minute)
		s.requireAbsentFrom(`sum(up{job="0"})`, absent{behind: 1})
		s.requireAbsentFrom(`sum(up{job="other"})`, absent{})
		s.requireAbsentFrom(`sum(up{job="other"}) or sum(up{job="1"})`, absent{behind: 1})
	})
}

func TestAHostThatIsBackIsNotSilentInARawAnswer(t *testing.T) {
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), 2*time.Minute)
		s.run(s.east, 7*time.Minute)
		s.requireAbsent(westIsSilent)

		s.report(s.all("agent"), time.Now(), 1)
		s.requireAnswer(s.all("engine")[0], query.Request{Query: "sum(up)", End: time.Now().UnixMilli(), Origin: query.FromStore}, absent{})
	})
}

func TestAHostThatIsBackWithABacklogIsBehindInARawAnswer(t *testing.T) {
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), 2*time.Minute)
		s.run(s.east, 7*time.Minute)
		s.report(s.east, time.Now(), 1)
		s.report(s.west[:1], time.Now().Add(-150*time.Second), 1)
		s.report(s.west[:1], time.Now().Add(-2*time.Minute), 1)
		raw := query.Request{Query: "sum(up)", End: time.Now().UnixMilli(), Origin: query.FromStore}
		s.requireAnswer(s.all("engine")[0], raw, absent{behind: hostsPerAgent, silent: hostsPerAgent})
	})
}

func TestHundredsOfHostsThatHaveCaughtUpAreNotBehindInARawAnswer(t *testing.T) {
	const hosts = 520
	inTwoRegions(t, func(s twoRegions) {
		scrape := func() {
			var all []series.Series
			for host := range hosts {
				all = append(all, one(time.Now().UnixMilli(), 1, "__name__", "many", "host", fmt.Sprint(host)))
			}
			require.NoError(s.t, s.write(s.west[0], nil, all))
		}
		ask := func(want absent) {
			s.requireAnswer(s.all("engine")[0], query.Request{Query: "sum(many)", End: time.Now().UnixMilli(), Origin: query.FromStore}, want)
		}
		scrape()
		time.Sleep(15 * time.Second)
		scrape()
		time.Sleep(45 * time.Second)
		ask(absent{behind: hosts, warning: "520 of 520 sources"})
		scrape()
		ask(absent{})
	})
}

// scrapeFor calls scrape every 15 s.
func (s twoRegions) scrapeFor(length time.Duration, scrape func()) {
	for range length / (15 * time.Second) {
		scrape()
		time.Sleep(15 * time.Second)
	}
}

func TestACutOffRegionIsNamedWithin45Seconds(t *testing.T) {
	for _, phase := range []time.Duration{0, 4 * time.Second, 8 * time.Second, 12 * time.Second} {
		t.Run(phase.String(), func(t *testing.T) { cutOffFor45Seconds(t, phase) })
	}
}

func cutOffFor45Seconds(t *testing.T, phase time.Duration) {
	inTwoRegions(t, func(s twoRegions) {
		time.Sleep(phase)
		s.scrapeFor(time.Minute, func() {
			s.report(s.all("agent"), time.Now(), 1)
			s.send(s.west[0], s.west[0], "of_a_few", time.Now(), 1)
			s.send(s.east[0], s.east[0], "of_the_east", time.Now(), 1)
		})
		s.cutWest(true)
		s.scrapeFor(30*time.Second, func() {
			s.report(s.east, time.Now(), 1)
			s.send(s.east[0], s.east[0], "of_the_east", time.Now(), 1)
		})
		s.requireAbsent(westIsOverdue)
		engine, now := s.all("engine")[0], time.Now().UnixMilli()
		s.requireAnswer(engine, query.Request{Query: "sum(of_a_few)", End: now}, absent{behind: hostsPerAgent, warning: westIsOverdue.warning})
		s.requireAnswer(engine, query.Request{Query: "sum(of_the_east)", End: now}, absent{})
	})
}

func TestAHostThatHasCaughtUpIsNotBehindWhileItsAggregatorWaitsToHearSo(t *testing.T) {
	inTwoRegions(t, func(s twoRegions) {
		others := append(s.east[:2:2], s.west[1])
		s.run(s.all("agent"), 2*time.Minute)
		s.run(others, 2*time.Minute)
		s.requireAbsent(absent{behind: hostsPerAgent})

		s.delayed(time.Minute, func(m message) bool {
			return m.to == s.west[0].id && m.method == pull.AgentProgress.Name || standInRead(m)
		})
		s.report(s.all("agent"), time.Now(), 1)
		time.Sleep(25 * time.Second)
		s.requireAnswer(s.all("engine")[0], query.Request{Query: "sum(up)", End: time.Now().UnixMilli(), Origin: query.FromStore}, absent{})
	})
}
