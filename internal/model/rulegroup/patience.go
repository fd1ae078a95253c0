package rulegroup

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

const (
	// PatienceAnnotation sets how long one alerting rule waits for samples that are overdue. Prometheus's tools refuse
	// keys that they do not know, and a label would change the identity of the rule's alerts. So it is an annotation.
	PatienceAnnotation = "terrace_patience"
	// DefaultPatience is that of an engine which is given none.
	DefaultPatience = 2 * time.Minute
	// MaxPatience leaves half of the hour in which pages are made up for an outage of the store.
	MaxPatience = 30 * time.Minute
)

// PatienceOf returns the patience that a rule's annotations set, or else the engine's.
func PatienceOf(annotations map[string]string, engines time.Duration) (time.Duration, error) {
	text, isSet := annotations[PatienceAnnotation]
	if !isSet {
		return engines, nil
	}
	patience, err := model.ParseDuration(text)
	if err != nil || time.Duration(patience) > MaxPatience {
		return engines, fmt.Errorf("the annotation %s must be a duration from 0s to %s, such as 30s, and is %.100q", PatienceAnnotation, model.Duration(MaxPatience), text)
	}
	return time.Duration(patience), nil
}
