package e2e

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func getSortedExport(t *testing.T, arguments ...string) string {
	t.Helper()
	return strings.Join(slices.Sorted(strings.Lines(expectSuccess(t, append([]string{"export"}, arguments...)...))), "")
}

// startSeaweedFS returns a client of an S3 server with the bucket "backups", and sets the credentials for it.
func startSeaweedFS(t *testing.T) *minio.Client {
	path, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("needs `weed`, the program of SeaweedFS")
	}
	port := reservePorts(t, 4)
	arguments := []string{"server", "-dir", t.TempDir(), "-ip", "127.0.0.1", "-ip.bind", "127.0.0.1", "-s3", "-master.volumeSizeLimitMB", "64", "-master.telemetry=false", "-s3.port.iceberg=0"}
	for index, name := range []string{"master", "volume", "filer", "s3"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", name, port+2*index), fmt.Sprintf("-%s.port.grpc=%d", name, port+2*index+1))
	}
	server := exec.Command(path, arguments...)
	const accessKey, secretKey = "test-access-key", "test-secret-key"
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	server.Dir, server.Env = t.TempDir(), []string{"HOME=" + t.TempDir(), "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey}
	startBackground(t, server)
	address := fmt.Sprint("127.0.0.1:", port+6)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	requireNoError(t, err)
	waitUntil(t, func() error { return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) })
	return client
}

func TestContinuousBackupToADirectory(t *testing.T) {
	directory := t.TempDir()
	testContinuousBackup(t, directory)
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); err == nil && !entry.IsDir() && !strings.HasPrefix(string(content), "age-encryption.org/") {
			t.Errorf("%s is not encrypted", path)
		}
		return err
	}))
}

func TestContinuousBackupToS3(t *testing.T) {
	client := startSeaweedFS(t)
	query := "?region=us-east-1&endpoint=" + client.EndpointURL().String()
	testContinuousBackup(t, "s3://backups/fleet"+query)

	t.Run("file of several parts", func(t *testing.T) {
		store, err := objectstore.Open("s3://backups/large" + query)
		requireNoError(t, err)
		expected, actual := crc32.NewIEEE(), crc32.NewIEEE()
		requireNoError(t, store.Put(t.Context(), "full/a", io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), 129<<20), expected)))
		content, err := store.Open(t.Context(), "full/a")
		requireNoError(t, err)
		defer content.Close()
		if _, err := io.Copy(actual, content); err != nil || actual.Sum32() != expected.Sum32() {
			t.Errorf("got the checksum %x and the error %v, expected %x", actual.Sum32(), err, expected.Sum32())
		}
	})

	t.Run("expiry in a versioned bucket", func(t *testing.T) {
		requireNoError(t, client.EnableVersioning(t.Context(), "backups"))
		startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", "s3://backups/versioned"+query,
			"--full-interval=1s", "--keep=1s", formatAddressFlag(clustertest.Start(t, singleServer))))
		for _, directory := range []string{"full", "changes"} {
			listVersions := func() (keys []string) {
				options := minio.ListObjectsOptions{Prefix: "versioned/" + directory + "/", Recursive: true, WithVersions: true}
				for version := range client.ListObjectsIter(t.Context(), "backups", options) {
					requireNoError(t, version.Err)
					keys = append(keys, version.Key)
				}
				return keys
			}
			var firstKey string
			waitUntil(t, func() error {
				keys := listVersions()
				if len(keys) > 0 && firstKey == "" {
					firstKey = keys[0]
				}
				if len(keys) == 0 || slices.Contains(keys, firstKey) {
					return fmt.Errorf("the bucket has versions of %q, expected some, but none of %q", keys, firstKey)
				}
				return nil
			})
		}
	})
}

