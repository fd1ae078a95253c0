package raw

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/storage/backup"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient"
	"github.com/pellucid-freight/terrace/internal/storage/rawclient/storetest"
)

// slowReader compacts the store once the archive has begun, which deletes files that are still to be sent.
type slowReader struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (r slowReader) Write(p []byte) (int, error) {
	r.meanwhile()
	return r.ResponseRecorder.Write(p)
}

func TestABackupDuringCompactionsHasEveryEarlierWrite(t *testing.T) {
	s, now := open(t, t.TempDir()), time.Now().UnixMilli()
	var written atomic.Int64
	write := func() {
		n := written.Load()
		live, late := rawclient.Sample{T: now}, rawclient.Sample{T: now - 9e7}
		_, err := s.write(t.Context(), []rawclient.Series{storetest.Series(fmt.Sprint("m", n), "h", late, live)}, nil)
		assert.NoError(t, err)
		written.Add(1)
	}
	write()
	var stop atomic.Bool
	var background sync.WaitGroup
	defer background.Wait()
	defer stop.Store(true)
	compact := func() { assert.NoError(t, s.db.compact(t.Context(), true)) }
	for _, work := range []func(){write, compact} {
		background.Go(func() {
			for !stop.Load() {
				work()
			}
		})
	}
	for range 4 {
		before, dir := written.Load(), t.TempDir()
		response := slowReader{httptest.NewRecorder(), sync.OnceFunc(compact)}
		s.serveBackup(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, rawclient.BackupPath, nil))
		require.Equal(t, http.StatusOK, response.Code)
		b, err := backup.Take(filepath.Join(dir, "backup"), func(file string) (io.ReadCloser, error) {
			if file == backup.StoreFile {
				return io.NopCloser(response.Body), nil
			}
			return io.NopCloser(strings.NewReader("{}")), nil
		})
		require.NoError(t, errors.Join(err, b.RestoreStore(filepath.Join(dir, "raw"))))
		held := storetest.Read(t, open(t, filepath.Join(dir, "raw")), "h")
		whole := 0
		for _, samples := range held {
			if len(samples) == 2 {
				whole++
			}
		}
		require.GreaterOrEqual(t, int64(whole), before)
		require.GreaterOrEqual(t, whole, len(held)-1, "only the write under way may show in part")
	}
}
