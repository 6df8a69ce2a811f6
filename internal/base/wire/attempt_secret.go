package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// AttemptKind is the checksum of an attempt's nonce: the XOR of its four 16-bit words. The nonce of an attempt of either
// kind is derived from a secret that only its request carries (S16).
type AttemptKind uint16

const (
	CommitAttempt AttemptKind = 0x9e37
	CallAttempt   AttemptKind = 0x79b9
)

// GetKind returns the checksum of the nonce of id.
func (id AttemptID) GetKind() AttemptKind {
	return AttemptKind(id.Nonce ^ id.Nonce>>16 ^ id.Nonce>>32 ^ id.Nonce>>48)
}

// DeriveNonce returns the nonce of an attempt: 48 bits of the SHA-256 of attemptTime and secret, below the 16 bits that
// make its checksum kind.
func DeriveNonce(kind AttemptKind, attemptTime, secret uint64) uint64 {
	var input [16]byte
	binary.BigEndian.PutUint64(input[:], attemptTime)
	binary.BigEndian.PutUint64(input[8:], secret)
	digest := sha256.Sum256(input[:])
	hash := binary.BigEndian.Uint64(digest[:]) >> 16
	return uint64(kind^AttemptID{Nonce: hash}.GetKind())<<48 | hash
}

// SetAttemptID makes c the attempt at attemptTime with secret, which must be random.
func (c *Commit) SetAttemptID(attemptTime, secret uint64) {
	c.AttemptTime, c.AttemptNonce, c.AttemptSecret = attemptTime, DeriveNonce(CommitAttempt, attemptTime, secret), secret
}

// SetAttemptID makes r the attempt at attemptTime with secret, which must be random.
func (r *CallRequest) SetAttemptID(attemptTime, secret uint64) {
	r.AttemptTime, r.AttemptNonce, r.AttemptSecret = attemptTime, DeriveNonce(CallAttempt, attemptTime, secret), secret
}
