package engine

import (
	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/execution/query/eval"
)

// Package query finds most of these by type assertion, and would do without one whose method had drifted.
var (
	_ interface {
		query.Summaries
		query.Bundler
		query.Copied
		query.Filling
		query.Forwarder
		query.Handover
		query.Pushdown
		query.Recoverer
		query.Tracked
	} = (*Engine)(nil)

	_ interface {
		query.View
		query.Confirmer
		query.Revised
		eval.Sized
	} = localView{}

	_ interface {
		query.View
		query.Confirmer
		query.Revised
		eval.Finisher
	} = (*remoteView)(nil)
)
