package invariants

import "github.com/dalmoor-freight/qgraph/internal/testing/invariants/steps"

// registers overwrites a whole group without reading it. All its keys must have the same writer.
type registers struct{ keys namespace }

const registersPerGroup = 3

func (registers) setUp(*attempt, int) error { return nil }

func (r registers) step(w *Worker, group int) error {
	switch w.random.IntN(3) {
	case 0:
		return w.runAudit("register audit", r, group)
	case 1:
		key := r.keys.formatKey(group, w.random.IntN(registersPerGroup))
		return w.view("register read", func(a *attempt) error {
			_, err := a.read(key)
			return err
		})
	}
	if w.shouldCall() {
		var program []steps.Step
		for _, key := range r.keys.listKeys(group, registersPerGroup) {
			program = append(program, steps.Step{Kind: steps.WriteRegister, Key: key})
		}
		return w.callFunction(request{name: "blind write"}, false, program...)
	}
	return w.update("blind write", func(a *attempt) error {
		for _, key := range r.keys.listKeys(group, registersPerGroup) {
			a.write(key, 0)
		}
		return nil
	})
}

func (r registers) audit(a *attempt, group int) error {
	values, err := a.read(r.keys.listKeys(group, registersPerGroup)...)
	a.checkSameWriter(values)
	return err
}

func (a *attempt) checkSameWriter(values []register) {
	for _, value := range values {
		a.expect(value.writer == values[0].writer, "%s and %s are always written together, but have the writers %v and %v",
			values[0].Key, value.Key, values[0].writer, value.writer)
	}
}
