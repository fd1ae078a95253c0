package rawclient

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// ownHeader and ownParameter match what a call sends by itself. The rest is from the operator's settings, and may be secret.
var (
	ownHeader    = regexp.MustCompile(`^(Accept.*|Cache-Control|Content-.*|User-Agent|Terrace-.*|X-Prometheus-.*)$`)
	ownParameter = regexp.MustCompile(`^(any_order|start|end|limit|limit_per_metric|metric|sender|attempt|writer|position|from|to|match\[\])$`)
)

// redact removes from a store's message the tenant and the credentials that it repeats. Cortex names
// the tenant in most errors, and they go on to logs, senders and dashboards.
func redact(text string, sent *http.Request) string {
	for _, secret := range secretsOf(sent) {
		if secret == "" || !strings.Contains(text, secret) {
			continue
		}
		// Only whole words go, so that a tenant named "a" leaves the rest readable.
		if word, err := regexp.Compile(`(^|\W)` + regexp.QuoteMeta(secret) + `($|\W)`); err == nil {
			text = word.ReplaceAllString(text, "$1<secret>$2")
		}
	}
	return text
}

func secretsOf(sent *http.Request) []string {
	inURL, _ := sent.URL.User.Password()
	_, inHeader, _ := sent.BasicAuth()
	var secrets []string
	for name, values := range sent.Header {
		if ownHeader.MatchString(name) {
			continue
		}
		for _, value := range values {
			if _, token, hasScheme := strings.Cut(value, " "); hasScheme && strings.HasSuffix(name, "Authorization") {
				value = token
			}
			secrets = append(secrets, value)
		}
	}
	for parameter := range strings.SplitSeq(sent.URL.RawQuery, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		if name, _ = url.QueryUnescape(name); !ownParameter.MatchString(name) {
			decoded, _ := url.QueryUnescape(value)
			secrets = append(secrets, value, decoded)
		}
	}
	return append(secrets, inURL, inHeader)
}
