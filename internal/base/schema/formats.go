package schema

import (
	"errors"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// registerFormats replaces the library's checks that accept strings outside their standards' grammars.
func registerFormats(compiler *jsonschema.Compiler) {
	register := func(name, expectation string, isValid func(string) bool) {
		mismatch := errors.New("expected " + expectation)
		compiler.RegisterFormat(&jsonschema.Format{Name: name, Validate: func(value any) error {
			if text, isString := value.(string); isString && !isValid(text) {
				return mismatch
			}
			return nil
		}})
	}
	register("date-time", "a time of RFC 3339, such as 2030-01-08T14:00:00Z", isDateTime)
	register("time", "a time of RFC 3339, such as 14:00:00Z", isTimeOfDay)
	register("email", "a mailbox of RFC 5321", isMailbox)
	register("hostname", "a host name of RFC 1123", isHostname)
	register("ipv4", "four decimal numbers from 0 to 255", isIPv4)
	register("uri", "a URI of RFC 3986, with a scheme and percent-encoding", func(text string) bool { return isURI(text, true) })
	register("uri-reference", "a reference of RFC 3986, with percent-encoding", func(text string) bool { return isURI(text, false) })
}

const (
	digits        = "0123456789"
	letters       = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	uriCharacters = letters + digits + "-._~!$&'()*+,;=" // RFC 3986's unreserved and sub-delims
)

// hasOnly reports whether text has no characters but allowed ones.
func hasOnly(text, allowed string) bool { return strings.TrimLeft(text, allowed) == "" }

func isDateTime(text string) bool {
	const dateLength = len(time.DateOnly)
	if len(text) <= dateLength || text[dateLength] != 'T' && text[dateLength] != 't' {
		return false
	}
	_, err := time.Parse(time.DateOnly, text[:dateLength])
	return err == nil && isTimeOfDay(text[dateLength+1:])
}

// isTimeOfDay allows a leap second only at 23:59 in UTC.
func isTimeOfDay(text string) bool {
	const minutesPerDay = 24 * 60
	if len(text) <= len(time.TimeOnly) || text[5] != ':' {
		return false
	}
	minutes, hasMinutes := parseMinutes(text[:5])
	seconds, hasSeconds := parseBoundedNumber(text[6:8], 60)
	zone := text[8:]
	if fraction, hasFraction := strings.CutPrefix(zone, "."); hasFraction {
		if zone = strings.TrimLeft(fraction, digits); zone == fraction || zone == "" {
			return false
		}
	}
	offset, hasOffset := parseMinutes(zone[1:])
	switch {
	case zone[0] == '+' && hasOffset:
		minutes += minutesPerDay - offset
	case zone[0] == '-' && hasOffset:
		minutes += offset
	case zone != "Z" && zone != "z":
		return false
	}
	return hasMinutes && hasSeconds && (seconds < 60 || minutes%minutesPerDay == minutesPerDay-1)
}

// parseMinutes converts hh:mm.
func parseMinutes(text string) (_ int, isValid bool) {
	if len(text) != len("hh:mm") || text[2] != ':' {
		return 0, false
	}
	hours, hasHours := parseBoundedNumber(text[:2], 23)
	minutes, hasMinutes := parseBoundedNumber(text[3:], 59)
	return 60*hours + minutes, hasHours && hasMinutes
}

func parseBoundedNumber(text string, maximum uint64) (_ int, isValid bool) {
	number, err := strconv.ParseUint(text, 10, 8) // it takes no sign
	return int(number), err == nil && number <= maximum
}

func isIPv4(text string) bool {
	address, err := netip.ParseAddr(text)
	return err == nil && address.Is4()
}

func isIPv6(text string) bool {
	address, err := netip.ParseAddr(text)
	return err == nil && address.Is6() && address.Zone() == ""
}

func isHostname(text string) bool {
	const maxBytes, maxLabelBytes = 253, 63
	for label := range strings.SplitSeq(text, ".") {
		if label == "" || len(label) > maxLabelBytes || label != strings.Trim(label, "-") || !hasOnly(label, letters+digits+"-") {
			return false
		}
	}
	return len(text) <= maxBytes
}

const atomPattern = "[A-Za-z0-9!#$%&'*+/=?^_`{|}~-]+"

var localPartPattern = regexp.MustCompile(`^(` + atomPattern + `(\.` + atomPattern + `)*|"([ !#-\[\]-~]|\\[ -~])*")$`)

func isMailbox(text string) bool {
	const maxBytes, maxLocalPartBytes = 254, 64
	separator := strings.LastIndexByte(text, '@')
	if separator < 0 || separator > maxLocalPartBytes || len(text) > maxBytes || !localPartPattern.MatchString(text[:separator]) {
		return false
	}
	literal, isLiteral := cutBrackets(text[separator+1:])
	if !isLiteral {
		return isHostname(text[separator+1:])
	}
	tag, address, _ := strings.Cut(literal, ":")
	return isIPv4(literal) || strings.EqualFold(tag, "IPv6") && isIPv6(address)
}

func cutBrackets(text string) (content string, found bool) {
	content, hasStart := strings.CutPrefix(text, "[")
	content, hasEnd := strings.CutSuffix(content, "]")
	return content, hasStart && hasEnd
}

func isURI(text string, needsScheme bool) bool {
	text, fragment, _ := strings.Cut(text, "#")
	path, query, _ := strings.Cut(text, "?")
	if scheme, rest, found := strings.Cut(path, ":"); found && !strings.Contains(scheme, "/") {
		if path = rest; scheme == "" || !hasOnly(scheme[:1], letters) || !hasOnly(scheme, letters+digits+"+-.") {
			return false
		}
	} else if needsScheme {
		return false
	}
	if rest, hasAuthority := strings.CutPrefix(path, "//"); hasAuthority {
		var authority string
		if authority, path, _ = strings.Cut(rest, "/"); !isAuthority(authority) {
			return false
		}
	}
	const allowed = uriCharacters + ":@/?"
	return isPercentEncoded(path, allowed) && isPercentEncoded(query, allowed) && isPercentEncoded(fragment, allowed)
}

var futureAddressPattern = regexp.MustCompile(`^[vV][[:xdigit:]]+\.[[:alnum:]\-._~!$&'()*+,;=:]+$`)

func isAuthority(text string) bool {
	user, host, hasUser := strings.Cut(text, "@")
	if !hasUser {
		user, host = "", text
	}
	if separator := strings.LastIndexByte(host, ':'); separator >= 0 && hasOnly(host[separator+1:], digits) {
		host = host[:separator]
	}
	literal, isLiteral := cutBrackets(host)
	return isPercentEncoded(user, uriCharacters+":") &&
		(isPercentEncoded(host, uriCharacters) || isLiteral && (isIPv6(literal) || futureAddressPattern.MatchString(literal)))
}

// isPercentEncoded reports whether text consists of allowed characters and escapes such as %2F.
func isPercentEncoded(text, allowed string) bool {
	for index := 0; index < len(text); index++ {
		isEscape := text[index] == '%' && index+2 < len(text) && hasOnly(text[index+1:index+3], digits+"abcdefABCDEF")
		if !isEscape && strings.IndexByte(allowed, text[index]) < 0 {
			return false
		}
	}
	return true
}
