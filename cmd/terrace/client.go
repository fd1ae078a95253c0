package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/common/config"

	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/node"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/serve/admin"
)

// accessFlags are what a secured engine asks of a command.
type accessFlags struct {
	Certs      string `type:"path" env:"TERRACE_CERTS" placeholder:"DIR" help:"The admin's folder from terrace certs, or a team's. Changes to a cluster with certificates need it."`
	HTTPConfig string `name:"http-config" type:"path" env:"TERRACE_HTTP_CONFIG" placeholder:"FILE" help:"Credentials and TLS for an engine with --web-config, in the form of Prometheus's http_config."`
}

// engineFlags say how to reach a running cluster.
type engineFlags struct {
	URL string `required:"" env:"TERRACE_URL" placeholder:"URL" help:"Address of any engine, such as http://127.0.0.1:9090."`
	accessFlags
}

// checkURL refuses an address that could never be called. It guesses no scheme, since a password may follow in the
// clear, and does not repeat the address, which may hold one.
func checkURL(flag, address string) error {
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("%s must be a URL that starts with http:// or https://, such as http://HOST:PORT", flag)
	}
	return nil
}

// client reaches the engine's public port.
func (f engineFlags) client() (admin.Client, error) {
	client := admin.Client{URL: f.URL, HTTP: http.DefaultClient}
	if err := checkURL("--url", f.URL); err != nil || f.HTTPConfig == "" {
		return client, err
	}
	settings, _, err := config.LoadHTTPConfigFile(f.HTTPConfig)
	if err == nil {
		client.HTTP, err = config.NewClientFromConfig(*settings, "terrace")
	}
	if err != nil {
		return client, fmt.Errorf("--http-config %s: %w", f.HTTPConfig, err)
	}
	return client, nil
}

// checkingClient reaches the engine as a team, if the certificate is a team's, so that a check finds what its install would.
// Anyone else needs only the public port.
func (f engineFlags) checkingClient(ctx context.Context) (admin.Client, error) {
	if f.Certs == "" {
		return f.client()
	}
	credential, err := certs.LoadUser(f.Certs)
	if err != nil {
		return admin.Client{}, err
	}
	if credential.Holder().Role != wire.Team {
		return f.client()
	}
	return f.adminClient(ctx)
}

// adminClient reaches the engine as the admin. With a certificate that is on its peer port, so no secret
// crosses the public one. The address may come over plain HTTP, since whoever is there must prove to be an engine.
func (f engineFlags) adminClient(ctx context.Context) (admin.Client, error) {
	public, err := f.client()
	if err != nil || f.Certs == "" {
		return public, err
	}
	credential, err := certs.LoadUser(f.Certs)
	if err != nil {
		return public, err
	}
	if len(credential.Endings()) > 0 {
		progress("The certificate in %s ends at %s. Run terrace certs again to renew it.", f.Certs, credential.Expires().Format(time.RFC3339))
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(f.URL, "/")+node.PeerPath, nil)
	if err != nil {
		return public, err
	}
	resp, err := public.Do(req)
	if err != nil {
		return public, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return public, fmt.Errorf("%s answered %s; if the cluster has no certificates leave out --certs, and if the engine wants a password give --http-config",
			req.URL.Redacted(), resp.Status)
	}
	address, err := io.ReadAll(io.LimitReader(resp.Body, 1024))
	client := node.PeerClient(credential)
	client.Transport = certs.To(wire.Engine, client.Transport)
	return admin.Client{URL: string(address), HTTP: client}, err
}
