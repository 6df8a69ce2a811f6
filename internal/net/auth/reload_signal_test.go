package auth

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestSignalReloadsTheFilesAtOnce(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		issuer, authenticator := createAuthority(t)
		signals, startedAt := make(chan os.Signal, 1), time.Now()
		go authenticator.RunReloader(t.Context(), signals, slog.New(slog.DiscardHandler))
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			token, err := issuer.IssueToken(name, Rights{Admin: true}, time.Hour)
			requireNoError(t, err)
			requireNoError(t, issuer.Revoke(name))
			signals <- syscall.SIGHUP
			synctest.Wait()
			if _, err := authenticator.Authenticate(nil, token); err == nil {
				t.Fatalf("the token of %s is valid after the signal, %v after the start", name, time.Since(startedAt))
			}
		}
	})
}
