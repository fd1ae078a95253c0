//go:build linux

package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/test/faults/trial"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/peers"
	"github.com/pellucid-freight/terrace/test/system/cluster"
)

// The values of these rules do not depend on when they are evaluated, so no recorded point has a reason to change.
const recordingRules = `
groups:
- name: counts
  interval: 5s
  rules:
  - {record: 'counted:hosts', expr: 'count(max_over_time(jobs_total[2h]))'}
  - {record: 'counted:pairs', expr: 'count(max_over_time(paired_total[2h]))'}
`

var recordedValues = map[string]string{"counted:hosts": fmt.Sprint(len(hosts)), "counted:pairs": "1"}

func TestRecordedSeriesAndPairsOfTheFifthReleaseSurvive(t *testing.T) {
	long(t)
	for name, c := range map[string]struct{ inBucket, fromBackup bool }{
		"a killed folder": {},
		"a killed bucket": {inBucket: true},
		"a backup":        {fromBackup: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, trial.Released(t, peers.FifthRelease))
			if c.inBucket {
				s.useABucket()
			}
			s.start()
			s.writeHosts(time.Hour, 0)
			s.writePair(time.Hour, 0)
			s.terrace("plan", "install", "--evaluate", cluster.File(t, "rules.yaml", recordingRules))
			recordedUntil := s.awaitRecording(time.Now())
			samples, points := s.show(), s.recorded(recordedUntil)

			if c.fromBackup {
				s.upgradeByABackup()
			} else {
				s.kill()
				s.usePresentSource()
				s.start()
			}
			s.awaitRecording(time.Now())
			require.Equal(t, samples, s.show())
			require.Equal(t, points, s.recorded(recordedUntil))
		})
	}
}

// upgradeByABackup has the release make a backup, and starts the present source on what it restores from that.
func (s *site) upgradeByABackup() {
	store, backup := s.data("raw", "store"), filepath.Join(s.TempDir(), "backup")
	_, err := rig.Command(s.Context(), s.config.Binary, "backup", store, backup)
	require.NoError(s, err)
	s.stop()

	s.usePresentSource()
	output, err := s.run("restore", "--replace", backup, store)
	require.NoError(s, err, output)
	s.start()
	s.terrace("wait")
	s.await("the restore's warning is cleared", func() error {
		_, err := rig.Command(s.Context(), s.config.Binary, "store", "clear-gap", "--all", "--no-wait", "--url", s.running.RawQuery)
		return err
	})
}

// recorded returns the points of each rule up to a time. Each rule must have one series at most, with no wrong value.
func (s *site) recorded(until time.Time) map[string][][]any {
	points := map[string][][]any{}
	for _, one := range s.ask(`{__name__=~"counted:.+"}[1h]`, until, "raw").Data.Result {
		name := one.Metric["__name__"]
		require.Equal(s, map[string]string{"__name__": name}, one.Metric)
		require.NotContains(s, points, name)
		for _, point := range one.Values {
			require.Equal(s, recordedValues[name], point[1], "%s at %v", name, point[0])
		}
		points[name] = one.Values
	}
	return points
}

// awaitRecording waits until each rule has recorded a point after some time, and returns a time up to which all have recorded.
func (s *site) awaitRecording(after time.Time) (until time.Time) {
	s.await("each rule records a point", func() error {
		until = time.Now()
		points := s.recorded(until)
		for name := range recordedValues {
			if len(points[name]) == 0 {
				return fmt.Errorf("%s has no point", name)
			}
			newest := time.Unix(int64(points[name][len(points[name])-1][0].(float64)), 0)
			// A whole second is asked for, which must not be before the first point.
			if !newest.After(after) || len(points[name]) < 2 {
				return fmt.Errorf("%s has only %v", name, points[name])
			}
			if newest.Before(until) {
				until = newest
			}
		}
		return nil
	})
	return until
}
