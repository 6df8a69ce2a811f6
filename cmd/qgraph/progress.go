package main

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
)

// progressLogInterval is the time between progress lines if standard error is not a terminal.
const progressLogInterval = 10 * time.Second

// progressPrinter implements backup.Progress: a bar on a terminal, and otherwise an occasional line.
type progressPrinter struct {
	output     io.Writer
	barOutput  io.Writer // does not escape control characters
	isTerminal bool

	mutex        sync.Mutex
	bar          *progressbar.ProgressBar
	step         string
	count, total int64
	printedAt    time.Time
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	barOutput, isTerminal := getRawOutput(output)
	return &progressPrinter{output: output, barOutput: barOutput, isTerminal: isTerminal}
}

func (p *progressPrinter) Start(step string, total int64) {
	p.finish()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.step, p.count, p.total, p.printedAt = step, 0, total, time.Now(); p.isTerminal && total != 0 {
		p.bar = progressbar.NewOptions64(total, progressbar.OptionSetWriter(p.barOutput), progressbar.OptionSetDescription(step), progressbar.OptionSetSpinnerChangeInterval(0),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionClearOnFinish())
	}
}

func (p *progressPrinter) Advance(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count += int64(count); p.bar != nil {
		_ = p.bar.Add(count) // progress is optional
	} else if time.Since(p.printedAt) >= progressLogInterval {
		line := fmt.Sprintf("%s: %d", p.step, p.count)
		if p.printedAt = time.Now(); p.total > 0 {
			line += fmt.Sprintf(" of %d", p.total)
		}
		_, _ = fmt.Fprintln(p.output, line)
	}
}

func (p *progressPrinter) Report(message string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bar != nil {
		_ = p.bar.Clear()
	}
	_, _ = fmt.Fprintln(p.output, message)
}

// finish removes the bar, and returns the count of its step.
func (p *progressPrinter) finish() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bar != nil {
		_ = p.bar.Finish()
		p.bar = nil
	}
	return p.count
}
