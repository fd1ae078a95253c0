package ruler

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARefusedAlertingConfigNamesItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"global: {}\n---\nalerting: {}":                                         "line 2 begins a second YAML document",
		"scrape_configs: [{job_name: j, kubernetes_sd_configs: [{role: pod}]}]": "remove scrape_configs",
	} {
		path := filepath.Join(t.TempDir(), "alerting.yml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		assert.ErrorContains(t, Config{AlertingConfig: path}.Check(), want)
	}
}
