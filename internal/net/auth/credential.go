package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// A certificate names its principal in a URI subject alternative name:
// qgraph://server/NAME, or qgraph://client/NAME?read=PREFIX&write=PREFIX&range=JSON&call=FUNCTION&monitor=true&admin=true.
const (
	uriScheme  = "qgraph"
	serverRole = "server"
	clientRole = "client"
)

const tokenAudience = "qgraph"

// notBeforeLeeway accepts a new token from an issuer whose clock is ahead.
const notBeforeLeeway = time.Minute

// tokenClaims is the payload of a token, which is a JSON Web Token signed with ES256.
type tokenClaims struct {
	jwt.RegisteredClaims
	Rights
}

// UnmarshalJSON refuses null in a list of prefixes. Package json decodes that as "", which matches every key.
func (c *tokenClaims) UnmarshalJSON(data []byte) error {
	var prefixes struct{ Read, Write []*string }
	if err := json.Unmarshal(data, &prefixes); err != nil {
		return err
	}
	if slices.Contains(prefixes.Read, nil) || slices.Contains(prefixes.Write, nil) {
		return errors.New(`the claim "read" or "write" has the element null, expected a prefix`)
	}
	type plainClaims tokenClaims // without this method
	return json.Unmarshal(data, (*plainClaims)(c))
}

func formatURI(role, name string, rights Rights) *url.URL {
	query := url.Values{"read": rights.Read, "write": rights.Write, "call": rights.Call}
	for _, r := range rights.Ranges {
		encoded, _ := json.Marshal(r) // its values are JSON
		query.Add("range", string(encoded))
	}
	if rights.Monitor {
		query.Set("monitor", "true")
	}
	if rights.Admin {
		query.Set("admin", "true")
	}
	return &url.URL{Scheme: uriScheme, Host: role, Path: "/" + name, RawQuery: query.Encode()}
}

// parseCertificate returns the principal of a certificate whose chain has been verified.
func parseCertificate(certificate *x509.Certificate) (*Principal, error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme != uriScheme {
			continue
		}
		principal := &Principal{Name: strings.TrimPrefix(uri.Path, "/"), Expiry: certificate.NotAfter}
		query := uri.Query()
		switch uri.Host {
		case serverRole:
			principal.IsServer, principal.Admin = true, true
		case clientRole:
			principal.Rights = Rights{
				Read: query["read"], Write: query["write"], Call: query["call"],
				Monitor: query.Get("monitor") == "true", Admin: query.Get("admin") == "true",
			}
			for _, encoded := range query["range"] {
				var r Range
				if err := r.UnmarshalJSON([]byte(encoded)); err != nil {
					return nil, err
				}
				principal.Ranges = append(principal.Ranges, r)
			}
		default:
			return nil, fmt.Errorf("certificate has the unknown role %q", uri.Host)
		}
		return principal, CheckName(principal.Name)
	}
	return nil, errors.New("certificate has no qgraph:// subject alternative name; issue one with `qgraph certs`")
}

// parseToken verifies a token against keys and returns its principal.
func parseToken(token string, keys []tokenKey) (*Principal, error) {
	err := errors.New("the CA file has no token key")
	for _, key := range keys {
		var claims tokenClaims
		var expiry time.Time
		expiry, err = verifyClaims(token, &claims, func(*jwt.Token) (any, error) { return key.publicKey, nil },
			jwt.WithValidMethods([]string{jwt.SigningMethodES256.Alg()}), jwt.WithAudience(tokenAudience))
		if err == nil {
			return &Principal{Name: claims.Subject, Rights: claims.Rights, Expiry: expiry, signers: []string{key.signer}}, CheckName(claims.Subject)
		} else if !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
			break
		}
	}
	return nil, err
}

// listSigners returns Principal.signers for the certificate of the other side of connection.
func listSigners(connection *tls.ConnectionState) (signers []string) {
	for _, chain := range connection.VerifiedChains {
		signers = append(signers, string(chain[len(chain)-1].RawSubjectPublicKeyInfo))
	}
	return signers
}

// verifyClaims decodes a token into claims. Only its "nbf" has a leeway, because CheckValidity enforces the exact expiry.
func verifyClaims(token string, claims jwt.Claims, findKey jwt.Keyfunc, options ...jwt.ParserOption) (expiry time.Time, err error) {
	options = append(options, jwt.WithExpirationRequired(), jwt.WithLeeway(notBeforeLeeway))
	if _, err := jwt.ParseWithClaims(token, claims, findKey, options...); err != nil {
		return expiry, err
	}
	expiresAt, err := claims.GetExpirationTime()
	if err != nil {
		return expiry, err
	}
	return expiresAt.Time, nil
}

// parseUnverifiedClaims returns empty claims if token is malformed.
func parseUnverifiedClaims(token string) (claims jwt.RegisteredClaims) {
	_, _, _ = jwt.NewParser().ParseUnverified(token, &claims)
	return claims
}

// FindClaimedSubject returns the "sub" of a token without verifying it, or "".
func FindClaimedSubject(token string) string { return parseUnverifiedClaims(token).Subject }
