package auth

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/dalmoor-freight/qgraph/internal/base/atomicfile"
)

const revokedMarker = "revoked:"

// revokedLinePattern matches the lines that are meant to revoke a name, misspelt ones included.
var revokedLinePattern = regexp.MustCompile(`^\s*(-----END [A-Z ]+-----)?\s*((?i:revoke).*)`)

// splitRevokedLines returns a trust file without its revocations, and the revoked names. It also
// finds a revocation that was appended to a last line without a newline.
func splitRevokedLines(content []byte) (rest []byte, names map[string]bool, err error) {
	names = map[string]bool{}
	for index, line := range strings.Split(strings.TrimSuffix(string(content), "\n"), "\n") {
		match := revokedLinePattern.FindStringSubmatch(line)
		if match == nil {
			rest = fmt.Appendln(rest, line)
			continue
		}
		if endOfBlock := match[1]; endOfBlock != "" {
			rest = fmt.Appendln(rest, endOfBlock)
		}
		entries, found := strings.CutPrefix(match[2], revokedMarker)
		if !found {
			return nil, nil, fmt.Errorf("line %d is %q, expected \"%s NAME\"", index+1, line, revokedMarker)
		}
		for entry := range strings.SplitSeq(entries, revokedMarker) {
			name := strings.TrimSpace(entry)
			if err := CheckName(name); err != nil {
				return nil, nil, fmt.Errorf("line %d: %w", index+1, err)
			}
			names[name] = true
		}
	}
	return rest, names, nil
}

// Revoke records in the trust file that no certificate or token with this name is valid.
func (i Issuer) Revoke(name string) error { return i.SetRevoked(name, true) }

// SetRevoked adds name to the revocations of the trust file, or removes it.
func (i Issuer) SetRevoked(name string, isRevoked bool) error {
	if err := CheckName(name); err != nil {
		return err
	}
	// The lock keeps concurrent commands from overwriting each other's revocations.
	directory, err := os.Open(i.Directory)
	if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }() // nothing was written through it
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", i.Directory, err)
	}
	loaded, err := loadTrust(i.GetTrustPath())
	if err != nil {
		return err
	}
	if isRevoked {
		loaded.revokedNames[name] = true
	} else {
		delete(loaded.revokedNames, name)
	}
	content := loaded.pemText
	for _, revokedName := range slices.Sorted(maps.Keys(loaded.revokedNames)) {
		content = fmt.Appendln(content, revokedMarker, revokedName)
	}
	return atomicfile.WriteBytes(i.GetTrustPath(), content, 0o644)
}
