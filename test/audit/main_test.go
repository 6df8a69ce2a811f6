package main

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const modulePath = "github.com/dalmoor-freight/qgraph"

func TestMain(m *testing.M) { clustertest.Main(m, "TestShortRun") }

func TestAuditImportsNoInternalPackage(t *testing.T) {
	imports, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{.Imports}}", "./...").Output()
	imports = bytes.ReplaceAll(imports, []byte(modulePath+"/test/audit/workload"), nil)
	imports = bytes.ReplaceAll(imports, []byte(modulePath+"/function"), nil)
	if err != nil || !strings.Contains(string(imports), modulePath) || strings.Contains(string(imports), modulePath+"/") {
		t.Errorf("imports = %s, error %v; expected only the public packages of %s", imports, err, modulePath)
	}
}

func TestShortRunKeepsEveryPromise(t *testing.T) {
	o := options{
		binary: clustertest.BuildBinary(t), outputDirectory: filepath.Join(t.TempDir(), "output"),
		functionDirectory: "functions", ballastMiB: 2, devArguments: []string{"--shards", "64"},
		serverCount: 7, rate: 200, workerCount: 96, duration: 15 * time.Second, faultDuration: 2 * time.Second, stallLimit: 10 * time.Second,
	}
	if _, err := runAudit(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	record, err := readRecord(filepath.Join(o.outputDirectory, "record.json"))
	if err != nil {
		t.Fatal(err)
	}
	report := checkRecord(record, o.stallLimit)
	report.printSummary(t.Output())
	if len(report.violations) > 0 || len(record.Faults) == 0 {
		t.Fatal("expected faults and no violation")
	}
	for _, p := range []promise{promiseDurable, promiseDeployed, promiseRights, promiseCatchUp, promiseLive, promiseUnique, promiseFeed, promiseArchive} {
		if report.checkCount[p] == 0 {
			t.Errorf("%q was never checked", p)
		}
	}

	// Every write is read at the end or overwritten, so withdrawing any one acknowledgement must be noticed.
	for _, transaction := range record.Transactions {
		if transaction.Outcome == outcomeCommitted && len(transaction.Writes) > 0 {
			transaction.Outcome = outcomeRefused
			break
		}
	}
	if len(checkRecord(record, o.stallLimit).violations[promiseOneOutcome]) == 0 {
		t.Error("a visible write that was reported as refused is no violation")
	}
}
