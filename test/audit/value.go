package main

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// encodeValue returns version with padding that depends on key and version, so that a value with bytes
// of another one is noticed. One value in 64 has up to 32 KiB.
func encodeValue(key, version string) []byte {
	hash := xxhash.Sum64String(key + " " + version)
	repeatCount := 1 + hash>>8%4
	if hash%64 == 0 {
		repeatCount = 1 + hash>>8%2048
	}
	return []byte(version + " " + strings.Repeat(fmt.Sprintf("%016x", hash), int(repeatCount)))
}

// decodeVersion returns "" for an empty value, and a version that no run has for a damaged one.
func decodeVersion(key string, value []byte) string {
	version, _, _ := strings.Cut(string(value), " ")
	if len(value) > 0 && string(value) != string(encodeValue(key, version)) {
		return fmt.Sprintf("damaged value of %d bytes %.64q", len(value), value)
	}
	return version
}
