package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// This file writes every kind of metadata with commands, and checks it by its effects. The tests of an upgrade
// and of released data use it with the binaries of two releases.

const (
	fleetMaxAge   = 300 * time.Hour
	fleetMaxBytes = 3 << 30
	invoiceCount  = 3
)

var groupedKeys = []string{"truck/1", "truck/2", "truck/3", "truck/4"}

// fleetSource registers "increment", which returns the new length of an object, and "removed".
const fleetSource = "package fleet\n" + functionImports + `
func increment(tx *qgraph.Tx, key []byte) ([]byte, error) {
	objects, err := tx.GetMany(string(key))
	if err != nil {
		return nil, err
	}
	value := append(objects[0].Value, 'x')
	return value, tx.Put(string(key), value)
}
func init() { function.Register("increment", increment); function.Register("removed", echo) }
`

// fleetAuthority issues the credentials of one cluster. No server's CA file gets a revocation.
type fleetAuthority struct {
	auth.Issuer
	provider *mockProvider
}

func newFleetAuthority(t *testing.T) *fleetAuthority {
	a := &fleetAuthority{auth.Issuer{Directory: t.TempDir()}, startMockProvider(t)}
	requireNoError(t, a.CreateAuthority())
	requireNoError(t, a.IssueClient("operator", auth.Rights{Admin: true}, time.Hour))
	return a
}

// issueServerFlags returns the flags of server for TLS and OpenID Connect.
func (a *fleetAuthority) issueServerFlags(t *testing.T, server *serverProcess) []string {
	requireNoError(t, a.IssueServer(server.name, []string{"127.0.0.1"}, time.Hour))
	return []string{
		"--tls-ca", a.GetTrustPath(), "--tls-cert", a.GetServerPath(server.name),
		"--oidc-issuer", a.provider.URL, "--oidc-audience", providerAudience, "--oidc-groups-claim", "realm.groups",
	}
}

func (a *fleetAuthority) startServer(t *testing.T, server *serverProcess, flags ...string) {
	server.start(t, append(flags, a.issueServerFlags(t, server)...)...)
}

// commandRunner runs the commands of one binary through one server, as the operator unless it has a token.
type commandRunner struct {
	t               *testing.T
	authority       *fleetAuthority
	binary, address string
	token           string
}

func (a *fleetAuthority) newRunner(t *testing.T, binary string, server *serverProcess) commandRunner {
	return commandRunner{t: t, authority: a, binary: binary, address: server.address}
}

// startCluster returns the runner of a new cluster of one server with this release.
func (a *fleetAuthority) startCluster(t *testing.T) commandRunner {
	server := newServerProcesses(t, reserveAddresses(t, 1))[0]
	a.startServer(t, server)
	r := a.newRunner(t, clustertest.BuildBinary(t), server)
	r.mustRun("init", "--shards=5", "--fault-tolerance=0")
	return r
}

func (r commandRunner) withGroup(group string) commandRunner {
	r.token = r.authority.provider.issueToken(r.t, jwt.MapClaims{"realm": map[string]any{"groups": group}})
	return r
}

func (r commandRunner) withName(name string) commandRunner {
	var err error
	r.token, err = r.authority.IssueToken(name, auth.Rights{Read: []string{""}}, time.Hour)
	requireNoError(r.t, err)
	return r
}

func (r commandRunner) listArguments(arguments ...string) []string {
	credential := "--tls-cert=" + r.authority.GetClientPath("operator")
	if r.token != "" {
		credential = "--token=" + r.token
	}
	return slices.Concat(arguments, []string{"--address", r.address, "--tls-ca", r.authority.GetTrustPath(), credential})
}

// run returns the standard output. The error has the command's message.
func (r commandRunner) run(arguments ...string) (string, error) {
	command := exec.CommandContext(newStepContext(r.t), r.binary, r.listArguments(arguments...)...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %q through %s: %w: %s%s", r.binary, arguments, r.address, err, &stderr, output)
	}
	return string(output), err
}

func (r commandRunner) mustRun(arguments ...string) string {
	r.t.Helper()
	output, err := r.run(arguments...)
	requireNoError(r.t, err)
	return output
}

func (r commandRunner) expectOutput(pattern string, arguments ...string) {
	r.t.Helper()
	if output := r.mustRun(arguments...); !regexp.MustCompile(pattern).MatchString(output) {
		r.t.Fatalf("%s %q through %s printed %q, expected %q", r.binary, arguments, r.address, output, pattern)
	}
}

