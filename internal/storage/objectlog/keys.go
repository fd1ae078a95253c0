package objectlog

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// Keys at the top of the bucket.
const (
	storeKey     = "store"
	restoringKey = "restoring"
	backupKey    = "backup"
	storesDir    = "stores/"
)

// UpgradingDir, at the top of the bucket, has an object for each run of an upgrade since the last that ended well.
// While it has any, the store may lack any part of its history.
const UpgradingDir = "upgrading/"

// Keys within one log.
const (
	claimDir     = "claim/"
	claimCopyDir = "claim-copy/"
	manifestDir  = "manifest/"
	segmentDir   = "segment/"
	historyDir   = "history/"
	dataDir      = "data/"
	beatDir      = "beat/"
	pinPrefix    = "pin-"
)

func logName(log int) string {
	if log == Catalog {
		return "catalog"
	}
	return strconv.Itoa(log)
}

func logDir(log int) string { return "logs/" + logName(log) + "/" }

// claimKey counts down, so that the newest claim is listed first.
func claimKey(epoch uint64) string { return fmt.Sprintf("%s%016x", claimDir, ^epoch) }

// claimCopyKey is that of a copy of a claim, which fences the former owner even if the bucket loses the claim.
func claimCopyKey(epoch uint64) string { return fmt.Sprintf("%s%016x", claimCopyDir, epoch) }

func parseClaimKey(key string) (epoch uint64, ok bool) {
	inverse, err := strconv.ParseUint(strings.TrimPrefix(key, claimDir), 16, 64)
	return ^inverse, err == nil && key == claimKey(^inverse)
}

// name is the start of the key of each object that an owner writes, but for claims and beats.
// The number of a segment is its first record's Seq. Other
// objects are numbered by one counter of their epoch.
type name struct {
	Epoch  uint64 `cbor:"1,keyasint"`
	Number uint64 `cbor:"2,keyasint"`
}

const nameLength = 16 + 1 + 16

func (n name) String() string { return fmt.Sprintf("%016x-%016x", n.Epoch, n.Number) }

// copyKey returns the key of one of several objects with the same content.
func copyKey(dir string, n name, index int) string { return fmt.Sprintf("%s%s-%d", dir, n, index) }

func beatKey(epoch uint64) string { return beatDir + name{Epoch: epoch}.String() }

// parseKey splits a key into its directory and the name that follows. It reports false for a key that no owner wrote.
func parseKey(key string) (dir string, n name, ok bool) {
	dir, rest, _ := strings.Cut(key, "/")
	if len(rest) < nameLength || rest[16] != '-' {
		return "", name{}, false
	}
	epoch, epochErr := strconv.ParseUint(rest[:16], 16, 64)
	number, numberErr := strconv.ParseUint(rest[17:nameLength], 16, 64)
	return dir + "/", name{Epoch: epoch, Number: number}, epochErr == nil && numberErr == nil
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func randomHex(bytes int) string { return hex.EncodeToString(randomBytes(bytes)) }

func randomUint64() uint64 { return binary.BigEndian.Uint64(randomBytes(8)) }
