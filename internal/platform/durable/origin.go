package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// originFile is empty. Only its place in the file system matters.
const originFile = "origin"

// Origin tells a folder from its copies. A backup holds what the folder did, so nothing that is written in the folder can.
//
// A snapshot of a whole disk passes for the folder, though nearly always in another Boot.
type Origin struct {
	// Folder stays as long as the folder's files do, through renames and restarts of the machine.
	Folder string `json:"folder,omitempty" cbor:",omitempty"`
	// Born is when the folder got this Origin, in Unix milliseconds, or 0 where the system does not tell.
	Born int64 `json:"born,omitempty" cbor:",omitempty"`
	// Boot changes when the machine starts. It is empty where the system does not tell.
	Boot string `json:"boot,omitempty" cbor:",omitempty"`
	// Device tells a snapshot from its original while both are mounted. It may change with Boot.
	Device uint64 `json:"device,omitempty" cbor:",omitempty"`
}

// IsCopyOf reports whether o is known to be of another folder than an earlier Origin, which may be the zero value.
func (o Origin) IsCopyOf(earlier Origin) bool {
	return earlier.Folder != "" && o.Folder != earlier.Folder
}

// OriginOf returns a folder's Origin. A restore that replaces only changed files shows if the backup is from before the last call.
func OriginOf(dir string) (Origin, error) {
	path, now := filepath.Join(dir, originFile), time.Now()
	err := os.Chtimes(path, now, now)
	if errors.Is(err, os.ErrNotExist) {
		err = Replace(path, nil, 0o600)
	}
	if err != nil {
		return Origin{}, err
	}
	origin, err := locate(path)
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // only Linux has it
	origin.Boot = strings.TrimSpace(string(boot))
	return origin, err
}
