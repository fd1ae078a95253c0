package rawclient

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// redact removes from a store's message the tenant and the credentials that it repeats. Cortex names
// the tenant in most errors, and they go on to logs, senders and dashboards.
func (r *Remote) redact(text string, u *url.URL, sent http.Header) string {
	password, _ := u.User.Password()
	_, token, _ := strings.Cut(sent.Get("Authorization"), " ")
	for _, secret := range []string{token, password, r.tenant, sent.Get("X-Scope-OrgID")} {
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
