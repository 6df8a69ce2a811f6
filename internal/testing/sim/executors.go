package sim

import "time"

// ShouldRunInParallel implements node.Environment.
func (p *process) ShouldRunInParallel() bool { return p.executorCount > 1 }

// StartParallelWork implements node.Environment. Each task runs at once or at a time of its own.
func (p *process) StartParallelWork(taskCount int, task func(index int)) {
	s := p.simulation
	first := int(s.now % time.Duration(taskCount))
	for offset := range taskCount {
		p.parallelTasks = append(p.parallelTasks, func() { task((first + offset) % taskCount) })
	}
	for range taskCount {
		s.runAfter(s.random.drawDuration(0, s.config.flushDelay), func() { p.handleInput(localSource, p.runParallelTask) })
	}
	if s.random.drawBool(0.5) {
		p.runParallelTask()
	}
}

func (p *process) runParallelTask() {
	if len(p.parallelTasks) > 0 {
		task := p.parallelTasks[0]
		p.parallelTasks = p.parallelTasks[1:]
		task()
	}
}

// WaitForParallelWork implements node.Environment.
func (p *process) WaitForParallelWork() {
	for len(p.parallelTasks) > 0 {
		p.runParallelTask()
	}
}
