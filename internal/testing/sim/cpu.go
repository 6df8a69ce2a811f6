package sim

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// cpuModel makes servers saturate: what a flush sends to other servers delays the next flush. By default it is free.
type cpuModel struct{ perBatch, perMessage, perKiB time.Duration }

func (p *process) chargeCPU(batch *wire.PeerBatch) {
	model := p.simulation.config.cpu
	if model == (cpuModel{}) {
		return
	}
	duration := model.perBatch + model.perKiB*time.Duration(batch.SizeVT())>>10
	for rest := batch.Messages; len(rest) > 0; duration += model.perMessage {
		_, _, rest, _ = wire.CutMessage(rest) // the receiver reports a malformed message
	}
	p.busyUntil = max(p.busyUntil, p.simulation.now) + duration
}
