package gateway

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestWaitingCallEndsAtItsRevocation(t *testing.T) {
	issuer := auth.Issuer{Directory: t.TempDir()}
	err := errors.Join(issuer.CreateAuthority(), issuer.IssueServer("s1", []string{"localhost"}, time.Hour))
	authenticator, loadErr := auth.NewAuthenticator(auth.Files{CA: issuer.GetTrustPath(), Certificate: issuer.GetServerPath("s1")})
	if err := errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	var isRevoked atomic.Bool
	authenticator.SetRevocationList(func(string) bool { return isRevoked.Load() })
	ctx, cancel := context.WithTimeout(t.Context(), maxTimeout)
	defer cancel()
	err = (&Gateway{authenticator: authenticator}).runWhileValid(ctx, &auth.Principal{Name: "alice"}, errUnauthenticated, func(ctx context.Context) error {
		isRevoked.Store(true)
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(err, errUnauthenticated) || ctx.Err() != nil {
		t.Errorf("the call ended with %v, expected errUnauthenticated before its timeout (%v)", err, ctx.Err())
	}
}
