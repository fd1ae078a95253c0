package eval

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/prometheus/prometheus/promql"

	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// Failure is a kind of error that callers treat differently from a failed evaluation.
type Failure int

// The failures.
const (
	// Invalid means that the query is not one that can be evaluated.
	Invalid Failure = iota + 1
	// Unavailable means that neither summaries nor raw can answer: raw is forbidden, down, busy or too costly.
	Unavailable
)

type failure struct {
	kind Failure
	error
}

func (f failure) Unwrap() error { return f.error }

// Fail gives err a kind.
func Fail(kind Failure, err error) error { return failure{kind, err} }

// Failf returns a new error of a kind.
func Failf(kind Failure, format string, args ...any) error {
	return failure{kind, fmt.Errorf(format, args...)}
}

// FailureOf returns the kind of err, or 0 if it is none of them.
func FailureOf(err error) Failure {
	f, _ := errors.AsType[failure](err)
	return f.kind
}

// undefined is the failure of an expression for the samples that it has read.
type undefined struct{ error }

func (u undefined) Unwrap() error { return u.error }

// IsUndefined reports whether a query has failed as it would in Prometheus on the same samples, as for an ambiguous join.
// Any other error may pass, or come from a limit.
func IsUndefined(err error) bool { return errors.As(err, new(undefined)) }

// markUndefined takes an error of the Prometheus engine, which may be nil. The evaluator's own are bare texts.
// Those of limits, of storage and of a panic all have a type or a cause.
func markUndefined(ctx context.Context, err error) error {
	isBare := reflect.TypeOf(err) == reflect.TypeOf(errors.ErrUnsupported)
	if !isBare || ctx.Err() != nil || errors.Is(err, context.Canceled) {
		return err
	}
	return undefined{err}
}

// NoRoom makes a refusal of memory the failure of a query.
func NoRoom(err error) error {
	if err == nil {
		return nil
	}
	return Fail(Unavailable, err)
}

// Overloaded makes a scheduler's refusal the failure of a query. The remedy completes its message.
func Overloaded(err error, remedy string) error {
	if errors.Is(err, schedule.ErrOverloaded) {
		return Failf(Unavailable, "this node is %v: try again shortly, or %s", err, remedy)
	}
	return err
}

// Unserved says why one way to an answer gives no part of it. It is no failure: the caller tries the next way.
type Unserved struct {
	Reason string
	// Soon is set if a pane that is about to come would serve the request.
	Soon bool
	// TooLarge is set if fewer steps at a time might be served.
	TooLarge bool
	// Partly is set if some steps would be served, were another way allowed to give the rest.
	Partly bool
}

func (u Unserved) Error() string { return u.Reason }

// IsUnserved reports whether err is an Unserved.
func IsUnserved(err error) bool { return errors.As(err, new(Unserved)) }

// IsTooLarge reports whether an evaluation failed for the number of its points, or for the memory that they take.
func IsTooLarge(err error) bool {
	_, tooMany := errors.AsType[promql.ErrTooManySamples](err)
	why, _ := errors.AsType[Unserved](err)
	return tooMany || why.TooLarge || errors.Is(err, memory.ErrShort)
}

// ErrTimedOut is the Prometheus engine's error for a query whose time is up.
const ErrTimedOut = promql.ErrQueryTimeout("expression evaluation")

// WhyEnded returns the error of a context as the engine would.
func WhyEnded(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return ErrTimedOut
	}
	return ctx.Err()
}

// ErrTooManyPoints is the Prometheus engine's error for a query that passes the limit on points.
const ErrTooManyPoints = promql.ErrTooManySamples("query execution")
