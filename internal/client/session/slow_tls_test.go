package session

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// newTLSConfig serves both ends. Its records have 16 KiB, as those of package auth do.
func newTLSConfig(t *testing.T) *tls.Config {
	const name = "server"
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	authorities := x509.NewCertPool()
	authorities.AddCert(certificate)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true, ServerName: name, RootCAs: authorities,
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
	}
}

// narrowConn receives 20 kB/s.
type narrowConn struct{ net.Conn }

func (c narrowConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 200)])
	time.Sleep(time.Duration(count) * 50 * time.Microsecond)
	return count, err
}

func TestTLSRecordThatArrivesSlowlyIsNoSilence(t *testing.T) {
	checkRead := func(hasTLS bool) (violation error) {
		defer emptyCallPool()
		bubble.Run(t, func(t *testing.T) {
			var dialCount atomic.Uint32
			config := newTLSConfig(t)
			dial := func(context.Context) (*transport.Conn, *wire.Welcome, error) {
				clientEnd, serverEnd := net.Pipe()
				if clientEnd = (narrowConn{clientEnd}); hasTLS {
					clientEnd, serverEnd = tls.Client(clientEnd, config), tls.Server(serverEnd, config)
				}
				go serveLargeObjects(transport.NewConn(serverEnd, transport.Options{}), make([]byte, 100_000))
				if secured, isTLS := clientEnd.(*tls.Conn); isTLS {
					if err := secured.Handshake(); err != nil {
						t.Error(err)
					}
				}
				return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: dialCount.Add(1)}, nil
			}
			s, err := Connect(t.Context(), Config{Addresses: []string{"a:1", "b:1"}, Dial: dial})
			if err != nil {
				t.Fatal(err)
			}
			defer time.Sleep(time.Second) // until the throttled readers have ended
			defer s.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			err = s.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { _, err := tx.Get("key"); return err })
			if err != nil || dialCount.Load() != 1 {
				violation = fmt.Errorf("got %s after %d dials, expected success after 1", fmt.Sprint(err), dialCount.Load())
			}
		})
		return violation
	}
	if err := checkRead(false); err != nil {
		t.Fatalf("the control without TLS failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkRead(true))
}
