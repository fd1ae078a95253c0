package certs

import (
	"crypto/x509"
	"net/url"
	"time"
)

// originScheme marks the URI that says where a certificate's rights come from.
const originScheme = "terrace-origin"

// origin is what an enrolled certificate inherits from its join token, and keeps through every renewal.
// A revocation is judged by it, so a thief gains nothing by renewing a certificate before the list arrives.
type origin struct {
	// granted is when the cluster's authority signed this certificate or its token. Like the time of a revocation, it is by the admin's clock.
	granted time.Time
	// token is empty unless the certificate was enrolled.
	token string
	// life is how long an enrolled certificate lasts. A token has the life of those that it enrols.
	life time.Duration
}

// originOf returns a certificate's origin. One of an earlier release or of another program counts as granted when it became valid.
func originOf(certificate *x509.Certificate) origin {
	fields := fieldsOf(certificate, originScheme)
	granted, err := time.Parse(time.RFC3339Nano, fields.Get("granted"))
	if err != nil {
		granted = certificate.NotBefore
	}
	life, _ := time.ParseDuration(fields.Get("life")) // The signer refuses a life of zero.
	return origin{granted: granted, token: fields.Get("token"), life: life}
}

func (o origin) uri() *url.URL {
	fields := url.Values{"granted": {o.granted.UTC().Format(time.RFC3339Nano)}}
	if o.token != "" {
		fields.Set("token", o.token)
	}
	if o.life != 0 {
		fields.Set("life", o.life.String())
	}
	return uriWith(originScheme, fields)
}

func uriWith(scheme string, fields url.Values) *url.URL {
	return &url.URL{Scheme: scheme, Path: "/", RawQuery: fields.Encode()}
}

// fieldsOf returns the query of a certificate's URI with some scheme, or nil if it has none.
func fieldsOf(certificate *x509.Certificate, scheme string) url.Values {
	for _, uri := range certificate.URIs {
		if uri.Scheme == scheme {
			return uri.Query()
		}
	}
	return nil
}
