package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Ballast is incompressible data that makes a server's catch-up take time.
const (
	BallastPrefix = "audit-ballast/"
	BallastBytes  = 64 << 10
)

// EncodeValue returns version with padding that depends on key and version, so that a value with bytes
// of another one is noticed. One value in 64 has up to 32 KiB. One under BallastPrefix has BallastBytes.
func EncodeValue(key, version string) []byte {
	hash := xxhash.Sum64String(key + " " + version)
	repeatCount := 1 + hash>>8%4
	if hash%64 == 0 {
		repeatCount = 1 + hash>>8%2048
	}
	if strings.HasPrefix(key, BallastPrefix) {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], hash)
		padding := make([]byte, BallastBytes)
		_, _ = rand.NewChaCha8(seed).Read(padding) // never fails
		return append([]byte(version+" "), padding...)
	}
	return []byte(version + " " + strings.Repeat(fmt.Sprintf("%016x", hash), int(repeatCount)))
}

// DecodeVersion returns "" for an empty value, and a version that no run has for a damaged one.
func DecodeVersion(key string, value []byte) string {
	version, _, _ := strings.Cut(string(value), " ")
	if len(value) > 0 && string(value) != string(EncodeValue(key, version)) {
		return fmt.Sprintf("damaged value of %d bytes %.64q", len(value), value)
	}
	return version
}
