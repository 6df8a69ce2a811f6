package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"
)

const (
	archiveSource, restoreSource = "archive", "restore"
	archiveSampleCount           = 12
)

var (
	archiveTimesPattern = regexp.MustCompile(`acknowledged before (\S+Z), and none begun after (\S+Z)`)
	// earlierMarkerPattern matches the first choice for a time at which a shard was down.
	earlierMarkerPattern = regexp.MustCompile(`no time marker around it.*\n +--as-of (\S+)`)
)

func (a *auditor) getArchivePath() string { return filepath.Join(a.options.outputDirectory, "archive") }

// startContinuousBackup returns once the archive has a full backup, and a time marker after it. stopBackup returns the command's error.
func (a *auditor) startContinuousBackup() (stopBackup func() error, err error) {
	ctx, cancel := context.WithCancel(a.lifetime)
	result := make(chan error, 1)
	go func() {
		_, _, err := runUntilDone(ctx, a.options, "backup", "--continuous", a.getArchivePath(), "--full-interval", "1m")
		if ctx.Err() != nil {
			err = nil
		}
		cancel()
		result <- err
	}()
	stopBackup = func() error { cancel(); return <-result }
	for deadline := time.Now().Add(recoveryTimeout); sleepFor(ctx, 200*time.Millisecond) && time.Now().Before(deadline); {
		output, err := exec.CommandContext(ctx, a.options.binary, "restore", "--check", a.getArchivePath(), "--as-of", "latest").CombinedOutput()
		if err == nil && archiveTimesPattern.Match(output) {
			return stopBackup, nil
		}
	}
	return nil, errors.Join(errors.New("the continuous backup has written no full backup"), stopBackup())
}

// recordArchive records the archive's states at random times of period. It restores the first into a new cluster.
func (a *auditor) recordArchive(period Interval) {
	for index := range archiveSampleCount {
		asOf := period.Start + rand.N(period.End-period.Start)
		asOfFlag := "--as-of=" + a.record.StartTime.Add(asOf).Format(time.RFC3339Nano)
		export := func() (output, messages []byte, _ error) {
			return runUntilDone(a.lifetime, options{binary: a.options.binary}, "export", "--archive", a.getArchivePath(), asOfFlag, "--prefix", a.prefix)
		}
		output, messages, err := export()
		if match := earlierMarkerPattern.FindStringSubmatch(formatError(err)); match != nil {
			asOfFlag = "--as-of=" + match[1]
			output, messages, err = export()
		}
		s := &Snapshots{Source: archiveSource, End: period.End}
		if times := archiveTimesPattern.FindSubmatch(messages); times != nil {
			start, startError := time.Parse(time.RFC3339Nano, string(times[1]))
			end, endError := time.Parse(time.RFC3339Nano, string(times[2]))
			s.Start, s.End = start.Sub(a.record.StartTime), min(end.Sub(a.record.StartTime)+time.Millisecond, asOf)
			err = errors.Join(err, startError, endError)
		} else if err == nil {
			err = fmt.Errorf("%q has no times", messages)
		}
		a.addArchivedState(*s, output, err)
		if index == 0 {
			s.Source = restoreSource
			output, err := a.exportRestoredCluster(asOfFlag)
			a.addArchivedState(*s, output, err)
		}
	}
}

func (a *auditor) addArchivedState(s Snapshots, output []byte, err error) {
	if s.Error = formatError(err); err == nil {
		a.parseExport(&s, output, true)
	}
	a.record.update(func() { a.record.Snapshots = append(a.record.Snapshots, &s) })
}

// exportRestoredCluster restores the archive into one local server, verifies its indexes, and exports it.
func (a *auditor) exportRestoredCluster(asOfFlag string) ([]byte, error) {
	o := options{
		binary: a.options.binary, outputDirectory: filepath.Join(a.options.outputDirectory, "restored"), serverCount: 1,
		skippedParts: []string{"rights"}, devArguments: []string{"--fault-tolerance", "0", "--shards", "16"},
	}
	if err := os.Mkdir(o.outputDirectory, 0o755); err != nil {
		return nil, err
	}
	cluster, err := startLocalCluster(o)
	if err != nil {
		return nil, err
	}
	defer cluster.stopServers()
	o.addresses = cluster.listAddresses()
	err = errors.Join(getError(runQgraph(a.lifetime, o, "restore", a.getArchivePath(), asOfFlag)),
		getError(runQgraph(a.lifetime, o, "verify", "--skip-references")))
	output, exportError := runQgraph(a.lifetime, o, "export", "--prefix", a.prefix)
	return output, errors.Join(err, exportError)
}