func testContinuousBackup(t *testing.T, location string) {
	identity, err := age.GenerateX25519Identity()
	requireNoError(t, err)
	identityPath := filepath.Join(t.TempDir(), "key.txt")
	requireNoError(t, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	source := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 16})
	client, address := connectTo(t, source, 0), "--address="+source.GetAddresses()[0]
	update := func(function func(*qgraph.Tx) error, options ...qgraph.TxOption) {
		requireNoError(t, client.Update(newStepContext(t), function, options...))
	}
	startWriter := func() (stop func(os.Signal) error) {
		return startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", location, "--encrypt-to", identity.Recipient().String(), address))
	}
	asOf := func(at string) []string {
		return []string{"--archive", location, "--identity", identityPath, "--as-of", at}
	}
	// waitForArchive returns a cursor at which the archive has the cluster's current state.
	waitForArchive := func() (at, expected string) {
		expected = getSortedExport(t, address)
		waitUntil(t, func() error {
			stdout, stderr, err := runCommand(t, append([]string{"export"}, asOf("latest")...)...)
			if _, rest, _ := strings.Cut(stderr, "(--as-of "); err == nil && strings.Join(slices.Sorted(strings.Lines(stdout)), "") == expected {
				at, _, _ = strings.Cut(rest, " ")
				return nil
			}
			return fmt.Errorf("the archive has %q: %s", stdout, stderr)
		})
		return at, expected
	}

	update(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Put("depot/1", nil), tx.Add("depot/1", "free", 10), tx.Put("load/1", []byte(`{"n":1}`)), tx.Put("load/2", []byte(`{"n":2}`)))
	})
	stop := startWriter()
	firstTime, firstState := waitForArchive()
	expectSuccess(t, "index", "create", "by-n", "--prefix", "load/", "--field", "n", address)
	update(func(tx *qgraph.Tx) error {
		return errors.Join(tx.Add("depot/1", "free", -3), tx.Delete("load/1"), tx.Put("load/3", []byte(`{"n":0}`)), tx.SetGroup("load/2", "north"))
	}, qgraph.WithIdempotencyKey("once"))
	secondTime, secondState := waitForArchive()
	if text := expectSuccess(t, "status", address); !strings.Contains(text, "consumer backup-") {
		t.Errorf("the status lacks the backup's lag:\n%s", text)
	}
	// The next writer continues where a killed one has ended, and one that is interrupted archives its last commits.
	_ = stop(os.Kill) // reports the signal
	putObject(t, client, "load/2", `{"n":-1}`)
	expectFailure(t, "the archive is encrypted", "backup", "--continuous", location, address)
	stop = startWriter()
	waitForArchive()
	putObject(t, client, "last", "")
	requireNoError(t, stop(os.Interrupt))

	expectSameText(t, getSortedExport(t, asOf("latest")...), getSortedExport(t, address))
	expectSameText(t, getSortedExport(t, asOf(firstTime)...), firstState)
	expectSameText(t, getSortedExport(t, append(asOf(secondTime), "--prefix", "depot/")...), `{"key":"depot/1","value":"","counters":{"free":7}}`+"\n")
	expectFailure(t, "the archive begins at", append([]string{"export"}, asOf("2020-01-01T00:00:00Z")...)...)
	expectFailure(t, "the archive ends at", append([]string{"export"}, asOf(time.Now().Add(time.Hour).Format(time.RFC3339))...)...)
	expectFailure(t, "with its zone", append([]string{"export"}, asOf("14:03")...)...)
	expectFailure(t, "--identity", "export", "--archive", location, "--as-of", "latest")

	target := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 16})
	targetAddress := "--address=" + target.GetAddresses()[0]
	expectSuccess(t, "restore", location, "--identity", identityPath, "--as-of", secondTime, targetAddress)
	expectSameText(t, getSortedExport(t, targetAddress), secondState)
	expectSameText(t, expectSuccess(t, "scan", "--index", "by-n", "--keys-only", targetAddress), "load/3\nload/2\n")
	if shard := fmt.Sprintf("shard: %d\n", keyspace.FindGroupShard(keyspace.HashGroup("north"), 16)); !strings.HasPrefix(expectSuccess(t, "locate", "load/2", targetAddress), shard) {
		t.Errorf("the restored object is not with its group, on %s", shard)
	}
	requireNoError(t, connectTo(t, target, 0).Update(newStepContext(t), func(*qgraph.Tx) error {
		return errors.New("the idempotency key was not restored")
	}, qgraph.WithIdempotencyKey("once")))
	expectFailure(t, "the archive belongs to cluster", "backup", "--continuous", location, "--encrypt-to", identity.Recipient().String(), targetAddress)
}

