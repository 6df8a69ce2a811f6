package transport

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// FaultsPath is where a server mounts its Injector, if it was started with fault injection enabled.
const FaultsPath = "/debug/faults"

const (
	maxInjectedDelay     = time.Minute
	maxFaultsRequestSize = 1 << 20
)

// Conditions emulate a network for the life of a server. They apply to everything that the server
// sends and to what it receives from clients, so each message meets them once.
type Conditions struct {
	Latency time.Duration // one way
	Jitter  time.Duration // a uniformly random addition of up to this much; frames stay in order
	Loss    float64       // the probability that a packet is lost, which stalls its stream for one retransmission timeout
}

// Validate returns an error if a value is out of range.
func (c Conditions) Validate() error {
	if c.Latency < 0 || c.Latency > maxInjectedDelay || c.Jitter < 0 || c.Jitter > maxInjectedDelay {
		return fmt.Errorf("latency (%s) and jitter (%s) must be between 0 and %s", c.Latency, c.Jitter, maxInjectedDelay)
	}
	if !(c.Loss >= 0 && c.Loss < 1) {
		return fmt.Errorf("loss (%g) must be at least 0 and below 1", c.Loss)
	}
	return nil
}

// Faults can be changed while a server runs. The zero value means none.
type Faults struct {
	// DropTo and DropFrom list the servers whose batches are discarded without a reset.
	DropTo   []uint32 `json:"drop_to,omitempty"`
	DropFrom []uint32 `json:"drop_from,omitempty"`
	// CutClients holds back all frames to and from clients until it is cleared.
	CutClients bool `json:"cut_clients,omitempty"`
	// ExtraDelay is added to Conditions.Latency.
	ExtraDelay time.Duration `json:"extra_delay_ns,omitempty"`
}

type faultState struct {
	Faults
	replaced chan struct{} // closed when another state takes over
}

// Injector applies Conditions and Faults to the connections of one server. As an http.Handler it
// returns the current Faults as JSON for GET, and replaces them for PUT.
type Injector struct {
	conditions Conditions
	scheduler  *scheduler
	state      atomic.Pointer[faultState]
}

// NewInjector returns an Injector without Faults. Close it after its connections.
func NewInjector(conditions Conditions) (*Injector, error) {
	if err := conditions.Validate(); err != nil {
		return nil, err
	}
	scheduler, err := newScheduler()
	if err != nil {
		return nil, err
	}
	injector := &Injector{conditions: conditions, scheduler: scheduler}
	injector.state.Store(&faultState{replaced: make(chan struct{})})
	return injector, nil
}

// Close releases the timer.
func (i *Injector) Close() { i.scheduler.close() }

// SetFaults replaces all Faults.
func (i *Injector) SetFaults(faults Faults) error {
	if faults.ExtraDelay < 0 || faults.ExtraDelay > maxInjectedDelay {
		return fmt.Errorf("extra delay (%s) must be between 0 and %s", faults.ExtraDelay, maxInjectedDelay)
	}
	close(i.state.Swap(&faultState{Faults: faults, replaced: make(chan struct{})}).replaced)
	return nil
}

func (i *Injector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.Method {
	case http.MethodGet:
	case http.MethodPut:
		var faults Faults
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxFaultsRequestSize))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&faults)
		if err == nil {
			err = i.SetFaults(faults)
		}
		if err != nil {
			http.Error(writer, "invalid faults: "+err.Error(), http.StatusBadRequest)
			return
		}
	default:
		writer.Header().Set("Allow", "GET, PUT")
		http.Error(writer, "method must be GET or PUT", http.StatusMethodNotAllowed)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(i.state.Load().Faults) // fails only if the client has left
}

func (i *Injector) dropsTo(server uint32) bool {
	return i != nil && slices.Contains(i.state.Load().DropTo, server)
}

func (i *Injector) dropsFrom(server uint32) bool {
	return i != nil && slices.Contains(i.state.Load().DropFrom, server)
}

func (i *Injector) attachPeer(conn *Conn) {
	outgoing := i.newDelayLine(conn, false)
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.outgoing = outgoing
}

// AttachClient applies the faults to the server's end of a client's connection, which is not in use yet.
func (i *Injector) AttachClient(conn *Conn) {
	conn.incomingLine = i.newDelayLine(conn, true)
	outgoing := i.newDelayLine(conn, true)
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.outgoing = outgoing
}
