// Package audit logs administrative actions, exports and refusals, each with its principal.
package audit

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

const (
	// Anyone who reaches a port can cause refusals, so they may not fill the disk.
	maxRefusalsPerSecond = 100
	maxRefusalBurst      = 1000
	maxTextBytes         = 1024
)

// Actor is the sender of a request.
type Actor struct{ Principal, Address string }

// Log writes records with the message "audit", whatever the handler's level. It is safe for concurrent use.
type Log struct {
	handler      slog.Handler
	refusals     *rate.Limiter
	omittedCount atomic.Int64
}

// NewLog returns a Log that writes to handler.
func NewLog(handler slog.Handler) *Log {
	return &Log{handler: handler, refusals: rate.NewLimiter(maxRefusalsPerSecond, maxRefusalBurst)}
}

// RecordAction logs an administrative request and its result. failure is nil after a success.
func (l *Log) RecordAction(actor Actor, action Action, failure *wire.Failure) {
	attributes := []slog.Attr{slog.String("action", action.Name), slog.String("arguments", truncateText(action.Arguments))}
	if failure != nil {
		attributes = append(attributes, slog.String("error", truncateText(failure.Message)))
	}
	l.writeRecord(slog.LevelInfo, "admin", actor, attributes...)
}

// RecordExport logs the start of a snapshot of the keys in [start, end), for an export, a backup or a verification.
func (l *Log) RecordExport(actor Actor, start, end string) {
	l.writeRecord(slog.LevelInfo, "export", actor, slog.String("start", start), slog.String("end", end))
}

// RecordRefusedToken logs a failed authentication. The record's principal is unverified. token may be empty.
func (l *Log) RecordRefusedToken(address string, connection *tls.ConnectionState, token string, cause error) {
	name := auth.FindClaimedSubject(token)
	if token == "" && connection != nil && len(connection.PeerCertificates) > 0 {
		name = connection.PeerCertificates[0].Subject.CommonName
	}
	l.writeRefusal("refused_credential", Actor{name, address}, cause.Error())
}

// RecordHandshakeError logs the error of a TLS handshake, if the cause is the client's certificate.
func (l *Log) RecordHandshakeError(address string, err error) {
	if refusal, found := errors.AsType[*tls.CertificateVerificationError](err); found && len(refusal.UnverifiedCertificates) > 0 {
		l.writeRefusal("refused_credential", Actor{refusal.UnverifiedCertificates[0].Subject.CommonName, address}, refusal.Error())
	}
}

// RecordDenial logs a request that the rights of a valid credential do not cover.
func (l *Log) RecordDenial(actor Actor, message string) {
	l.writeRefusal("denied_request", actor, message)
}

func (l *Log) writeRefusal(event string, actor Actor, message string) {
	if !l.refusals.Allow() {
		l.omittedCount.Add(1)
		return
	}
	attributes := []slog.Attr{slog.String("error", truncateText(message))}
	if count := l.omittedCount.Swap(0); count > 0 {
		attributes = append(attributes, slog.Int64("omitted_count", count))
	}
	l.writeRecord(slog.LevelWarn, event, actor, attributes...)
}

func (l *Log) writeRecord(level slog.Level, event string, actor Actor, attributes ...slog.Attr) {
	record := slog.NewRecord(time.Now(), level, "audit", 0)
	record.AddAttrs(slog.String("event", event), slog.String("principal", truncateText(actor.Principal)), slog.String("address", actor.Address))
	record.AddAttrs(attributes...)
	_ = l.handler.Handle(context.Background(), record) // as with any record, a closed log does not stop the server
}

func truncateText(text string) string {
	if len(text) > maxTextBytes {
		return text[:maxTextBytes] + "..."
	}
	return text
}
