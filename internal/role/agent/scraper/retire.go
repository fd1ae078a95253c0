package scraper

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/config"
)

// jobs is a configuration, with the jobs that earlier ones had.
//
// Prometheus ends the series of a target that goes, but not those of a job that goes. After a job is renamed its series
// would count under both names for five minutes. So a job that goes stays for a while, without targets.
type jobs struct {
	*config.Config
	// retired has the time by which each such job has sent its staleness markers.
	retired map[string]time.Time
}

// succeed returns the jobs that are in force after a reload. It adds to next.
func (j jobs) succeed(next *config.Config, now time.Time) jobs {
	retired := map[string]time.Time{}
	for _, job := range j.ScrapeConfigs {
		done, ok := j.retired[job.JobName]
		if !ok {
			done = now.Add(3*time.Duration(job.ScrapeInterval) + time.Minute) // A loop sends its markers after two intervals.
		}
		if now.After(done) || slices.ContainsFunc(next.ScrapeConfigs, func(other *config.ScrapeConfig) bool { return other.JobName == job.JobName }) {
			continue
		}
		// A job that is unchanged needs none of its files again, except for this one.
		kept := *job
		kept.ScrapeFailureLogFile = ""
		next.ScrapeConfigs, retired[job.JobName] = append(next.ScrapeConfigs, &kept), done
	}
	return jobs{next, retired}
}
