package e2e

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// Each testdata/COMMIT.zip has a data directory and a backup that the release of that commit wrote. Since b69ded6 there
// is also testdata/COMMIT-metadata.zip.zst, with a data directory, a backup and an archive that have every kind of metadata.
// To add them: go test ./test/e2e -run TestWriteRelease -release-binary PATH -release-source DIRECTORY -release-commit COMMIT
var (
	releaseBinary  = flag.String("release-binary", "", "the released qgraph for TestWriteReleaseData and TestRollingUpgrade")
	releaseSource  = flag.String("release-source", "", "the directory with the source of -release-binary, for building functions")
	releaseVersion = flag.Uint("release-version", uint(wire.BinaryVersion-1), "the highest cluster version of -release-binary")
	releaseCommit  = flag.String("release-commit", "", "the commit of -release-binary")
)

const (
	releaseTruckCount = 40
	// The step at which each kind of data is written.
	stepInStore, stepInLog, stepUndecided = 1, 2, 3
)

func formatTruckKey(index int) string { return fmt.Sprintf("truck/%02d", index) }

// writeStep changes every step-th truck, on all shards, and replaces the previous step's marker.
func writeStep(t *testing.T, client *qgraph.Client, step int) (isReplayed bool) {
	var stats qgraph.Stats
	requireNoError(t, client.Update(newStepContext(t), func(tx *qgraph.Tx) (err error) {
		for index := 0; index < releaseTruckCount; index += step {
			key := formatTruckKey(index)
			err = errors.Join(err, tx.Put(key, fmt.Append(nil, "step ", step), qgraph.Ref{Label: "depot", Key: fmt.Sprint("depot/", step)}),
				tx.Add(key, "trips", int64(step)))
		}
		return errors.Join(err, tx.Put(fmt.Sprint("latest/", step), nil), tx.Delete(fmt.Sprint("latest/", step-1)))
	}, qgraph.WithIdempotencyKey(fmt.Sprint("step ", step)), qgraph.WithStats(&stats)))
	return stats.Replayed
}

// expectSteps checks that local has exactly the objects and the idempotency keys of the steps up to lastStep.
func expectSteps(t *testing.T, local *devcluster.Cluster, lastStep int) {
	t.Helper()
	client, lines, trips := connect(t, qgraph.Config{Addresses: local.GetAddresses(), DisableDiscovery: true}), map[int]string{}, map[int]int{}
	for step := 1; step <= lastStep; step++ {
		if !writeStep(t, client, step) {
			t.Errorf("the idempotency key of step %d is lost", step)
		}
		for index := 0; index < releaseTruckCount; index += step {
			trips[index] += step
			lines[index] = fmt.Sprintf(`{"key":%q,"value":"step %d","refs":[{"label":"depot","key":"depot/%[2]d"}],"counters":{"trips":%d}}`+"\n", formatTruckKey(index), step, trips[index])
		}
	}
	lines[-1] = fmt.Sprintf(`{"key":"latest/%d","value":"","counters":{}}`+"\n", lastStep)
	actual, expected := slices.Sorted(strings.Lines(expectSuccess(t, "export", formatAddressFlag(local)))), slices.Sorted(maps.Values(lines))
	if !slices.Equal(actual, expected) {
		t.Errorf("export:\n%s\nexpected:\n%s", actual, expected)
	}
}

func newOneServerConfig(directory string) devcluster.Config {
	return devcluster.Config{Directory: directory, ServerCount: 1, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: 4}
}

func TestDataOfEachReleaseOpensWhole(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no archive: %v", err)
	}
	for _, path := range paths {
		archive, err := zip.OpenReader(path)
		requireNoError(t, err)
		directory := t.TempDir()
		requireNoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
		t.Run(path+"/directory", func(t *testing.T) { checkReleaseDirectory(t, directory) })
		t.Run(path+"/backup", func(t *testing.T) {
			local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 5})
			expectSuccess(t, "restore", filepath.Join(directory, "backup"), formatAddressFlag(local))
			expectSteps(t, local, stepInLog)
		})
	}
}

func checkReleaseDirectory(t *testing.T, directory string) {
	config := newOneServerConfig(directory)
	config.BasePort = reservePorts(t, 1)
	config.ServerArguments = []string{fmt.Sprint("--advertise=127.0.0.1:", config.BasePort)}
	local := clustertest.Start(t, config)
	waitForLatestVersion(t, local.GetAddresses()...)
	expectSteps(t, local, stepUndecided)

	layout, err := local.GetCaller().FetchLayout(newStepContext(t), local.GetAddresses()...)
	requireNoError(t, err)
	if fetchAllStatuses(t, layout)[1].Status.Counters["recoveries"] == 0 {
		t.Error("no undecided vote was recovered")
	}
	text, err := os.ReadFile(filepath.Join(directory, "attempt"))
	var attempt qgraph.Attempt
	requireNoError(t, errors.Join(err, attempt.UnmarshalText(text)))
	if committed, err := connectTo(t, local, 0).Resolve(newStepContext(t), attempt); !committed {
		t.Errorf("Resolve(%s) = false, %v; expected the stored commit", text, err)
	}
}

// commitUnacknowledged returns an attempt that changes no object, and whose client gave up before it committed.
func commitUnacknowledged(t *testing.T, local *devcluster.Cluster) qgraph.Attempt {
	client := connectTo(t, local, 0)
	for timeout := 20 * time.Microsecond; timeout < time.Second; timeout += timeout / 8 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err := client.Update(ctx, func(tx *qgraph.Tx) error { return tx.Delete("absent") })
		cancel()
		if pending, ok := errors.AsType[*qgraph.PendingError](err); ok {
			if committed, _ := connectTo(t, local, 0).Resolve(newStepContext(t), pending.Attempt); committed {
				return pending.Attempt
			}
		}
	}
	t.Fatal("no attempt was pending and then committed")
	return qgraph.Attempt{}
}

func TestWriteReleaseData(t *testing.T) {
	if *releaseCommit == "" {
		t.Skip("writes test data; needs -release-binary and -release-commit")
	}
	directory := t.TempDir()
	config := newOneServerConfig(directory)
	config.Binary, config.ServerArguments = *releaseBinary, []string{"--checkpoint-interval=1s"}
	local, err := devcluster.Start(newStepContext(t), config)
	requireNoError(t, err)
	defer func() { _ = local.Stop() }()
	writeStep(t, connectTo(t, local, 0), stepInStore)
	attempt, err := commitUnacknowledged(t, local).MarshalText()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "attempt"), attempt, 0o600)))
	time.Sleep(6 * time.Second) // the floor passes the attempt, and a checkpoint follows
	requireNoError(t, local.Stop())

	config.ServerArguments = []string{"--checkpoint-interval=1h"}
	local, err = devcluster.Start(newStepContext(t), config)
	requireNoError(t, err)
	client := connectTo(t, local, 0)
	writeStep(t, client, stepInLog)
	requireNoError(t, exec.CommandContext(t.Context(), *releaseBinary, "backup", filepath.Join(directory, "backup"), formatAddressFlag(local)).Run())
	writeStep(t, client, stepUndecided)
	requireNoError(t, local.Kill(0)) // before the decisions are synced
	requireNoError(t, errors.Join(os.Remove(filepath.Join(directory, "cluster.json")), os.Remove(local.GetServers()[0].GetLogPath())))

	file, err := os.Create(filepath.Join("testdata", *releaseCommit+".zip"))
	requireNoError(t, err)
	archive := zip.NewWriter(file)
	requireNoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}
