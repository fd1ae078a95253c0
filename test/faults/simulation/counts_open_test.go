package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/test/support/xfail"
)

func TestALateHostIsNotBehindOnAJobThatItLacks(t *testing.T) { askBesideLateHost(t, 8) }

func TestALateHostOfManyJobsIsNotBehindOnOneThatItLacks(t *testing.T) {
	xfail.Always(t, "a label with over 8 values on a host matches anything there")
	askBesideLateHost(t, 9)
}

// askBesideLateHost stops a host that has some jobs, and asks for one of them and for another.
func askBesideLateHost(t *testing.T, jobs int) {
	inTwoRegions(t, func(s twoRegions) {
		for range 4 {
			var scrape []series.Series
			for job := range jobs {
				scrape = append(scrape, one(time.Now().UnixMilli(), 1, "__name__", "up", "host", "late", "job", fmt.Sprint(job)))
			}
			require.NoError(s.t, s.write(s.west[0], nil, scrape))
			s.run(s.east, 30*time.Second)
		}
		s.run(s.east, 2*time.Minute)
		engine := s.all("engine")[0]
		s.requireAnswer(engine, query.Request{Query: `sum(up{job="0"})`, End: time.Now().UnixMilli()}, absent{behind: 1})
		s.requireAnswer(engine, query.Request{Query: `sum(up{job="other"})`, End: time.Now().UnixMilli()}, absent{})
	})
}

func TestAHostThatIsBackIsNotSilentInARawAnswer(t *testing.T) {
	xfail.OnRequest(t, "a raw answer takes its silent hosts from the last round")
	inTwoRegions(t, func(s twoRegions) {
		s.run(s.all("agent"), 2*time.Minute)
		s.run(s.east, 7*time.Minute)
		s.requireAbsent(westIsSilent)

		s.report(s.all("agent"), time.Now(), 1)
		s.requireAnswer(s.all("engine")[0], query.Request{Query: "sum(up)", End: time.Now().UnixMilli(), Origin: query.FromStore}, absent{})
	})
}
