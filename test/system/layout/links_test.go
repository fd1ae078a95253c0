package layout

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	markdownLink    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	markdownCode    = regexp.MustCompile("`[^`\n]*`")
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor     = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func TestLinksInDocumentsResolve(t *testing.T) {
	t.Parallel()
	for _, page := range documents(t) {
		prose := markdownCode.ReplaceAllString(pageText(t, page), "")
		for _, match := range markdownLink.FindAllStringSubmatch(prose, -1) {
			link := match[1]
			if !strings.Contains(link, "://") {
				assert.True(t, resolves(t, page, link), "%s links to %s, which does not exist", page, link)
			}
		}
	}
}

// documents lists the project's Markdown files.
func documents(t *testing.T) []string {
	t.Helper()
	pages := []string{"README.md", "CHANGELOG.md"}
	for _, top := range []string{"docs", "journal", "test", "web"} {
		require.NoError(t, fs.WalkDir(root, top, func(name string, _ fs.DirEntry, err error) error {
			switch {
			case path.Base(name) == "node_modules":
				return fs.SkipDir
			case path.Ext(name) == ".md":
				pages = append(pages, name)
			}
			return err
		}))
	}
	return pages
}

// resolves reports whether a page's relative link names a file, and a heading of it if the link has an anchor.
func resolves(t *testing.T, page, link string) bool {
	t.Helper()
	name, anchor, _ := strings.Cut(link, "#")
	target := page
	if name != "" {
		target = path.Join(path.Dir(page), name)
	}
	if _, err := fs.Stat(root, target); err != nil {
		return false
	}
	return anchor == "" || slices.Contains(anchors(pageText(t, target)), anchor)
}

// anchors returns the names that GitHub gives a page's headings.
func anchors(text string) (names []string) {
	for _, heading := range markdownHeading.FindAllStringSubmatch(text, -1) {
		words := notInAnchor.ReplaceAllString(strings.ToLower(heading[1]), "")
		names = append(names, strings.ReplaceAll(words, " ", "-"))
	}
	return names
}

func pageText(t *testing.T, page string) string {
	t.Helper()
	text, err := fs.ReadFile(root, page)
	require.NoError(t, err)
	return string(text)
}
