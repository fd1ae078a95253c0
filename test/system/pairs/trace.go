// Package pairs judges how replicas are merged. It has a model of Prometheus servers with faults, and an oracle
// that compares what a read shows with what a server without faults would have shown.
package pairs

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/series"
)

const second, minute = int64(1000), int64(60_000)

// Sent is a sample that was acknowledged at some time. Its labels lack the replica's.
type Sent struct {
	Labels  labels.Labels
	Replica string
	series.Sample
	At int64
}

// Trace is what some servers sent. Times are in milliseconds.
type Trace struct {
	// Truth is from a server that had no fault.
	Truth, Sent []Sent
	// From and To are the times to judge.
	From, To int64
	// Scrape and Eval are the intervals of scrapes and rules, and Skew is the largest error of a clock.
	Scrape, Eval, Skew int64
	// Before Upgrade, the store kept replica b's samples alone, with no label.
	Upgrade int64
	// Ungraded leaves out the grades of short rounds, as the store of an earlier release does.
	Ungraded bool
	// Takeovers are the times at which the log gets a new owner, in order.
	Takeovers []int64
}
