package scheduler

import (
	"container/heap"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// maxCharge bounds the charge for one task, so that no task delays the others for more than a few seconds.
const maxCharge = 400 * time.Millisecond

// Task is a unit of background work.
type Task struct {
	Cost  time.Duration
	Start func()
	// EndsTransaction makes the task precede those of its flow that do not, so that its reads stay current.
	EndsTransaction bool
	// DelaysRepair marks a commit on a shard with a replica on a server that needs repair.
	DelaysRepair bool
	// CommitBytes is the size of a commit, for which Start calls AddCommitBytes. It is 0 for other work.
	CommitBytes int
	// Drop is called instead of Start once Deadline has passed. A Deadline of 0 never passes.
	Deadline time.Duration
	Drop     func()
}

// Flow is the background work of one client or job. Its tasks start in order, and flows get equal shares of cost.
type Flow struct {
	scheduler *Scheduler
	tasks     []Task
	// virtualTime grows by the cost of each task. The flow with the lowest is served next.
	virtualTime time.Duration
}

// Scheduler is the scheduler of one server.
type Scheduler struct {
	// Repair is the flow of transfers and catch-up, Placement that of moves, and Inspection that of backups,
	// digests and scrubbing.
	Repair, Placement, Inspection Flow
	// LargeCost is the package's constant, unless a test has lowered it.
	LargeCost time.Duration
	// CommitBytes bounds the large commits in progress of which one server is a replica (commit_memory.go).
	CommitBytes int
	// UnsyncedLogBytes is the size of the log's buffer. A leader refuses writes while that is full.
	UnsyncedLogBytes int

	now         time.Duration
	clusterTime uint64
	waiting     flowHeap // the flows that have tasks
	virtualTime time.Duration
	spentBudget time.Duration // compare rateController.budget
	totalCost   time.Duration
	fanOuts     []*FanOut

	rate    rateController
	limiter limiter
	gate    gate
	calls   callMeter
	peers   peerTable
	repair  repairState
	memory  commitMemory
	usage   usageTable
}

// New returns a Scheduler without work.
func New() *Scheduler {
	s := &Scheduler{LargeCost: workcost.LargeCost, rate: newRateController(), limiter: newLimiter()}
	s.gate.limit = maxRequestsPerFlush
	s.Repair.scheduler, s.Placement.scheduler, s.Inspection.scheduler = s, s, s
	return s
}

// Submit starts task, now or later.
func (f *Flow) Submit(task Task) {
	s := f.scheduler
	if len(s.waiting) == 0 && s.canStartTask() && !s.isPaced(task) && f.reserveMemory(task) {
		f.startTask(task)
		return
	}
	index := len(f.tasks)
	for task.EndsTransaction && index > 0 && !f.tasks[index-1].EndsTransaction {
		index--
	}
	if f.tasks = slices.Insert(f.tasks, index, task); len(f.tasks) == 1 {
		heap.Push(&s.waiting, waitingFlow{f, max(f.virtualTime, s.virtualTime)})
	}
}

// FinishCopy reports what a task of SubmitCopy has read.
type FinishCopy func(itemCount, byteCount int)

// SubmitCopy is Submit for reading a page of items from storage, whose size is known only afterwards.
func (f *Flow) SubmitCopy(start func(FinishCopy)) {
	const minPageCost = 200 * time.Microsecond
	f.Submit(Task{Cost: minPageCost, Start: func() {
		start(func(itemCount, byteCount int) { f.Charge(workcost.EstimateCopyCost(itemCount, byteCount)) })
	}})
}

// IsIdle and Spend replace Submit for a job that polls. It may run while its flow is idle, and then spends the cost.
func (f *Flow) IsIdle() bool { return len(f.tasks) == 0 }

// Spend keeps f from being idle until a task of the given cost would have started.
func (f *Flow) Spend(cost time.Duration) { f.Submit(Task{Cost: cost, Start: func() {}}) }

func (f *Flow) startTask(task Task) {
	if task.DelaysRepair {
		f.scheduler.chargeBulkWrite(task.Cost)
	}
	f.Charge(task.Cost)
	task.Start()
}

// Charge adds cost that was not known when a task started.
func (f *Flow) Charge(cost time.Duration) {
	s := f.scheduler
	f.virtualTime = max(f.virtualTime, s.virtualTime) + cost
	if s.totalCost += cost; s.rate.isLimited {
		s.spentBudget = max(s.spentBudget, s.rate.previousBudget) + min(cost, maxCharge)
		s.rate.chargedAt = s.now
	}
}

// AddRunningCost reports the start of a background request or, with a negative cost, its end.
func (s *Scheduler) AddRunningCost(cost time.Duration) {
	l := &s.limiter
	l.backgroundCost += cost
	l.window.topBackgroundCost = max(l.window.topBackgroundCost, l.backgroundCost)
}

// HasWork reports whether background work waits for a later call of Run.
func (s *Scheduler) HasWork() bool { return len(s.waiting)+len(s.fanOuts) > 0 }

func (s *Scheduler) hasBudget() bool { return !s.rate.isLimited || s.spentBudget < s.rate.budget }

func (s *Scheduler) canStartTask() bool {
	return s.hasBudget() && s.limiter.backgroundCost < s.limiter.backgroundLimit
}

// Run starts the work that is due. It is called once per flush, before the flush's requests.
func (s *Scheduler) Run(now time.Duration, clusterTime uint64) {
	elapsed := now - s.now
	s.now, s.clusterTime = now, clusterTime
	s.limiter.recordIteration(elapsed)
	s.calls.recordIteration(elapsed)
	s.rate.advance(elapsed, clusterTime)
	s.gate.beginFlush(elapsed)
	s.runFanOuts()
	s.startWaitingTasks()
	if len(s.fanOuts) > 0 || len(s.waiting) > 0 && !s.hasBudget() {
		s.rate.chargedAt, s.rate.exhaustedAt = now, now
	}
}

func (s *Scheduler) startWaitingTasks() {
	var paced []waitingFlow
	s.cancelUnusedReservation()
	if s.memory.isRequestingTurn = false; len(s.waiting) == 0 {
		s.memory.turnRequestedAt = 0
	}
	for len(s.waiting) > 0 && s.canStartTask() {
		next := heap.Pop(&s.waiting).(waitingFlow)
		f, task := next.flow, next.flow.tasks[0]
		if s.isPaced(task) || !f.reserveMemory(task) {
			paced = append(paced, next)
			continue
		}
		s.virtualTime = max(s.virtualTime, next.virtualTime)
		if f.tasks = fifo.RemoveAt(f.tasks, 0); len(f.tasks) > 0 {
			heap.Push(&s.waiting, waitingFlow{f, max(f.virtualTime, s.virtualTime) + task.Cost})
		}
		f.startTask(task)
	}
	for _, waiting := range paced {
		heap.Push(&s.waiting, waiting)
	}
}

// Tick runs the timers. syncLatency is that of the server's log.
func (s *Scheduler) Tick(syncLatency time.Duration) {
	s.rate.updateSlowdown(s.now)
	s.rate.adjust(s.now, s.peers.computeClusterSlowdown(s.now, s.rate.slowdown))
	s.limiter.adjust(s.now, s.gate.getWait(), syncLatency)
	s.calls.syncLatency.Store(int64(syncLatency))
	s.usage.advance(s.now)
	s.dropOverdueTasks()
}

func (s *Scheduler) dropOverdueTasks() {
	var overdue []Task
	flows := s.waiting[:0]
	for _, waiting := range s.waiting {
		f := waiting.flow
		kept := f.tasks[:0]
		for _, task := range f.tasks {
			if task.Deadline != 0 && s.now >= task.Deadline {
				overdue = append(overdue, task)
			} else {
				kept = append(kept, task)
			}
		}
		clear(f.tasks[len(kept):])
		if f.tasks = kept; len(kept) > 0 {
			flows = append(flows, waiting)
		}
	}
	s.waiting = flows
	heap.Init(&s.waiting)
	for _, task := range overdue {
		task.Drop()
	}
}

// RecordCommit reports the result of a foreground commit. It ignores one that has met a failed server.
func (s *Scheduler) RecordCommit(latency time.Duration, failure *wire.Failure) {
	if failure == nil {
		s.rate.recordLatency(commitLatency, latency)
	}
	s.RecordBulkWrite(latency, failure)
}

// RecordBulkWrite is RecordCommit for a commit that affects the clients' limits, but not the rate of background work.
func (s *Scheduler) RecordBulkWrite(latency time.Duration, failure *wire.Failure) {
	if isConflict := failure.IsConflict(); failure == nil || isConflict {
		s.limiter.recordCommit(latency, isConflict && len(failure.Redirects) == 0)
	}
}

// RecordViewRequest reports the latency of a view's successful foreground read or validation. A server that only passes
// them on has no other sign that their leaders are overloaded.
func (s *Scheduler) RecordViewRequest(latency time.Duration) { s.limiter.recordRequest(latency) }

// RecordValidation reports the latency of a successful foreground validation, scan or traversal.
func (s *Scheduler) RecordValidation(latency time.Duration) {
	s.rate.recordLatency(validationLatency, latency)
}

// AddStatus adds the scheduler's gauges and the load by principal to status.
func (s *Scheduler) AddStatus(status *wire.NodeStatus) {
	taskCount := 0
	for _, waiting := range s.waiting {
		taskCount += len(waiting.flow.tasks)
	}
	status.Counters["background_cost_microseconds"] = uint64(s.totalCost.Microseconds())
	status.Gauges["background_tasks_waiting"] = uint64(taskCount)
	status.Gauges["large_commit_bytes"] = uint64(s.memory.runningBytes)
	status.Gauges["background_limit_millicores"] = uint64(1000 * s.rate.cores)
	status.Gauges["foreground_slowdown_percent"] = uint64(100 * s.rate.slowdown)
	s.limiter.addStatus(status)
	status.PrincipalLoads = s.usage.listLoads(s.now)
}

type waitingFlow struct {
	flow        *Flow
	virtualTime time.Duration
}

// flowHeap implements heap.Interface.
type flowHeap []waitingFlow

func (h *flowHeap) Len() int           { return len(*h) }
func (h *flowHeap) Less(i, j int) bool { return (*h)[i].virtualTime < (*h)[j].virtualTime }
func (h *flowHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *flowHeap) Push(element any)   { *h = append(*h, element.(waitingFlow)) }

func (h *flowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
