package api

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/execution/query"
	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/memory"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
)

// RegisterRead serves Remote Read within the limits of a raw query. A read is whole before its answer begins,
// so a refusal reaches the client with its cause.
func RegisterRead(mux *http.ServeMux, answerer *query.Answerer, log *slog.Logger) {
	reads := &remoteread.Server{Turns: answerer.Scheduler.Processor, Log: log}
	mux.HandleFunc("POST /api/v1/read", func(w http.ResponseWriter, r *http.Request) {
		memory.HoldOf(r.Context()).Lower()
		request, err := remoteread.Decode(w, r)
		if err != nil {
			remoteread.Refuse(w, err)
			return
		}
		ctx := schedule.With(schedule.For(r.Context(), clientOf(r)), schedule.Query)
		found, err := readWhole(ctx, answerer, request, r)
		if err == nil {
			err = reads.AnswerWith(ctx, w, request, found)
		}
		if errors.Is(err, remoteread.ErrTooManySamples) {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func readWhole(ctx context.Context, answerer *query.Answerer, request remoteread.Request, r *http.Request) ([][]storage.Series, error) {
	var selections []query.Selection
	for _, s := range request.Selections {
		selections = append(selections, query.Selection(s))
		s.Matchers = remoteread.ReplicaMatchers(s.Matchers)
		if s.Matchers != nil {
			selections = append(selections, query.Selection(s))
		}
	}
	found, notes, err := answerer.Read(ctx, selections)
	if err != nil {
		return nil, err
	}
	warnings, _ := notes.AsStrings("", 0, 0)
	if len(warnings) > 0 && !remoteread.DespiteLoss(r) {
		return nil, remoteread.CannotWarn(errors.New(warnings[0]))
	}
	return joinReplicas(request, found), nil
}

// joinReplicas returns one list for each selection of the request. found has two for each that was asked both ways.
func joinReplicas(request remoteread.Request, found [][]storage.Series) [][]storage.Series {
	for i, s := range request.Selections {
		if remoteread.ReplicaMatchers(s.Matchers) == nil {
			continue
		}
		var both []storage.Series
		for set := remoteread.WithReplica(series.NewSet(found[i]), found[i+1]); set.Next(); {
			both = append(both, set.At())
		}
		found = slices.Replace(found, i, i+2, both)
	}
	return found
}
