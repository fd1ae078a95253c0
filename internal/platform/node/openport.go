package node

import (
	"fmt"
	"os"

	"go.yaml.in/yaml/v3"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// CheckGuarded fails if a public port beyond loopback would take anyone's writes or queries, and nobody has said that it may.
func (c Config) CheckGuarded(role wire.Role) error {
	servesUsers := role == wire.Agent || role == wire.Engine || role == wire.Raw
	if !servesUsers || c.HealthOnly || c.OpenPort {
		return nil
	}
	var web struct {
		Users map[string]string `yaml:"basic_auth_users"`
		TLS   struct {
			ClientAuth string `yaml:"client_auth_type"`
		} `yaml:"tls_server_config"`
	}
	if c.WebConfig != "" {
		text, err := os.ReadFile(c.WebConfig)
		if err == nil {
			err = yaml.Unmarshal(text, &web)
		}
		if err != nil {
			return fmt.Errorf("--web-config %s: %w", c.WebConfig, err)
		}
	}
	if len(web.Users) > 0 || web.TLS.ClientAuth == "RequireAndVerifyClientCert" {
		return nil
	}
	return fmt.Errorf("--listen %s is beyond loopback, and would serve whoever reaches it; give --web-config (web_config in a fleet description) "+
		"a file with basic_auth_users or client_auth_type: RequireAndVerifyClientCert, or set TERRACE_OPEN_PORT=true to leave the port open", c.Listen)
}
