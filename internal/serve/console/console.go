// Package console serves the web console from the binary. Its source is in web/, and assets/ holds the built bundle.
// The page names everything by relative URL, so it works under any path prefix.
package console

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/gzhttp"
)

// policy lets the page load and call its own origin and nothing else, and turn no string into markup or script.
const policy = "default-src 'none'; script-src 'self'; connect-src 'self'; img-src 'self' data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed page.html assets
var files embed.FS

// contentTypes lists the assets. The types are fixed here because the host's own table may lack or change them.
var contentTypes = map[string]string{
	"app.js":       "text/javascript; charset=utf-8",
	"style.css":    "text/css; charset=utf-8",
	"icon.svg":     "image/svg+xml",
	"licenses.txt": "text/plain; charset=utf-8",
}

// Register serves the page at / and its assets under /console/.
func Register(mux *http.ServeMux) {
	mux.Handle("GET /{$}", page())
	mux.HandleFunc("GET /graph", followAlertLink)
	for name, contentType := range contentTypes {
		mux.Handle("GET /console/"+name, gzhttp.GzipHandler(asset(name, contentType)))
	}
}

// followAlertLink opens the query that an alert links to in Prometheus's form. http.Redirect would drop a proxy's path prefix.
func followAlertLink(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Location", "./#/query?expr="+url.QueryEscape(r.URL.Query().Get("g0.expr")))
	w.WriteHeader(http.StatusFound)
}

func page() http.HandlerFunc {
	text := template.Must(template.ParseFS(files, "page.html"))
	return func(w http.ResponseWriter, _ *http.Request) {
		// The editor makes a style element, which the nonce admits.
		nonce := rand.Text()
		setHeaders(w, "text/html; charset=utf-8", policy+"; style-src 'self' 'nonce-"+nonce+"'")
		_ = text.Execute(w, nonce) // a caller that has gone away needs no reply
	}
}

func asset(name, contentType string) http.HandlerFunc {
	data, err := files.ReadFile("assets/" + name)
	if err != nil {
		panic(err) // the binary was built without its bundle
	}
	// It is weak because it stands for the compressed form too.
	tag := fmt.Sprintf(`W/"%x"`, sha256.Sum256(data))
	return func(w http.ResponseWriter, r *http.Request) {
		setHeaders(w, contentType, policy)
		w.Header().Set("ETag", tag)
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(data))
	}
}

func setHeaders(w http.ResponseWriter, contentType, policy string) {
	h := w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "same-origin")
	// A browser asks each time, so it never runs an old bundle against an upgraded engine.
	h.Set("Cache-Control", "private, no-cache")
}
