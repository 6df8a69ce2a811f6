package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// processGroup is the server processes of one peer.
type processGroup struct {
	cpus       string
	directory  string
	credential *syscall.Credential // nil: the current user
	stopSignal syscall.Signal
	commands   []*exec.Cmd
}

func (g *processGroup) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"-c", g.cpus}, arguments...)...)
	command.Dir = g.directory
	command.SysProcAttr = &syscall.SysProcAttr{Credential: g.credential, Setpgid: true}
	return command
}

// runTool runs a program to completion.
func (g *processGroup) runTool(ctx context.Context, arguments ...string) error {
	if output, err := g.newCommand(ctx, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", arguments[0], err, output)
	}
	return nil
}

// startServer starts a program that runs until stopServers.
func (g *processGroup) startServer(arguments ...string) error {
	log, err := os.Create(filepath.Join(g.directory, fmt.Sprintf("member%d.log", len(g.commands))))
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	command := g.newCommand(context.Background(), arguments...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	g.commands = append(g.commands, command)
	return nil
}

func (g *processGroup) stopServers() {
	for _, command := range g.commands {
		_ = command.Process.Signal(g.stopSignal) // fails only if the process has exited
		_ = command.Wait()                       // reports the signal
	}
}

// readCPUTime returns the CPU time of the servers and all their children, exited ones included.
func (g *processGroup) readCPUTime() (time.Duration, error) {
	const tickDuration = 10 * time.Millisecond // USER_HZ
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	var ticks int
	for _, process := range processes {
		stat, err := process.Stat()
		isMember := func(command *exec.Cmd) bool {
			return command.Process.Pid == stat.PID || command.Process.Pid == stat.PPID
		}
		if err == nil && slices.ContainsFunc(g.commands, isMember) {
			ticks += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return time.Duration(ticks) * tickDuration, nil
}

// retryUntilSuccess calls check until it returns nil, for at most a minute.
func retryUntilSuccess(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