// Without TLS every principal is "-". The legitimate write follows the archive's last cut before the damage, unless the machine stalls.
func TestRunbookRepairsDamagedObjects(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("needs `jq`")
	}
	local, location := clustertest.Start(t, singleServer), t.TempDir()
	client, address := connectTo(t, local, 0), formatAddressFlag(local)
	waitForArchive := func(value string) {
		waitUntil(t, func() error {
			if stdout, stderr, _ := runCommand(t, "export", "--archive", location, "--as-of=latest"); !strings.Contains(stdout, value) {
				return fmt.Errorf("the archive has %q: %s", stdout, stderr)
			}
			return nil
		})
	}
	const key, deletedKey, binaryKey = "shipment/json/a\\b", "shipment/json/deleted", "shipment/binary"
	expectSuccess(t, "changes", "enable", "--previous-values=shipment/", address)
	requireNoError(t, client.SetSchema(newStepContext(t), "shipment/json/", `{"type": "object", "required": ["name"]}`, qgraph.SchemaOptions{}))
	expectSuccess(t, "index", "create", "names", "--prefix=shipment/json/", "--field=name", "--unique", address)
	putObject(t, client, "shipment/excluded", "outdated") // the feed lacks its next write
	expectSuccess(t, "changes", "enable", "--exclude-prefix=shipment/excluded", address)
	putObject(t, client, "shipment/excluded", "current")
	expectSuccess(t, "changes", "enable", "--previous-values=shipment/", address)
	putObject(t, client, key, `{"name":"first"}`)
	startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", location, address))
	waitForArchive("first")
	waitUntil(t, func() error { // no earlier time than the archive's first marker can be selected
		_, _, err := runCommand(t, "export", "--archive", location, "--as-of", time.Now().Add(-3*time.Second).UTC().Format(time.RFC3339Nano))
		return err
	})
	timeBeforeFeed := "2020-01-01T00:00:00Z"
	expectSuccess(t, "put", key, `{"name":"legitimate"}`, "--ref=truck=truck/1", address)
	putObject(t, client, deletedKey, `{"name":"other"}`)
	putObject(t, client, binaryKey, "\xff")
	putObject(t, client, "shipment/empty", "")
	putObject(t, client, "shipment/absent", "temporary")
	expectSuccess(t, "delete", "shipment/absent", address)
	expected := getSortedExport(t, address)
	damageTime := time.Now().UTC().Format("2006-01-02T15:04:05.000000Z")
	expectSuccess(t, "delete", deletedKey, address)
	for _, damagedKey := range []string{binaryKey, "shipment/empty", "shipment/absent", "shipment/excluded"} {
		putObject(t, client, damagedKey, "wrong")
	}
	putObject(t, client, key, `{"name":"damaged"}`)
	waitForArchive("damaged")

	runRepair := func(time string) (string, error) {
		replacer := strings.NewReplacer("2027-03-01T14:03:20Z", time, "s3://backups/fleet", location, `"pricing"`, `"-"`)
		return runRecipe(t, replacer.Replace(readRecipe(t, "runbook.md", "Repair damaged objects")), t.TempDir(), "QGRAPH_ADDRESS="+local.GetAddresses()[0])
	}
	if output, err := runRepair(timeBeforeFeed); err == nil || !strings.Contains(output, "does not reach back") {
		t.Fatalf("for a time before the feed's first change, the runbook's commands returned %v:\n%s", err, output)
	}
	if output, err := runRepair(damageTime); err != nil {
		t.Fatalf("the runbook's commands returned %v:\n%s", err, output)
	}
	expectSameText(t, getSortedExport(t, "--prefix=shipment/", address), expected)
}
