// Package trial puts a cluster under load, notes what is done to it, and judges all that its clients saw.
// The history checker, the soak and the upgrade test share it, and so hold Terrace to the same promises.
//
// A Trial is the clients and the Diary, for any nodes of package rig. Its methods return errors, and are safe for
// concurrent use. A World is a Trial on a rig.Site, for a test that does one thing at a time.
package trial

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/fleet"
	"github.com/pellucid-freight/terrace/test/fleet/check"
	"github.com/pellucid-freight/terrace/test/fleet/load"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
	"github.com/pellucid-freight/terrace/test/support/nodelogs"
)

// Trial is the clients of one cluster, and what happens to it.
type Trial struct {
	Diary
	T *testing.T
	// Dir is for disks, logs and records.
	Dir    string
	Model  fleet.Model
	Client *load.Client
	// Rivals has every host that goes live contradicted, as by a second sender with other values.
	Rivals bool

	// refusal is the first wrong answer to a good write.
	refusal atomic.Pointer[error]
	engines atomic.Pointer[rig.Nodes]
	hostsMu sync.Mutex
	hosts   []*Host
}

// New returns a trial with a new folder inside keep. If keep is empty, the folder is temporary, and stays only if the test fails.
func New(t *testing.T, model fleet.Model, keep string) *Trial {
	dir, err := os.MkdirTemp(keep, fmt.Sprintf("terrace-%s-", strings.ReplaceAll(t.Name(), "/", "-")))
	require.NoError(t, err)
	tr := &Trial{T: t, Dir: dir, Model: model, Client: load.NewClient()}
	t.Cleanup(func() {
		if refusal := tr.refusal.Load(); refusal != nil {
			t.Error(*refusal)
		}
		tr.Client.Close()
		nodelogs.Keep(t, filepath.Join(dir, "*.log"), filepath.Join(dir, "data", "logs", "*.log"))
		if t.Failed() || keep != "" {
			t.Logf("logs, disks and answers are in %s", dir)
		} else {
			require.NoError(t, os.RemoveAll(dir))
		}
	})
	return tr
}

// Audit reads back every sample sent so far from the base URL of the raw store's own query API. It fails unless all is right.
func (tr *Trial) Audit(rawQuery string) (*check.AuditReport, error) {
	audit, err := check.Audit(context.WithoutCancel(tr.T.Context()), tr.Record(), rawQuery, 1)
	if err == nil && !audit.AllRight() {
		err = fmt.Errorf("the raw store does not hold what was acknowledged:\n%s", audit)
	}
	return audit, err
}
