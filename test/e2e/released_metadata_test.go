package e2e

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

const metadataFixtureSuffix = "-metadata.zip.zst"

// forEachMetadataFixture calls check with a directory that has "s1", "backup" and "archive".
func forEachMetadataFixture(t *testing.T, check func(t *testing.T, directory string)) {
	paths, err := filepath.Glob("testdata/*" + metadataFixtureSuffix)
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no file that ends in %s: %v", metadataFixtureSuffix, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			compressed, err := os.ReadFile(path)
			requireNoError(t, err)
			content, err := zstd.DecodeTo(nil, compressed)
			requireNoError(t, err)
			files, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
			requireNoError(t, err)
			directory := t.TempDir()
			requireNoError(t, os.CopyFS(directory, files))
			check(t, directory)
		})
	}
}

func TestDataOfEachReleaseOpensWithItsMetadata(t *testing.T) {
	forEachMetadataFixture(t, func(t *testing.T, directory string) {
		authority, server := newFleetAuthority(t), newServerProcesses(t, reserveAddresses(t, 1))[0]
		server.dataDirectory = filepath.Join(directory, "s1")
		r := authority.newRunner(t, clustertest.BuildBinary(t), server)
		for invoice := 1; invoice < invoiceCount; invoice++ { // the second start finds migrated data
			authority.startServer(t, server, "--advertise", server.address)
			r.waitForStatus(wire.BinaryVersion)
			r.expectFleetMetadata()
			requireNoError(t, r.checkRetention(fleetMaxAge))
			r.expectConsumedInvoice(invoice)
			r.mustRun("verify")
			requireNoError(t, server.stop(syscall.SIGTERM))
		}
	})
}

func TestDataOfEachReleaseRestoresWithItsMetadata(t *testing.T) {
	forEachMetadataFixture(t, func(t *testing.T, directory string) {
		for name, flags := range map[string][]string{"backup": nil, "archive": {"--as-of=latest"}} {
			t.Run(name, func(t *testing.T) {
				r := newFleetAuthority(t).startCluster(t)
				r.mustRun(append([]string{"restore", filepath.Join(directory, name)}, flags...)...)
				r.expectBackedUpMetadata()
				r.expectOutput(`^last\n$`, "get", "archived")
				r.mustRun("verify")
			})
		}
	})
}

func TestWriteReleaseMetadata(t *testing.T) {
	if *releaseCommit == "" {
		t.Skip("writes test data; needs -release-binary, -release-source and -release-commit")
	}
	directory, authority, server := t.TempDir(), newFleetAuthority(t), newServerProcesses(t, reserveAddresses(t, 1))[0]
	server.binary, server.dataDirectory = *releaseBinary, filepath.Join(directory, "s1")
	authority.startServer(t, server)
	r, archive := authority.newRunner(t, *releaseBinary, server), filepath.Join(directory, "archive")
	r.mustRun("init", "--shards=4", "--fault-tolerance=0")
	r.writeFleetMetadata()
	requireNoError(t, server.stop(syscall.SIGTERM)) // the changes so far are in the store, and later ones only in the log
	authority.startServer(t, server, "--checkpoint-interval=1h")
	r.waitForStatus(wire.Version2)
	requireNoError(t, r.startContinuousBackup(archive, "last")(os.Interrupt))
	r.mustRun("backup", filepath.Join(directory, "backup"))
	r.expectFleetMetadata()
	serverProcesses{server}.kill()
	machineCode, err := filepath.Glob(filepath.Join(server.dataDirectory, "functions", "*.code")) // a cache for one kind of processor
	requireNoError(t, err)
	for _, path := range machineCode {
		requireNoError(t, os.RemoveAll(path))
	}

	// The files are compressed together, because several have the same module.
	file, err := os.Create(filepath.Join("testdata", *releaseCommit+metadataFixtureSuffix))
	requireNoError(t, err)
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	requireNoError(t, err)
	files := zip.NewWriter(compressor)
	files.RegisterCompressor(zip.Deflate, func(output io.Writer) (io.WriteCloser, error) { return flate.NewWriter(output, flate.NoCompression) })
	requireNoError(t, errors.Join(files.AddFS(os.DirFS(directory)), files.Close(), compressor.Close(), file.Close()))
}
