package participant

// deltaHorizon keeps followers from reading their stores: a leader uses only bases with a higher version. Versions are
// microseconds, so it limits their age. A follower's load of a base halves that base's age as the limit, which then grows
// by an eighth of the time that passes. No safety rule depends on it (journal/deltas.md).
type deltaHorizon struct {
	version       uint64 // 0 until the first load; executors read it
	loadedVersion uint64 // the highest that a peer has reported since advancedAt
	advancedAt    uint64
}

func (h *deltaHorizon) recordLoad(version uint64) { h.loadedVersion = max(h.loadedVersion, version) }

// advance takes the base of the commit clock.
func (h *deltaHorizon) advance(now uint64) {
	if h.version != 0 {
		h.version += (now - h.advancedAt) * 7 / 8
	}
	if h.loadedVersion != 0 {
		h.version = max(h.version, h.loadedVersion, (h.loadedVersion+now)/2)
	}
	h.loadedVersion, h.advancedAt = 0, now
}
