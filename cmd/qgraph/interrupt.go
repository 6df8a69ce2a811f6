package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
)

// closedPipeStatus is the exit status that a shell reports for SIGPIPE.
const closedPipeStatus = 128 + int(syscall.SIGPIPE)

// captureInterrupts returns a context that ends at the first signal, so that a command removes its temporary files and
// releases what it holds on the servers. A second signal ends the process.
func captureInterrupts(isServer bool) context.Context {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !isServer && !signal.Ignored(syscall.SIGHUP) { // nohup ignores it
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, stop)
	// A write to a closed pipe now fails, instead of ending the process. Sockets cause the signal too, so it is dropped.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return ctx
}

// pipeWriter ends a command once the reader of its output has gone, whether or not the command checks its writes.
type pipeWriter struct {
	io.Writer
	cancel context.CancelCauseFunc
}

func (w pipeWriter) Write(data []byte) (int, error) {
	byteCount, err := w.Writer.Write(data)
	if errors.Is(err, syscall.EPIPE) {
		w.cancel(syscall.EPIPE)
	}
	return byteCount, err
}

// interruptibleWriter fails a blocked Write when ctx ends, as it would block for as long as a pager is open.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	if w.ctx.Err() != nil {
		return 0, context.Cause(w.ctx)
	}
	data, result := slices.Clone(data), make(chan error, 1) // the write may outlast this call
	go func() {
		_, err := w.output.Write(data)
		result <- err
	}()
	select {
	case err := <-result:
		if err != nil {
			return 0, err
		}
		return len(data), nil
	case <-w.ctx.Done():
		return 0, context.Cause(w.ctx)
	}
}

// newInterruptibleReader returns input, whose blocked Read fails when ctx ends.
func newInterruptibleReader(ctx context.Context, input io.Reader) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return reader
}
