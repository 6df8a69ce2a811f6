package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// terminateTimeout is how long a server may take to stop before it is killed.
	terminateTimeout = 15 * time.Second
	logTailBytes     = 2000
)

// process is one run of a server.
type process struct {
	handle       *os.Process
	exitExpected atomic.Bool
	exited       chan struct{}
}

// startProcess runs server.Command. handleExit is called if the process ends unexpectedly.
func startProcess(server Server, handleExit func(Server, error)) (*process, error) {
	log, err := os.OpenFile(server.GetLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // the child has its own descriptor
	command := exec.Command(server.Command[0], server.Command[1:]...)
	command.Stdout, command.Stderr = log, log
	// The command alone configures the server, so that a script can run it again.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "QGRAPH_") })
	command.SysProcAttr = newProcessAttributes()
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", server.ID, err)
	}
	p := &process{handle: command.Process, exited: make(chan struct{})}
	server.PID = command.Process.Pid
	go func() {
		_ = command.Wait() // ProcessState describes the exit
		isExpected := p.exitExpected.Load()
		close(p.exited)
		if !isExpected {
			cause := &exec.ExitError{ProcessState: command.ProcessState}
			handleExit(server, fmt.Errorf("server %s (pid %d) ended: %w", server.ID, server.PID, cause))
		}
	}()
	return p, nil
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// stop sends signal, and waits for the process to end. It kills one that takes too long.
func (p *process) stop(signal syscall.Signal) error {
	p.exitExpected.Store(true)
	err := errors.Join(p.handle.Signal(signal), p.handle.Signal(syscall.SIGCONT))
	if err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	select {
	case <-p.exited:
		return nil
	case <-time.After(terminateTimeout):
		_ = p.handle.Kill() // fails only if the process has just ended
		<-p.exited
		return fmt.Errorf("process %d was killed because it did not stop within %s", p.handle.Pid, terminateTimeout)
	}
}

// ReadLogTail returns the last lines of the server's log, or the reason why it cannot be read.
func (s Server) ReadLogTail() string {
	data, err := os.ReadFile(s.GetLogPath())
	if err != nil {
		return err.Error()
	}
	tail := string(data[max(0, len(data)-logTailBytes):])
	if len(data) > logTailBytes {
		_, tail, _ = strings.Cut(tail, "\n")
	}
	return strings.TrimSpace(tail)
}
