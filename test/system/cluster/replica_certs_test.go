package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/serve/admin"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

func TestAControllerWorksWithOthersWhoseCertificateFilesAreCutShort(t *testing.T) {
	t.Parallel()
	c := Start(t, rig.Config{Args: []string{"--tls"}})
	for _, id := range []string{"controller-0", "controller-1"} {
		require.NoError(t, os.Truncate(filepath.Join(c.Config.Dir, "data", "certs", "nodes", id+".controller.pem"), 300))
	}
	require.NoError(t, c.Kill(c.Context(), "controller-2"))
	for _, p := range c.Processes {
		if p.ID == "controller-2" {
			require.NoError(t, Await("it is ready", func() error {
				_, err := Get(p.URL + "/-/ready")
				return err
			}))
		}
	}
	require.NoError(t, Await("each controller serves", func() error {
		status, err := admin.Client{URL: c.Query[0]}.Status(t.Context())
		if err == nil && len(status.Problems) > 0 {
			err = errors.New(status.Problems[0].Message)
		}
		return err
	}))
}
