package rawclient

import (
	"context"
	"errors"
	"io"
	"net/http"
)

// BackupPath is where the embedded store sends a tar archive of its folder.
const BackupPath = "/terrace/v1/backup"

// Backup streams that archive. Only the embedded store can make one.
func (r *Remote) Backup(ctx context.Context) (io.ReadCloser, error) {
	if !r.Syncs() {
		return nil, errors.ErrUnsupported
	}
	resp, err := r.do(ctx, http.MethodGet, route{pool: r.base, path: BackupPath}, nil, http.Header{})
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}
