package session

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
)

const (
	tokenSourceTimeout = 10 * time.Second
	minRenewalDelay    = 250 * time.Millisecond
)

func (s *Session) getToken(ctx context.Context) (string, error) {
	if s.config.TokenSource == nil {
		return s.config.Token, nil
	}
	ctx, cancel := context.WithTimeout(ctx, tokenSourceTimeout)
	defer cancel()
	token, err := s.config.TokenSource(ctx)
	if err != nil {
		return "", fmt.Errorf("Config.TokenSource failed: %w", err)
	}
	return token, nil
}

// startTokenRenewal keeps c open beyond the expiry of its token, until ctx ends. It asks for a token whenever half of the remaining
// lifetime has passed, so a source may return its cached one until shortly before the expiry. If no renewal succeeds,
// the server closes c, and the session connects again.
func (s *Session) startTokenRenewal(ctx context.Context, c *connpool.Connection, lifetimeMs uint64) {
	if s.config.TokenSource == nil || lifetimeMs == 0 {
		return
	}
	expiresAt := s.GetMonotonicTime() + time.Duration(lifetimeMs)*time.Millisecond
	s.goroutines.Go(func() {
		for s.Sleep(ctx, max((expiresAt-s.GetMonotonicTime())/2, minRenewalDelay), nil) == nil {
			token, err := s.getToken(ctx)
			if err != nil {
				continue
			}
			response, err := c.CallRaw(ctx, &wire.Request{Operation: &wire.Request_RenewToken{RenewToken: token}})
			if err == nil && response.Failure == nil {
				expiresAt = s.GetMonotonicTime() + time.Duration(response.CredentialLifetimeMs)*time.Millisecond
			}
		}
	})
}
