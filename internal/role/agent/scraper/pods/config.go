// Package pods discovers the pods of an agent's own Kubernetes node, from Prometheus's kubernetes_sd_configs and with its labels.
// Prometheus's own discovery would cost every agent 21 MiB. See journal/decisions/discovering-pods.md.
package pods

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/discovery"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
)

func init() { discovery.RegisterConfig(&Config{}) }

// accountDir is where Kubernetes mounts a pod's service account.
var accountDir = "/var/run/secrets/kubernetes.io/serviceaccount"

// Config is one entry of kubernetes_sd_configs.
type Config struct {
	Role       string                  `yaml:"role"`
	APIServer  config.URL              `yaml:"api_server,omitempty"`
	Client     config.HTTPClientConfig `yaml:",inline"`
	Namespaces struct {
		Own   bool     `yaml:"own_namespace"`
		Names []string `yaml:"names"`
	} `yaml:"namespaces,omitempty"`
	Selectors []selector `yaml:"selectors,omitempty"`

	// These two are read only to be refused by name.
	Kubeconfig     string          `yaml:"kubeconfig_file,omitempty"`
	AttachMetadata map[string]bool `yaml:"attach_metadata,omitempty"`

	// node is set by ForNode.
	node string
}

type selector struct {
	Role  string `yaml:"role"`
	Label string `yaml:"label,omitempty"`
	Field string `yaml:"field,omitempty"`
}

// UnmarshalYAML refuses whatever the agent would otherwise ignore.
func (c *Config) UnmarshalYAML(unmarshal func(any) error) error {
	type plain Config
	*c = Config{Client: config.DefaultHTTPClientConfig}
	if err := unmarshal((*plain)(c)); err != nil {
		return err
	}
	if err := c.check(); err != nil {
		return fmt.Errorf("kubernetes_sd_configs: %w", err)
	}
	return nil
}

func (c *Config) check() error {
	for _, name := range slices.Sorted(maps.Keys(c.AttachMetadata)) {
		if c.AttachMetadata[name] {
			return fmt.Errorf("attach_metadata.%s is not supported; join with kube-state-metrics instead", name)
		}
	}
	inCluster := c.APIServer.URL == nil
	switch {
	case c.Role != "pod":
		return fmt.Errorf("the role %q is not supported; an agent discovers the pods of its own node, with role: pod", c.Role)
	case c.Kubeconfig != "":
		return errors.New("kubeconfig_file is not supported; give api_server and its credentials, or neither inside a pod")
	case len(c.Selectors) > 1 || len(c.Selectors) == 1 && c.Selectors[0].Role != "pod":
		return errors.New("selectors takes only one entry, with role: pod")
	case inCluster && !reflect.DeepEqual(c.Client, config.DefaultHTTPClientConfig):
		return errors.New("settings of the HTTP client need api_server")
	case !inCluster && c.Namespaces.Own:
		return errors.New("namespaces.own_namespace does not go with api_server")
	case !inCluster && (c.APIServer.Scheme != "http" && c.APIServer.Scheme != "https" || c.APIServer.Host == ""):
		return errors.New("api_server must be a URL such as https://HOST:6443")
	}
	return errors.Join(c.selector().check(), c.Client.Validate())
}

// check refuses what the API server could never parse.
func (s selector) check() error {
	if _, err := labels.Parse(s.Label); err != nil {
		return fmt.Errorf("the selector of labels %q: %w", s.Label, err)
	}
	if _, err := fields.ParseSelector(s.Field); err != nil {
		return fmt.Errorf("the selector of fields %q: %w", s.Field, err)
	}
	return nil
}

// ForNode confines the discovery to a node. It fails if the discovery could not start, or could find nothing there.
func (c *Config) ForNode(node string) error {
	c.node = node
	for term := range strings.SplitSeq(c.selector().Field, ",") {
		field, value, _ := strings.Cut(term, "=")
		if strings.TrimSpace(field) == nodeField && strings.TrimPrefix(value, "=") != node {
			return fmt.Errorf("kubernetes_sd_configs: remove the selector %s; this agent discovers the pods of the node that has its id, %q", term, node)
		}
	}
	d, err := c.discoverer()
	if err != nil {
		return fmt.Errorf("kubernetes_sd_configs: %w", err)
	}
	d.client.CloseIdleConnections()
	return nil
}

func (c *Config) selector() selector {
	if len(c.Selectors) == 0 {
		return selector{}
	}
	return c.Selectors[0]
}

// Name implements discovery.Config.
func (*Config) Name() string { return "kubernetes" }

// SetDirectory resolves relative paths.
func (c *Config) SetDirectory(dir string) { c.Client.SetDirectory(dir) }

// NewDiscoverer implements discovery.Config.
func (c *Config) NewDiscoverer(opts discovery.DiscovererOptions) (discovery.Discoverer, error) {
	d, err := c.discoverer()
	if err != nil {
		return nil, err
	}
	d.log, d.failures = opts.Logger, opts.Metrics.(*metrics).failures
	return d, nil
}

func (c *Config) discoverer() (*discoverer, error) {
	server, client, err := c.connect()
	if err != nil {
		return nil, err
	}
	d := &discoverer{server: server, client: client, node: c.node, selector: c.selector(), namespaces: slices.Clone(c.Namespaces.Names)}
	if c.Namespaces.Own {
		own, err := os.ReadFile(filepath.Join(accountDir, "namespace"))
		if err != nil {
			return nil, err
		}
		d.namespaces = append(d.namespaces, strings.TrimSpace(string(own)))
	}
	slices.Sort(d.namespaces)
	d.namespaces = slices.Compact(d.namespaces)
	if len(d.namespaces) == 0 {
		d.namespaces = []string{allNamespaces}
	}
	return d, nil
}

// connect returns the API server, and a client that reads its credentials again as they are renewed.
func (c *Config) connect() (*url.URL, *http.Client, error) {
	server, settings := c.APIServer.URL, c.Client
	if server == nil {
		host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
		if host == "" || port == "" {
			return nil, nil, errors.New("the agent does not run in a pod, so give api_server")
		}
		server = &url.URL{Scheme: "https", Host: net.JoinHostPort(host, port)}
		settings.TLSConfig.CAFile = filepath.Join(accountDir, "ca.crt")
		settings.Authorization = &config.Authorization{Type: "Bearer", CredentialsFile: filepath.Join(accountDir, "token")}
	}
	client, err := config.NewClientFromConfig(settings, "kubernetes_sd")
	return server, client, err
}

type metrics struct {
	discovery.MetricRegisterer
	failures prometheus.Counter
}

// NewDiscovererMetrics implements discovery.Config.
func (*Config) NewDiscovererMetrics(registry prometheus.Registerer, _ discovery.RefreshMetricsInstantiator) discovery.DiscovererMetrics {
	failures := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "prometheus_sd_kubernetes_failures_total", Help: "Lists and watches of this node's pods that failed.",
	})
	return &metrics{discovery.NewMetricRegisterer(registry, []prometheus.Collector{failures}), failures}
}

func (m *metrics) Register() error { return m.RegisterMetrics() }

func (m *metrics) Unregister() { m.UnregisterMetrics() }
