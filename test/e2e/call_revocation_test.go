package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

func TestWaitingCallOfARevokedTokenDoesNotCommit(t *testing.T) {
	c := startSecuredCluster(t)
	c.deployCallFunctions(t)
	writer, results := c.connectAs(t, "writer", auth.Rights{Write: []string{""}}), map[string]chan error{}
	for _, name := range []string{"revoked", "valid"} {
		client, result := c.connectAs(t, name, auth.Rights{Call: []string{"*"}}), make(chan error, 1)
		expectResult(t, client, name, "get-caller", name)
		results[name] = result
		go func() {
			_, err := client.Call(newStepContext(t), "consume", name, []byte(name))
			result <- err
		}()
	}
	time.Sleep(auth.RecheckInterval / 4) // for both calls to reach their Wait
	expectSuccess(t, c.buildCertsCommand("revoke", "revoked", 0)...)
	if err := <-results["revoked"]; err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the call of the revoked token returned %v, expected the server to end it", err)
	}
	time.Sleep(auth.RecheckInterval) // a call may act on rights of this age
	putObject(t, writer, "revoked", "value")
	putObject(t, writer, "valid", "value")
	requireNoError(t, <-results["valid"])
	time.Sleep(auth.RecheckInterval / 2) // for a rerun of the other call
	if objects := getObjects(t, writer, "revoked", "valid"); !objects[0].Exists || objects[1].Exists {
		t.Errorf("the objects are %v, expected that only the valid token's call has deleted its own", objects)
	}
}
