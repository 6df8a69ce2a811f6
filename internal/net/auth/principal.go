// Package auth issues and verifies a cluster's credentials, and decides what each may do.
//
// A cluster has one certificate authority and one token signing key. Rights travel inside the certificate
// or token. For the users of an OpenID Connect provider, they come from the roles, which every server caches.
// So a server authenticates a client without reading any shard.
package auth

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Rights lists what a credential allows. The empty prefix matches every application key.
type Rights struct {
	Read  []string `json:"read,omitempty"`  // key prefixes that may be read
	Write []string `json:"write,omitempty"` // key prefixes that may be read and written
	// Ranges allows reading further objects, depending on their values.
	Ranges []Range `json:"ranges,omitempty"`
	// Call names the functions that may use every application key for this credential. A final "*" matches any suffix.
	Call []string `json:"call,omitempty"`
	// Monitor allows the metrics and the status page.
	Monitor bool `json:"monitor,omitempty"`
	Admin   bool `json:"admin,omitempty"` // all keys, system keys and administrative requests
}

// Equal reports whether both have the same rights in the same order.
func (r Rights) Equal(other Rights) bool {
	return slices.Equal(r.Read, other.Read) && slices.Equal(r.Write, other.Write) && slices.Equal(r.Call, other.Call) &&
		slices.EqualFunc(r.Ranges, other.Ranges, Range.Equal) && r.Monitor == other.Monitor && r.Admin == other.Admin
}

// Principal is an authenticated identity. It is immutable.
type Principal struct {
	Name string
	Rights
	// IsServer allows the messages that servers exchange.
	IsServer bool
	// Expiry is the end of the credential's validity. Zero means never.
	Expiry time.Time
	// Groups is empty unless the principal is a user of the identity provider, whose rights come from roles.
	Groups []string
	// keyMaterial is that of the provider's key that has signed the token of such a user.
	keyMaterial string
	// signers has the public key of each authority that the certificate chains to, or the key that has signed the cluster's
	// own token, as a SubjectPublicKeyInfo. The credential is valid while the trust file has one of them.
	signers []string
	// claims is the payload of that token, from which roles take the values of ranges.
	claims map[string]any
	// rangeTemplates has the ranges of the roles from which Rights were derived, before claims were applied.
	rangeTemplates []string
}

// FormatSharingKey returns a text that is equal only for principals that may share a connection. It includes rangeTemplates,
// because the connection keeps its first principal's claims, which may give other rights under other templates.
func (p *Principal) FormatSharingKey() string {
	return fmt.Sprintf("%s %q %#v %q", p.Name, p.Groups, p.Rights, p.rangeTemplates)
}

// CopyWithoutCredential returns the principal without the expiry and the signing key of its credential.
func (p *Principal) CopyWithoutCredential() *Principal {
	return &Principal{Name: p.Name, Rights: p.Rights, Groups: p.Groups, claims: p.claims}
}

// GetLifetimeMs returns the time until the expiry, which is at least 1, or 0 if there is none.
func (p *Principal) GetLifetimeMs() uint64 {
	if p.Expiry.IsZero() {
		return 0
	}
	return uint64(max(time.Until(p.Expiry).Milliseconds(), 1))
}

// Anonymous is the principal of every connection to a server that runs without TLS.
var Anonymous = &Principal{Name: wire.AnonymousPrincipal, Rights: Rights{Admin: true}, IsServer: true}

const maxNameBytes = 200

// A name has no "/" and no "{", so that it is one path element of an idempotency key.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@+:=~%-]*$`)

// CheckName returns an error unless name is a valid name for a credential.
func CheckName(name string) error {
	if len(name) > maxNameBytes || !namePattern.MatchString(name) {
		return fmt.Errorf("name %q is invalid: expected 1 to 200 letters, digits and the characters . _ @ + : = ~ %% -, starting with a letter or digit", name)
	}
	return nil
}

// GetIdempotencyPrefix returns the prefix of the system keys that hold the principal's
// idempotency records.
func (p *Principal) GetIdempotencyPrefix() string {
	return keyspace.SystemPrefix + "idempotency/" + p.Name + "/"
}

// HasServerCertificate reports whether the principal has proved that it is a server.
func (p *Principal) HasServerCertificate() bool { return p.IsServer && p != Anonymous }

// CanRead reports whether the principal may read key.
func (p *Principal) CanRead(key string) bool {
	return p.CanWrite(key) || isApplicationKey(key) && hasAnyPrefix(key, p.Read)
}

// ListReadablePrefixes returns the prefixes of the application keys that a principal without the admin right may read.
func (p *Principal) ListReadablePrefixes() []string { return slices.Concat(p.Read, p.Write) }

func isApplicationKey(key string) bool { return !strings.HasPrefix(key, keyspace.SystemPrefix) }

// CanWrite reports whether the principal may write key.
func (p *Principal) CanWrite(key string) bool {
	switch {
	case p.Admin:
		return true
	case strings.HasPrefix(key, keyspace.SystemPrefix):
		return len(p.Write)+len(p.Call) > 0 && strings.HasPrefix(key, p.GetIdempotencyPrefix())
	default:
		return hasAnyPrefix(key, p.Write)
	}
}

// CanReadRange reports whether one of the principal's prefixes covers [start, end). An empty end
// is no upper bound.
func (p *Principal) CanReadRange(start, end string) bool {
	if p.Admin {
		return true
	}
	if start == "" || strings.HasPrefix(start, keyspace.SystemPrefix) {
		return false
	}
	covers := func(prefix string) bool {
		return prefix == "" || strings.HasPrefix(start, prefix) && utf8.ValidString(prefix) && end != "" && end <= keyspace.FindPrefixEnd(prefix)
	}
	return slices.ContainsFunc(p.Read, covers) || slices.ContainsFunc(p.Write, covers)
}

func hasAnyPrefix(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}
