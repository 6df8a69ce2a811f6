package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// readRecipe returns the first shell script after heading in a page of the manual.
func readRecipe(t *testing.T, page, heading string) string {
	content, err := os.ReadFile("../../docs/" + page)
	requireNoError(t, err)
	return regexp.MustCompile("(?s)### " + heading + ".*?```sh\n(.*?)```").FindStringSubmatch(string(content))[1]
}

func runRecipe(t *testing.T, commands, directory string, environment ...string) (output string, _ error) {
	shell := exec.CommandContext(newStepContext(t), "sh", "-ec", `qgraph() { "$0" "$@"; }`+"\n"+commands, clustertest.BuildBinary(t))
	shell.Dir, shell.Env = directory, append(os.Environ(), environment...)
	combined, err := shell.CombinedOutput()
	return string(combined), err
}

func TestRecipeSetsOnlyTheFailingBatchAside(t *testing.T) {
	const transactionCount = 40
	const handler = "#!/bin/sh\nbatch=$(cat)\ncase \"$batch\" in *poison*) exit 1;; esac\necho \"$batch\" > \"$(mktemp sent.XXXXXX)\"\n"
	local := clustertest.Start(t, singleServer)
	client, address := connectTo(t, local, 0), formatAddressFlag(local)
	expectSuccess(t, "changes", "enable", address)
	for _, kind := range []string{"--partitions=1", "--partitions=4", "--shared"} {
		directory := t.TempDir()
		requireNoError(t, os.WriteFile(filepath.Join(directory, "send-invoices"), []byte(handler), 0o700))
		expectSuccess(t, "changes", "consumer", "create", "billing", "--prefix=invoice/", kind, address)
		for number := range transactionCount {
			putObject(t, client, fmt.Sprint("invoice/", number), "valid")
		}
		putObject(t, client, "invoice/last", "poison")
		for range 2 { // the second run must find nothing
			if output, err := runRecipe(t, readRecipe(t, "changes.md", "Set a failing batch aside"), directory, "QGRAPH_ADDRESS="+local.GetAddresses()[0]); err != nil {
				t.Fatalf("with %s, the recipe returned %v:\n%s", kind, err, output)
			}
		}
		output, err := runRecipe(t, `grep -c poison failed.*; find . -name '[fs]*.*' -exec cat {} + | jq -r '.changes[].key' | sort -u | wc -l`, directory)
		if expected := fmt.Sprint("1 ", transactionCount+1); err != nil || strings.Join(strings.Fields(output), " ") != expected {
			t.Errorf("with %s, the counts of saved poison and of all keys are %q, with the error %v; expected %s", kind, output, err, expected)
		}
		expectSuccess(t, "changes", "consumer", "delete", "billing", address)
	}
}

func TestRepairNamesAnObjectThatItsDamageMadeExpire(t *testing.T) {
	c, location := startTLSCluster(t), t.TempDir()
	issuer := c.GetIssuer()
	expectSuccess(t, c.addAdminFlags("changes", "enable")...)
	expectSuccess(t, c.addAdminFlags("index", "create", "ends", "--prefix=shipment/", "--field=end:time", "--expire-after=0s")...)
	pricing := connect(t, c.newClientConfig(0, strings.TrimSpace(expectSuccess(t, "certs", "token", "pricing", "--dir", issuer.Directory, "--write="))))
	putObject(t, pricing, "shipment/1", `{"end":"2999-01-01"}`)
	startBackground(t, exec.Command(clustertest.BuildBinary(t), c.addAdminFlags("backup", "--continuous", location)...))
	var damageTime string
	waitUntil(t, func() error {
		damageTime = time.Now().Add(-3 * time.Second).UTC().Format("2006-01-02T15:04:05.000000Z")
		_, _, err := runCommand(t, "export", "--archive", location, "--as-of", damageTime)
		return err
	})
	putObject(t, pricing, "shipment/1", `{"end":"2001-01-01"}`)
	waitUntil(t, func() error {
		return pricing.View(newStepContext(t), func(tx *qgraph.Tx) error {
			if _, err := tx.Get("shipment/1"); !errors.Is(err, qgraph.ErrNotFound) {
				return errors.Join(errors.New("the object has not expired"), err)
			}
			return nil
		})
	})
	commands := strings.NewReplacer("2027-03-01T14:03:20Z", damageTime, "s3://backups/fleet", location).Replace(readRecipe(t, "runbook.md", "Repair damaged objects"))
	output, err := runRecipe(t, commands, t.TempDir(),
		"QGRAPH_ADDRESS="+c.GetAddresses()[0], "QGRAPH_TLS_CA="+issuer.GetTrustPath(), "QGRAPH_TLS_CERT="+issuer.GetClientPath(devcluster.AdminName))
	if err != nil || !strings.Contains(output, "not repaired: shipment/1") {
		t.Errorf("the runbook's commands returned %v, expected them to name shipment/1:\n%s", err, output)
	}
}
