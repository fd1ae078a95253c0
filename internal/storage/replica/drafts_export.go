package replica

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// An export sends drafts to another Terrace as they are stored, with a key that stands for its store. The receiver puts
// a mark of that key before each rule's id. So whoever lacks the key can write only drafts of rules that are its own:
// it can neither replace nor withdraw a point of the receiver's rules, of another export, or of a sender.

// foreignSign begins a mark. It sorts after all ids, so a store's own rules go first.
const foreignSign = "~"

// ExportKey returns the key of the exports of a store, given its id.
func ExportKey(store string) string { return digest("export of " + store) }

// ExportMark returns what a receiver puts before the value of Label, in the drafts that come with a key.
func ExportMark(key string) string { return foreignSign + digest(key)[:16] + "." }

// IsForeignDraft reports whether a value of Label names a draft that an export has brought.
func IsForeignDraft(value string) bool {
	return strings.HasPrefix(value, foreignSign) && NamesDraft(value)
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}
