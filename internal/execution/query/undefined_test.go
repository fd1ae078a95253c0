package query

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

// undefinedEarly fails at 2,505 s and before, since its parameter is then absent.
const undefinedEarly = `topk(scalar(vector(time()) > 2505), ` + rates + `)`

func TestOnlyAFailureOfTheExpressionIsUndefined(t *testing.T) {
	w := gapped(t, true)
	ask := func(limits Limits, text string, origin Origin, at int64) error {
		_, err := warningsAt(t, New(w, w, limits, nil), Request{Query: text, Origin: origin, Punctual: true, WritesBefore: now - 10_000}, at)
		return err
	}
	for _, origin := range []Origin{FromSummary, FromStore} {
		require.True(t, IsUndefined(ask(Limits{}, undefinedEarly, origin, 2_490_000)), origin)
	}
	require.True(t, IsUndefined(ask(Limits{}, `vector(1) * on () (c_total or vector(1))`, "", 2_490_000)))

	err := ask(Limits{Points: 2}, rates, FromStore, 2_490_000)
	require.ErrorContains(t, err, "too many samples")
	require.False(t, IsUndefined(err))

	w.rawErr = errors.New("many-to-many matching not allowed")
	err = ask(Limits{}, rates, FromStore, 2_490_000)
	require.ErrorContains(t, err, "many-to-many")
	require.False(t, IsUndefined(err))
}

// The last pane before 2,510 s is that of 2,505 s.
func TestAFailureAtAnEarlierPaneIsNotThatOfTheTimeAskedFor(t *testing.T) {
	w := gapped(t, true)
	_, err := warningsAt(t, New(w, w, Limits{}, nil), Request{Query: undefinedEarly, Punctual: true, WritesBefore: now - 10_000}, 2_510_000)
	require.NoError(t, err)
}

func TestARuleThatFailsInAnUnmendedGapIsRefusedForTheGap(t *testing.T) {
	w := gapped(t, false)
	for _, origin := range []Origin{FromSummary, FromStore} {
		request := Request{Query: `topk(scalar(` + rates + ` > 9), ` + rates + `)`, Origin: origin, Punctual: true, WritesBefore: now - 10_000}
		_, err := warningsAt(t, New(w, warningStore(w), Limits{}, nil), request, 1_500_000)
		require.ErrorIs(t, err, ErrUnmended, origin)
		require.False(t, IsUndefined(err))
	}
}
