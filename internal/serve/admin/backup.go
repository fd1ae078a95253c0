package admin

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/pellucid-freight/terrace/internal/protocol/controlapi"
	"github.com/pellucid-freight/terrace/internal/protocol/wire"
	"github.com/pellucid-freight/terrace/internal/storage/backup"
)

// RegisterBackup serves the files of a backup to the admin. store opens the raw store's archive.
func RegisterBackup(mux *http.ServeMux, c *controlapi.Client, store func(context.Context) (io.ReadCloser, error)) {
	serve := func(file string, handler http.HandlerFunc) {
		mux.HandleFunc("GET "+Prefix+"backup/"+file, func(w http.ResponseWriter, r *http.Request) {
			if err := wire.Permit(r, wire.Admin); err != nil {
				refuse(w, http.StatusForbidden, wire.ErrorOf(err))
				return
			}
			handler(w, r)
		})
	}
	serve(backup.CatalogFile, func(w http.ResponseWriter, r *http.Request) { forward(w, r, c, BackupMethod, wire.Empty{}) })
	serve(backup.StoreFile, func(w http.ResponseWriter, r *http.Request) {
		archive, err := store(r.Context())
		if errors.Is(err, errors.ErrUnsupported) {
			w.WriteHeader(http.StatusNoContent)
			return
		} else if err != nil {
			refuse(w, http.StatusServiceUnavailable, wire.Errorf(wire.Unavailable, "cannot back up the raw store: %v", err))
			return
		}
		defer archive.Close()
		w.Header().Set("Content-Type", tarType)
		if _, err := io.Copy(w, archive); err != nil {
			panic(http.ErrAbortHandler) // so that the client does not take it for whole
		}
	})
}

// BackupFile streams one file of a backup, as backup.Take asks.
func (c Client) BackupFile(ctx context.Context, file string) (io.ReadCloser, error) {
	resp, err := c.request(ctx, http.MethodGet, "backup/"+file, nil)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusNoContent {
		return nil, errors.Join(errors.ErrUnsupported, resp.Body.Close())
	}
	return resp.Body, nil
}
