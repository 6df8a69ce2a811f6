package frontend

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// addWait reports whether the client will be woken once the reads of request may have changed. Otherwise it clears
// request.Wait, and the client polls.
func (rs *readService) addWait(s *session, request *wire.ValidateRequest) bool {
	if request.Wait != 0 && !rs.waits.Add(s.client, request.Wait, request.Parts, rs.process.Now) {
		request.Wait = 0
	}
	return request.Wait != 0
}

func (h *Frontend) sumRouteEpochs() (sum uint64) {
	for shard := range uint32(len(h.process.Layout.Shards)) {
		sum += uint64(h.routes.GetEpoch(shard))
	}
	return sum
}