func (r commandRunner) checkFailure(expectedMessage string, arguments ...string) error {
	if _, err := r.run(arguments...); err == nil {
		return fmt.Errorf("%s %q through %s succeeded, expected %q", r.binary, arguments, r.address, expectedMessage)
	} else if !strings.Contains(err.Error(), expectedMessage) {
		return fmt.Errorf("%w; expected %q", err, expectedMessage)
	}
	return nil
}

func (r commandRunner) expectFailure(expectedMessage string, arguments ...string) {
	r.t.Helper()
	requireNoError(r.t, r.checkFailure(expectedMessage, arguments...))
}

// waitForStatus returns the JSON report once the cluster is ready, and has at least the given cluster version.
func (r commandRunner) waitForStatus(clusterVersion uint32) (report gjson.Result) {
	r.t.Helper()
	waitUntil(r.t, func() error {
		text, err := r.run("status", "--json")
		if report = gjson.Parse(text); err == nil && (!report.Get("ready").Bool() || report.Get("cluster_version").Uint() < uint64(clusterVersion)) {
			return fmt.Errorf("expected a ready cluster of version %d:\n%s", clusterVersion, text)
		}
		return err
	})
	return report
}

// changeRevocation runs `certs VERB NAME` on a copy of the authority's CA file.
func (r commandRunner) changeRevocation(verb, name string) error {
	copied := auth.Issuer{Directory: r.t.TempDir()}
	copyPEMFile(r.t, copied.GetTrustPath(), r.authority.GetTrustPath())
	_, err := r.run("certs", verb, name, "--dir", copied.Directory)
	return err
}

// writeReleaseModule is writeUserModule for the library in -release-source.
func writeReleaseModule(t *testing.T, source string) string {
	if *releaseSource == "" {
		t.Fatal("-release-binary needs -release-source, the directory of that release's source")
	}
	return writeModuleWithLibrary(t, *releaseSource, source)
}

// writeFleetMetadata creates one entity of each kind that stays, and one that it deletes again.
func (r commandRunner) writeFleetMetadata() {
	r.mustRun("changes", "enable", fmt.Sprint("--max-age=", fleetMaxAge), fmt.Sprint("--max-size=", fleetMaxBytes>>30, "GiB"))
	r.mustRun("role", "set", "dispatcher", "--group=dispatch", "--read=truck/", "--write=shipment/", "--call=increment")
	r.mustRun("role", "set", "deleted", "--group=former", "--admin")
	r.mustRun("role", "delete", "deleted")
	for _, change := range [][2]string{{"revoke", "carol"}, {"revoke", "dave"}, {"unrevoke", "dave"}} {
		requireNoError(r.t, r.changeRevocation(change[0], change[1]))
	}
	writeModule := writeReleaseModule
	if r.binary == clustertest.BuildBinary(r.t) {
		writeModule = writeUserModule
	}
	r.mustRun("function", "deploy", writeModule(r.t, fleetSource))
	r.mustRun("function", "remove", "removed")
	for _, key := range groupedKeys {
		r.mustRun("put", key, "red", "--group=depot")
	}
	r.mustRun("put", "user/1", `{"email":"ann"}`)
	for _, name := range []string{"email", "dropped"} {
		r.mustRun("index", "create", name, "--prefix=user/", "--field", name, "--unique", "--partitions=2")
		r.mustRun("changes", "consumer", "create", name, "--prefix=invoice/")
	}
	r.mustRun("index", "drop", "dropped")
	r.mustRun("changes", "consumer", "delete", "dropped")
	r.mustRun("put", "user/2", `{"email":"bob"}`)
	for number := range invoiceCount {
		r.mustRun("put", fmt.Sprint("invoice/", number), "unpaid")
	}
	r.expectConsumedInvoice(0)
}

// expectConsumedInvoice acknowledges the next transaction of the consumer.
func (r commandRunner) expectConsumedInvoice(number int) {
	r.t.Helper()
	output := runToFile(r.t, r.binary, r.listArguments("changes", "--consumer=email", "--limit=1", "--json")...)
	if strings.Count(output, "\n") != 1 || !strings.Contains(output, fmt.Sprintf(`"key":"invoice/%d"`, number)) {
		r.t.Fatalf("%s consumed %q through %s, expected only invoice %d", r.binary, output, r.address, number)
	}
}

// waitForFunction waits for a server that has no machine code of the module yet.
func (r commandRunner) waitForFunction() {
	r.t.Helper()
	waitUntil(r.t, func() error { return discardOutput(r.run("call", "increment", "tally", "tally")) })
}

