package storeapi

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// CallOwner has a log's owner answer a method that another package defines. Such a method need not last between releases,
// so its caller must have another way.
func (m Method[Request, Reply]) CallOwner(ctx context.Context, c *Client, log int, request Request) (Reply, error) {
	return callWith(ctx, c, m, log, request, callOptions{mayBeUnknown: true})
}

// CallLasting is CallOwner for a method that every release serves.
func (m Method[Request, Reply]) CallLasting(ctx context.Context, c *Client, log int, request Request) (Reply, error) {
	return call(ctx, c, m, log, request)
}

// LogsOf returns the logs that can have a series of any of some selectors, sorted.
func (l Layout) LogsOf(selectors [][]*labels.Matcher) (logs []int) {
	for _, selector := range selectors {
		logs = append(logs, l.logsMatching(selector)...)
	}
	slices.Sort(logs)
	return slices.Compact(logs)
}
