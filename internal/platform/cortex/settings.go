package cortex

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"
)

// settings are those of Cortex's that a safe start depends on.
type settings struct {
	Server struct {
		HTTPAddress string    `yaml:"http_listen_address"`
		HTTPPort    string    `yaml:"http_listen_port"`
		HTTPTLS     serverTLS `yaml:"http_tls_config"`
		GRPCAddress string    `yaml:"grpc_listen_address"`
		GRPCPort    string    `yaml:"grpc_listen_port"`
		GRPCTLS     serverTLS `yaml:"grpc_tls_config"`
	} `yaml:"server"`
	Gossip struct {
		Members []string `yaml:"join_members"`
		Address string   `yaml:"advertise_addr"`
		Port    string   `yaml:"advertise_port"`
	} `yaml:"memberlist"`
	Storage struct {
		Backend    string `yaml:"backend"`
		Filesystem folder `yaml:"filesystem"`
		TSDB       folder `yaml:"tsdb"`
	} `yaml:"blocks_storage"`

	// tellRing, if set, has the other replicas hear of a loss.
	tellRing func(history) error
}

type serverTLS struct {
	Cert string `yaml:"cert_file"`
	Key  string `yaml:"key_file"`
	CA   string `yaml:"client_ca_file"`
}

type folder struct {
	Dir string `yaml:"dir"`
}

// readSettings reads them as Cortex does: from its file, and then from its flags.
func readSettings(args, env []string) (s settings, _ error) {
	path, given := flagValue(args, "config.file")
	if !given {
		return s, errors.New("give Cortex its file with -config.file")
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	text := string(data)
	if value, given := flagValue(args, "config.expand-env"); given && value != "false" {
		variables := map[string]string{}
		for _, variable := range env {
			name, value, _ := strings.Cut(variable, "=")
			variables[name] = value
		}
		text = os.Expand(text, func(key string) string {
			name, otherwise, _ := strings.Cut(key, ":")
			return cmp.Or(variables[name], otherwise)
		})
	}
	if err := yaml.Unmarshal([]byte(text), &s); err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	for name, setting := range map[string]*string{
		"server.http-listen-address": &s.Server.HTTPAddress, "server.http-listen-port": &s.Server.HTTPPort, "server.http-tls-cert-path": &s.Server.HTTPTLS.Cert,
		"server.http-tls-key-path": &s.Server.HTTPTLS.Key, "server.http-tls-ca-path": &s.Server.HTTPTLS.CA,
		"server.grpc-listen-address": &s.Server.GRPCAddress, "server.grpc-listen-port": &s.Server.GRPCPort, "server.grpc-tls-cert-path": &s.Server.GRPCTLS.Cert,
		"memberlist.advertise-addr": &s.Gossip.Address, "memberlist.advertise-port": &s.Gossip.Port,
		"blocks-storage.backend": &s.Storage.Backend, "blocks-storage.filesystem.dir": &s.Storage.Filesystem.Dir, "blocks-storage.tsdb.dir": &s.Storage.TSDB.Dir,
	} {
		if value, given := flagValue(args, name); given {
			*setting = value
		}
	}
	if s.Server.HTTPPort == "" || s.Storage.TSDB.Dir == "" {
		return s, fmt.Errorf("%s gives no http_listen_port or no tsdb dir; set the variables that it lists", path)
	}
	s.Storage.TSDB.Dir = filepath.Clean(s.Storage.TSDB.Dir)
	return s, nil
}

// flagValue returns the last value of a flag. Package flag cannot pass over the thousands that it is not told of.
func flagValue(args []string, name string) (value string, given bool) {
	for i, arg := range args {
		key, joined, hasValue := strings.Cut(arg, "=")
		if key != "-"+name && key != "--"+name {
			continue
		}
		if value, given = joined, true; !hasValue && i+1 < len(args) {
			value = args[i+1]
		}
	}
	return value, given
}
