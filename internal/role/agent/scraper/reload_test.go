package scraper

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A new target would be scraped at another offset than the one at which the old target ends its series.
func TestAReloadThatRelabelsSeriesKeepsTheTarget(t *testing.T) {
	for name, c := range map[string]struct{ job, global string }{
		"by a rule":            {job: "metric_relabel_configs: [{target_label: tier, replacement: gold}]"},
		"by an external label": {global: "global: {external_labels: {tier: gold}}"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, func(int64) string { return "n 1" })
			s, _ := b.start(t.TempDir())
			b.awaitScrapes(1)
			before := s.scrapes.TargetsActive()["j"][0]
			// The second target shows when the first has been looked at again.
			b.configure(c.job, `}, {targets: ["`+b.target+`"], labels: {instance: second}`)
			b.prepend(c.global)
			require.NoError(t, s.Reload())
			b.await(func() bool { return len(s.scrapes.TargetsActive()["j"]) == 2 })
			b.await(func() bool { return b.hasEnded(counter) && b.values(`{__name__="n", tier="gold"}`) != nil })
			after := s.scrapes.TargetsActive()["j"]
			require.True(t, after[0] == before || after[1] == before)
		})
	}
}

func TestTheLastJobMayBeRemoved(t *testing.T) {
	b := newBench(t, func(int64) string { return "n 1" })
	s, stop := b.start(t.TempDir())
	b.awaitScrapes(1)
	require.NoError(t, os.WriteFile(b.config, []byte("scrape_config_files: [jobs/*.yml]"), 0o600))
	require.NoError(t, s.Reload())
	b.await(func() bool { return b.hasEnded(up) })
	stop()
	b.start(t.TempDir())
}

func TestJobsInASecondDocumentAreNotPassedOver(t *testing.T) {
	b := newBench(t, func(int64) string { return "n 1" })
	s, _ := b.start(t.TempDir())
	b.prepend("global: {}\n---")
	require.ErrorContains(t, s.Reload(), "second YAML document")

	jobs := filepath.Join(t.TempDir(), "jobs.yml")
	require.NoError(t, os.WriteFile(jobs, []byte("scrape_configs: []\n---\nscrape_configs: [{job_name: j}]"), 0o600))
	require.NoError(t, os.WriteFile(b.config, []byte("scrape_config_files: ["+jobs+"]"), 0o600))
	require.ErrorContains(t, s.Reload(), "second YAML document")
}