// expectBackedUpMetadata checks the metadata that a backup of each release has.
func (r commandRunner) expectBackedUpMetadata() {
	r.t.Helper()
	r.expectOutput(`^NAME .*\nincrement +1 .* example.com/fleet\n`, "function", "list")
	r.waitForFunction()
	r.expectOutput(`^x+\n$`, "call", "increment", "tally", "tally")
	r.expectFailure("unknown_function", "call", "removed", "tally")
	r.expectOutput(`^user/1\nuser/2\n$`, "scan", "--index=email", "--keys-only")
	r.expectFailure("unique", "put", "user/3", `{"email":"ann"}`)
	r.expectFailure(`"dropped"`, "scan", "--index=dropped")
	r.expectOutput(`^red\n$`, "get", "truck/1")
	shard := regexp.MustCompile(`^shard: \d+\b`).FindString(r.mustRun("locate", groupedKeys[0]))
	for _, key := range groupedKeys[1:] {
		r.expectOutput("^"+shard+`\b`, "locate", key)
	}
}

// expectFleetMetadata checks all that writeFleetMetadata has written, apart from the consumer's cursor.
func (r commandRunner) expectFleetMetadata() {
	r.t.Helper()
	dispatcher := r.withGroup("dispatch")
	waitUntil(r.t, func() error { // a server that has just started may lack the provider's keys, or current rights
		_, err := dispatcher.run("get", "truck/1")
		if _, revokedErr := r.withName("carol").run("get", "truck/1"); revokedErr == nil {
			r.t.Fatalf("%s accepts a revoked token", r.address)
		}
		return err
	})
	dispatcher.mustRun("put", "shipment/1", "coils")
	r.waitForFunction()
	dispatcher.mustRun("call", "increment", "tally", "tally")
	dispatcher.expectFailure("may not write", "put", "truck/1", "blue")
	r.withGroup("former").expectFailure("no role has a group", "get", "truck/1")
	r.expectOutput(`(?m)^dispatcher +"dispatch" `, "role", "list")
	r.withName("carol").expectFailure("is revoked", "get", "truck/1")
	r.withName("dave").mustRun("get", "truck/1")
	r.expectBackedUpMetadata()

	var keys []string
	for line := range strings.Lines(r.mustRun("changes", "--prefix=invoice/", "--json")) {
		keys = append(keys, gjson.Get(line, "changes.0.key").Str)
	}
	if expected := []string{"invoice/0", "invoice/1", "invoice/2"}; !slices.Equal(keys, expected) {
		r.t.Fatalf("the change feed has %q, expected %q", keys, expected)
	}
	if consumers := r.mustRun("changes", "consumer", "list"); !strings.Contains(consumers, "\nemail ") || strings.Contains(consumers, "dropped") {
		r.t.Fatalf("expected the consumer email, and not the deleted one:\n%s", consumers)
	}
}

func (r commandRunner) checkRetention(maxAge time.Duration) error {
	var report struct {
		Changes struct {
			MaxAgeSeconds float64 `json:"max_age_seconds"`
			MaxBytes      uint64  `json:"max_bytes"`
		}
	}
	requireNoError(r.t, json.Unmarshal([]byte(r.mustRun("status", "--json")), &report))
	if report.Changes.MaxAgeSeconds != maxAge.Seconds() || report.Changes.MaxBytes != fleetMaxBytes {
		return fmt.Errorf("the retention is %+v, expected %v and %d bytes", report.Changes, maxAge, fleetMaxBytes)
	}
	return nil
}

// startContinuousBackup returns once the archive has the value that it puts.
func (r commandRunner) startContinuousBackup(archive, value string) (stop func(os.Signal) error) {
	stop = startBackground(r.t, exec.Command(r.binary, r.listArguments("backup", "--continuous", archive)...))
	r.waitUntilArchived(archive, value+" first")
	r.waitUntilArchived(archive, value) // this one is in a file of changes
	return stop
}

// waitUntilArchived puts value under the key "archived".
func (r commandRunner) waitUntilArchived(archive, value string) {
	r.mustRun("put", "archived", value)
	waitUntil(r.t, func() error {
		output, err := exec.CommandContext(newStepContext(r.t), r.binary, "export", "--archive", archive, "--as-of=latest", "--prefix=archived").Output()
		if err == nil && gjson.GetBytes(output, "value").Str != value {
			return fmt.Errorf("the archive %s has %q, expected the value %q", filepath.Base(archive), output, value)
		}
		return err
	})
}
