package placement

import (
	"errors"
	"fmt"
)

// The properties that Explore checks in every state without a successor.
var (
	ErrPlacement       = errors.New("P1 is violated")
	ErrVersion         = errors.New("a write has not raised its key's version")
	ErrSerializability = errors.New("the history is not strictly serializable")
)

// Explore visits every reachable state of scenario. An error includes the steps that lead to it.
func Explore(rules Rules, scenario Scenario) (stateCount int, err error) {
	m, visited := &model{rules, scenario}, map[state]struct{}{}
	var trace []step
	var visitState func(state)
	visitState = func(s state) {
		visited[s] = struct{}{}
		isQuiescent := true
		m.visitSuccessors(&s, func(taken step, next state) {
			isQuiescent = false
			if _, isVisited := visited[next]; !isVisited && err == nil {
				trace = append(trace, taken)
				visitState(next)
				trace = trace[:len(trace)-1]
			}
		})
		if isQuiescent {
			if violation := m.checkState(&s); violation != nil {
				err = fmt.Errorf("%w in scenario %v:%s", violation, scenario, formatTrace(trace))
			}
		}
	}
	visitState(m.buildInitialState())
	return len(visited), err
}

func formatTrace(trace []step) (text string) {
	for _, taken := range trace {
		text += fmt.Sprintf(" T%d %s on %d;", taken.transaction, taken.action, taken.shard)
	}
	return text
}

func (o Operation) String() string {
	name := [...]string{"Get", "GetCounter", "Move", "Put", "Create", "Delete", "Add"}[o.Kind]
	if o.Kind == Move || o.Kind == Create {
		return fmt.Sprintf("%s(key %d, shard %d)", name, o.Key, o.Target)
	}
	return fmt.Sprintf("%s(key %d)", name, o.Key)
}

// serialState is the state of a store without shards.
type serialState [keyCount]struct{ value, counter uint8 }

func (m *model) checkState(s *state) error {
	if s.hasLowerVersion {
		return ErrVersion
	}
	var final serialState
	for key := range uint8(keyCount) {
		expectedShard := uint8(Absent)
		switch directory := s.records[key][key]; directory.kind {
		case bodyRecord:
			expectedShard = key
		case forwardingRecord:
			expectedShard = directory.target
		}
		for shard := range uint8(shardCount) {
			r := s.records[shard][key]
			if hasBody := r.kind == bodyRecord; hasBody != (shard == expectedShard) || !hasBody && r.counter.value != 0 {
				return ErrPlacement
			} else if hasBody {
				final[key].value, final[key].counter = r.body.value, r.counter.value
			}
		}
	}
	initial, remaining := serialState{{counter: m.InitialCounter}, {value: initialValue}}, uint8(0)
	if m.InitialShard != Absent {
		initial[0].value = initialValue
	}
	for transaction := range s.attempts {
		if s.attempts[transaction].hasResult() {
			remaining |= 1 << transaction
		}
	}
	if !m.hasSerialOrder(s, remaining, initial, final) {
		return ErrSerializability
	}
	return nil
}

// hasSerialOrder reports whether an order of the transactions in remaining respects real time,
// explains their reads and leads from current to final.
func (m *model) hasSerialOrder(s *state, remaining uint8, current, final serialState) bool {
	for transaction := range s.attempts {
		if a := &s.attempts[transaction]; remaining&(1<<transaction) != 0 && a.predecessors&remaining == 0 {
			next, isConsistent := m.executeSerially(transaction, a, current)
			if isConsistent && m.hasSerialOrder(s, remaining&^(1<<transaction), next, final) {
				return true
			}
		}
	}
	return remaining == 0 && current == final
}

// executeSerially is the specification, in which a Move has no effect.
func (m *model) executeSerially(transaction int, a *attempt, objects serialState) (next serialState, isConsistent bool) {
	isConsistent = true
	for i, operation := range m.Transactions[transaction] {
		switch object := &objects[operation.Key]; operation.Kind {
		case Get:
			isConsistent = isConsistent && object.value == a.accesses[i].body.value
		case GetCounter:
			isConsistent = isConsistent && object.counter == a.accesses[i].counter.value
		case Put, Create:
			object.value = getWrittenValue(transaction)
		case Delete:
			object.value, object.counter = 0, 0
		case Add:
			isConsistent = isConsistent && (object.value == 0) == (a.outcome == notFound)
			if a.outcome == committed {
				object.counter++
			}
		}
	}
	return objects, isConsistent
}
