package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// A shard's low watermark follows its commits, such as the deployment's or the revocation's, and then refuses a waiting
// call whatever its rights. So the calls start after a pause, and wait on keys of several shards.
func TestWaitingCallOfARevokedTokenDoesNotCommit(t *testing.T) {
	const keyCount = 8
	c := startSecuredCluster(t)
	c.deployCallFunctions(t)
	writer, clients := c.connectAs(t, "writer", auth.Rights{Write: []string{""}}), map[string]*qgraph.Client{}
	for _, name := range []string{"revoked", "valid"} {
		clients[name] = c.connectAs(t, name, auth.Rights{Call: []string{"*"}})
		expectResult(t, clients[name], name, "get-caller", name)
	}
	time.Sleep(2 * auth.RecheckInterval)
	startCall := func(name, key string) chan error {
		result := make(chan error, 1)
		go func() {
			_, err := clients[name].Call(newStepContext(t), "consume", key, []byte(key))
			result <- err
		}()
		return result
	}
	validResult, revokedResults := startCall("valid", "valid"), map[string]chan error{}
	for index := range keyCount {
		key := fmt.Sprint("revoked/", index)
		revokedResults[key] = startCall("revoked", key)
	}
	time.Sleep(auth.RecheckInterval / 4) // for the calls to reach their Wait
	expectSuccess(t, c.buildCertsCommand("revoke", "revoked", 0)...)
	for _, result := range revokedResults {
		if err := <-result; err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a call of the revoked token returned %v, expected the server to end it", err)
		}
	}
	time.Sleep(auth.RecheckInterval) // a call may act on rights of this age
	for key := range revokedResults {
		putObject(t, writer, key, "value")
	}
	putObject(t, writer, "valid", "value")
	requireNoError(t, <-validResult)
	time.Sleep(auth.RecheckInterval / 2) // for a rerun of the other calls
	if getObjects(t, writer, "valid")[0].Exists {
		t.Error("the call of the valid token has not deleted its object")
	}
	for key := range revokedResults {
		if !getObjects(t, writer, key)[0].Exists {
			t.Errorf("a call of the revoked token has deleted %s", key)
		}
	}
}
