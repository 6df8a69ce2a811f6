// Package cmdline formats the qgraph commands that messages recommend.
//
// Each one has --address, which overrides QGRAPH_ADDRESS, so that a pasted command cannot reach another cluster. Code that
// does not know the operator's address for the cluster writes a placeholder, which the qgraph program refuses as an address.
// The program replaces it in its own output with BindAddress.
package cmdline

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	addressPlaceholder = "CLUSTER_ADDRESS"
	unboundAddressFlag = "--address " + addressPlaceholder
)

// plainWord matches the words to which no shell gives a meaning.
var plainWord = regexp.MustCompile(`^[A-Za-z0-9_./:,@+-]+$`)

// Format returns the shell command that runs qgraph with arguments on the cluster at addresses. Without addresses, it
// has the placeholder for the cluster that the message is about.
func Format(addresses []string, arguments ...string) string {
	return "qgraph " + Quote(arguments...) + " --address " + Quote(cmp.Or(strings.Join(addresses, ","), addressPlaceholder))
}

// FormatInline is Format for the middle of a sentence, without addresses. subcommand is a constant such as "index list".
func FormatInline(subcommand string, arguments ...string) string {
	return "`" + Format(nil, append(strings.Fields(subcommand), arguments...)...) + "`"
}

// BindAddress replaces --address and its placeholder in text with flags.
func BindAddress(text string, flags []string) string {
	return strings.ReplaceAll(text, unboundAddressFlag, Quote(flags...))
}

// Quote returns one line of printable text that a POSIX shell splits into exactly words.
func Quote(words ...string) string {
	quoted := make([]string, len(words))
	for index, word := range words {
		quoted[index] = quoteWord(word)
	}
	return strings.Join(quoted, " ")
}

func quoteWord(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	isPrintable := utf8.ValidString(word) && !strings.ContainsFunc(word, func(character rune) bool { return !unicode.IsPrint(character) })
	if isPrintable && !strings.Contains(word, unboundAddressFlag) {
		return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	escaped := []byte("$'")
	for _, value := range []byte(word) {
		if plainWord.Match([]byte{value}) {
			escaped = append(escaped, value)
		} else {
			escaped = fmt.Appendf(escaped, `\%03o`, value)
		}
	}
	return string(escaped) + "'"
}
