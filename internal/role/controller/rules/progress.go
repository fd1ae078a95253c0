package rules

import (
	"time"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// leastProgress is the share of a rollout from which its pace so far says something of the rest.
const leastProgress = 0.02

// Progress returns the share of a plan's history that is built. Each summary counts by the size of its history,
// since one of many groups takes far more work than a total.
func (a Assessment) Progress(p *plan.Plan) float64 {
	var lacking, all float64
	for i, s := range p.Summaries {
		size := float64(max(1, s.Reserved[plan.Engine].Disk))
		lacking += size * (1 - a.Summaries[i].Progress)
		all += size
	}
	return max(0, 1-lacking/max(1, all))
}

// TimeLeft returns about how long a generation will take until it serves every step, at its pace so far.
// It is 0 if the generation is complete, or has only just begun.
func TimeLeft(g plan.Generation, progress float64, now int64) time.Duration {
	if !g.Building() || progress < leastProgress {
		return 0
	}
	spent := time.Duration(max(0, now-g.Installed)) * time.Millisecond
	return time.Duration(float64(spent) * (1 - progress) / progress).Round(time.Second)
}
