package wire

import "testing"

// The TypeScript client's tests have the same values.
func TestNonceIsDerivedFromTimeAndSecret(t *testing.T) {
	for kind, expected := range map[AttemptKind]uint64{CommitAttempt: 0xbbd68c7654ecfd7b, CallAttempt: 0x5c588c7654ecfd7b} {
		id := AttemptID{Time: 1, Nonce: DeriveNonce(kind, 1, 2)}
		if id.Nonce != expected || id.GetKind() != kind {
			t.Errorf("kind %#x: got the nonce %#x of kind %#x, expected %#x", kind, id.Nonce, id.GetKind(), expected)
		}
	}
}
