package participant

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The cache may not hold all objects of a large commit, and their loads may outlast its timeouts. So a leader keeps them
// open for the next attempt. They have no lock, and decisions update them like the objects of any waiting request.
const (
	objectRetentionTime = 2 * timeouts.Backstop
	maxRetainedBytes    = 16 << 20 // of all executors
	retainedObjectBytes = 256      // apart from its key, content and counters
)

// retainedObjects are those that one request or vote has loaded.
type retainedObjects struct {
	leader    *leader
	owner     *lockOwner
	expiresAt time.Duration
}

// retainLoadedObjects precedes the closing of owner, which belongs to r or to its aborted vote.
func (l *leader) retainLoadedObjects(r *request, owner *lockOwner) {
	isLarge := r.message.GetMeasure() != nil || len(owner.Entries)*len(r.prepare.GetParticipants()) >= largeItemCount
	if !isLarge || l.executor.Process.Now-r.arrivedAt < timeouts.Poll {
		return
	}
	retainer := l.locks.NewOwner(0, 0)
	for _, o := range owner.Entries {
		if o.Data.isFromStorage && len(retainer.Entries) < l.executor.getRetentionLimit()/(2*retainedObjectBytes) {
			l.locks.Open(retainer, o.Key)
		}
	}
	if len(retainer.Entries) > 0 {
		l.executor.retained = append(l.executor.retained, retainedObjects{l, retainer, l.executor.Process.Now + objectRetentionTime})
	}
}

func (n *Executor) getRetentionLimit() int { return maxRetainedBytes / len(n.host.Executors) }

// releaseRetainedObjects closes those that have expired. Beyond the limit it drops contents, and then closes the oldest.
// It measures them anew, because other requests may load or write their contents.
func (n *Executor) releaseRetainedObjects() {
	if len(n.retained) == 0 || n.Process.Now-n.retainedMeasuredAt < timeouts.Poll {
		return
	}
	n.retainedMeasuredAt = n.Process.Now
	totalBytes, remainingBytes := 0, n.getRetentionLimit()
	for _, objects := range n.retained {
		totalBytes += objects.countBytes()
	}
	for index := 0; index < len(n.retained) && totalBytes > remainingBytes; index++ {
		n.retained[index].dropContents()
	}
	for index, objects := range slices.Backward(n.retained) {
		isCurrent := objects.leader.isCurrent()
		if isCurrent && n.Process.Now < objects.expiresAt {
			if remainingBytes -= objects.countBytes(); remainingBytes >= 0 {
				continue
			}
		}
		if n.retained[index].owner = nil; isCurrent {
			objects.leader.locks.Close(objects.owner)
		}
	}
	n.retained = slices.DeleteFunc(n.retained, func(objects retainedObjects) bool { return objects.owner == nil })
}

func (r retainedObjects) countBytes() (byteCount int) {
	for _, o := range r.owner.Entries {
		byteCount += retainedObjectBytes + len(o.Key) + storedItem{o, wire.WholeObject}.countBytes()
	}
	return byteCount
}

// dropContents spares the objects that others have open, which may need their contents or show an unchosen decision.
func (r retainedObjects) dropContents() {
	for _, o := range r.owner.Entries {
		if o.IsOpenOnce() && len(o.Data.body.Content) > 0 {
			o.Data.dropContent()
		}
	}
}
