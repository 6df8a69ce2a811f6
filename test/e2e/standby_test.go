package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func (r commandRunner) waitForStandbyCursor() {
	r.t.Helper()
	waitUntil(r.t, func() error {
		text, err := r.run("status", "--json")
		if err == nil && gjson.Get(text, "role.standby.cursor").Str == "" {
			return fmt.Errorf("expected a seeded standby:\n%s", text)
		}
		return err
	})
}

// expectPromotedMetadata checks the schema and what writeFleetMetadata has written, apart from the feed and its consumer.
func (r commandRunner) expectPromotedMetadata() {
	r.t.Helper()
	r.expectBackedUpMetadata()
	r.expectFailure("schema", "put", "user/4", "{}")
	r.withGroup("dispatch").mustRun("put", "shipment/1", "coils")
	r.withGroup("dispatch").expectFailure("may not write", "put", "truck/1", "blue")
	r.withGroup("former").expectFailure("no role has a group", "get", "truck/1")
	r.withName("carol").expectFailure("is revoked", "get", "truck/1")
	r.withName("dave").mustRun("get", "truck/1")
	r.expectFailure(`object "shipment/typed/1" violates the schema`, "call", "increment", "shipment/typed/1", "shipment/typed/1")
	requireNoError(r.t, r.checkRetention(fleetMaxAge))
}

func TestStandbyHasEveryKindOfMetadata(t *testing.T) {
	authority := newFleetAuthority(t)
	primary, followed, seeded := authority.startCluster(t), authority.startCluster(t), authority.startCluster(t)
	startStandby := func(standby commandRunner) {
		standby.mustRun("standby", "init", "--primary", primary.address)
		startBackground(t, exec.Command(standby.binary, standby.listArguments("standby", "follow")...))
		standby.waitForStandbyCursor()
	}
	followed.mustRun("role", "set", "local", "--group=former", "--admin")
	startStandby(followed)
	followed.expectFailure("send this change to the primary", "role", "set", "local", "--group=former", "--admin")
	primary.writeFleetMetadata()
	schemaPath := filepath.Join(t.TempDir(), "schema.json")
	requireNoError(t, os.WriteFile(schemaPath, []byte(`{"required": ["email"]}`), 0o600))
	primary.mustRun("schema", "set", "user/", schemaPath)
	primary.mustRun("schema", "set", "shipment/typed/", writeWeightSchema(t))
	primary.expectFailure("is not empty", "standby", "init", "--primary", seeded.address)
	primary.expectFailure("is no primary", "standby", "init", "--primary", followed.address)

	primary.expectConsumedInvoice(1)
	primary.expectConsumedInvoice(2)
	promote := func(standby commandRunner) {
		waitUntil(t, func() error { return discardOutput(standby.run("cluster", "promote")) }) // its indexes may not be built yet
	}
	promote(followed)
	followed.expectPromotedMetadata()
	followed.mustRun("put", "invoice/3", "unpaid")
	followed.expectConsumedInvoice(3)
	promote(primary)
	primary.expectPromotedMetadata()
	primary.mustRun("put", "invoice/4", "unpaid")
	primary.expectConsumedInvoice(4)

	seeded.mustRun("standby", "init", "--primary", primary.address)
	seeded.expectFailure("not seeded yet", "cluster", "promote", "--accept-loss")
	startStandby(seeded)
	seeded.mustRun("cluster", "promote", "--accept-loss")
	seeded.expectPromotedMetadata()
	seeded.expectOutput(`^NAME.*\nemail .*expired.*\n$`, "changes", "consumer", "list")
	waitUntil(t, func() error { return primary.checkFailure("is fenced", "get", "truck/1") })

	// The operator returns to the former primary, which fences the other cluster in turn.
	primary.expectFailure("--accept-loss", "cluster", "promote")
	primary.mustRun("cluster", "promote", "--accept-loss")
	primary.expectOutput(`^red\n$`, "get", "truck/1")
	waitUntil(t, func() error { return seeded.checkFailure("is fenced", "get", "truck/1") })
}

func TestRevokedAdministratorCannotPromoteAFencedCluster(t *testing.T) {
	authority := newFleetAuthority(t)
	former, successor := authority.startCluster(t), authority.startCluster(t)
	successor.mustRun("standby", "init", "--primary", former.address)
	stopFollower := startBackground(t, exec.Command(successor.binary, successor.listArguments("standby", "follow")...))
	successor.waitForStandbyCursor()
	requireNoError(t, stopFollower(syscall.SIGTERM))
	successor.mustRun("cluster", "promote")

	revoked := former
	var err error
	revoked.token, err = authority.IssueToken("erin", auth.Rights{Admin: true}, time.Hour)
	requireNoError(t, err)
	revoked.mustRun("status")
	requireNoError(t, successor.changeRevocation("revoke", "erin"))
	knownbug.ExpectFailure(t, revoked.checkFailure("is revoked", "cluster", "promote", "--accept-loss"))
}
